// Dense reads of counters that only grow, while their primary is deposed without knowing it, or
// loses uncommitted writes. The general random simulations read too rarely to hit these windows.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "replication/messages.h"
#include "simulation/scripted_cluster.h"

namespace canopy::simulation {
namespace {

constexpr ShardId kShard = kShardA;  // Owns every counter.
constexpr uint64_t kSeedsPerTest = 10;

// A value in the namespace. The `value`th increment is complete once all its requests have
// returned.
struct CounterKind {
  std::vector<Request> (*make_increment)(uint64_t value);
  Request read;
  uint64_t (*extract_value)(const Response& response);
};

Request make_truncate(const std::string& path, uint64_t size) {
  Request request = make_request(Operation::kSetattr, path, kSetSize);
  request.size = size;
  return request;
}

uint64_t extract_size(const Response& response) { return response.attributes.size; }

// One kind for each way in which a read can depend on a write.
std::vector<CounterKind> list_counter_kinds() {
  return {
      // The record itself.
      {[](uint64_t value) { return std::vector{make_truncate("/a/size", value)}; },
       make_stat("/a/size"), extract_size},
      // The entries of a directory.
      {[](uint64_t value) { return std::vector{make_create(fmt::format("/a/list/{}", value))}; },
       make_request(Operation::kReaddir, "/a/list"),
       [](const Response& response) -> uint64_t { return response.entries.size(); }},
      // The time of a directory.
      {[](uint64_t value) { return std::vector{make_create(fmt::format("/a/time/{}", value))}; },
       make_stat("/a/time"),
       [](const Response& response) -> uint64_t { return response.attributes.mtime_ns; }},
      // An ancestor, whose resolution the shard caches.
      {[](uint64_t value) {
         const std::string name = fmt::format("version{}", value);
         return std::vector{make_mkdir("/a/" + name), make_create("/a/" + name + "/f"),
                            make_truncate("/a/" + name + "/f", value),
                            make_symlink(name, "/a/next"), make_rename("/a/next", "/a/current")};
       },
       make_stat("/a/current/f"), extract_size},
      // An inode that the entry refers to.
      {[](uint64_t value) {
         return std::vector{make_link("/a/inode", fmt::format("/a/{}", value))};
       },
       make_stat("/a/inode"),
       [](const Response& response) -> uint64_t { return response.attributes.link_count; }},
  };
}

// Checks that no read returns less than a read that returned before it began. The writer reads
// after each increment, so this covers acknowledged writes too.
class CounterWorkload {
 public:
  CounterWorkload(SimulatedCluster& cluster, Random& random, const CounterKind& kind)
      : cluster_(cluster), random_(random), kind_(kind) {}

  uint64_t get_started_count() const { return started_count_; }
  uint64_t get_read_count() const { return read_count_; }

  void start_writer(SimulatedClient& client, uint64_t value = 2, size_t step = 0) {
    const std::vector<Request> requests = kind_.make_increment(value);
    if (step == requests.size()) {
      return start_read(client, [this, &client, value] {
        cluster_.get_scheduler().schedule_after(
            random_.draw_log_uniform(kMillisecond / 8, 32 * kMillisecond),
            [this, &client, value] { start_writer(client, value + 1); });
      });
    }
    client.submit_request(requests[step], [this, &client, value, step](const Response& response) {
      ASSERT_EQ(response.error, 0);
      start_writer(client, value, step + 1);
    });
  }

  // Open loop, so that a read that never returns stops no later one.
  void start_reader(SimulatedClient& client) {
    start_read(client, [] {});
    cluster_.get_scheduler().schedule_after(
        random_.draw_log_uniform(kMillisecond / 4, 16 * kMillisecond),
        [this, &client] { start_reader(client); });
  }

 private:
  void start_read(SimulatedClient& client, const std::function<void()>& on_finish) {
    ++started_count_;
    client.submit_request(
        kind_.read, [this, on_finish, min_value = max_value_](const Response& response) {
          ASSERT_EQ(response.error, 0);
          const uint64_t value = kind_.extract_value(response);
          ASSERT_GE(value, min_value) << "stale read of " << kind_.read.location.path;
          max_value_ = std::max(max_value_, value);
          ++read_count_;
          on_finish();
        });
  }

  SimulatedCluster& cluster_;
  Random& random_;
  const CounterKind& kind_;
  uint64_t max_value_ = 0;
  uint64_t started_count_ = 0;
  uint64_t read_count_ = 0;
};

void block_links(SimulatedCluster& cluster, const std::vector<NodeId>& minority) {
  for (const NodeId other : cluster.list_nodes()) {
    if (std::ranges::count(minority, other) > 0) continue;
    for (const NodeId node : minority) {
      cluster.get_network().block_link(node, other);
      cluster.get_network().block_link(other, node);
    }
  }
}

// Leaves `reader` alone with the primary, which at first may still reach one backup.
void depose_primary(SimulatedCluster& cluster, Random& random, NodeId reader) {
  const ShardEntry entry = cluster.get_cluster_map().shards[kShard];
  const NodeId primary = make_server_node(entry.primary);
  const NodeId member = make_server_node(random.draw_element(entry.members));
  SimulatedHost& host = cluster.get_host(primary);
  if (random.draw_percent(30)) {
    block_links(cluster, {primary, reader, member});
    cluster.run_for(random.draw_log_uniform(kMillisecond, 600 * kMillisecond));
    cluster.get_network().heal_partitions();
  }
  block_links(cluster, {primary, reader});
  if (random.draw_percent(50)) {
    // As a suspended virtual machine, whose clock stops.
    host.set_paused(true);
    host.set_clock_rate(0);
    cluster.run_for(random.draw_between(400 * kMillisecond, 700 * kMillisecond));
    host.set_paused(false);
  }
  host.set_clock_rate(random.draw_element({1, 10, 100, 100}));
  cluster.run_for(random.draw_between(100 * kMillisecond, kSecond));
  host.set_clock_rate(100);
}

// The primary executes writes and reads, and then loses what it could not commit.
void lose_uncommitted_writes(SimulatedCluster& cluster, Random& random) {
  const ShardEntry entry = cluster.get_cluster_map().shards[kShard];
  // With stalled disks the backups still confirm the epoch.
  for (const ServerId member : entry.members) cluster.set_disk_stalled(member, true);
  cluster.run_for(random.draw_log_uniform(kMillisecond, 64 * kMillisecond));
  for (const ServerId member : entry.members) cluster.crash_server(member, CrashKind::kPowerLoss);
  for (const ServerId member : entry.members) cluster.restart_server(member);
}

// Acts as a backup without its check of the epoch: the read replies in an Append of a deposed
// primary reach their clients. Holds no message.
void relay_reads_of_old_epochs(ScriptedCluster& cluster) {
  cluster.filter_messages(FilterAction::kHold, [&cluster](const MessageView& message) {
    Decoder decoder(message.bytes);
    if (decoder.read<MessageType>() != MessageType::kReplication ||
        decoder.read<ShardId>() != kShard)
      return false;
    const auto epoch = decoder.read<Epoch>();
    const auto body = decoder.read<ReplicationMessage>();
    const auto* append = std::get_if<Append>(&body);
    if (append == nullptr || append->read_replies.empty() ||
        epoch == cluster.get_cluster_map().shards[kShard].epoch)
      return false;
    for (Decoder replies(append->read_replies); !replies.is_at_end();) {
      const auto route = replies.read<ClientRoute>();
      cluster.get_host(message.sender)
          .get_network()
          .send(route.client, TrafficClass::kClient, replies.read<std::string_view>());
    }
    return false;
  });
}

void run_seed(uint64_t seed, const ReplicationSettings& settings, bool has_faulty_relay = false) {
  Random random(seed);
  ClusterOptions options = make_scripted_options();
  options.seed = seed;
  options.server.replication = settings;
  options.records_history = false;
  options.network.maximum_delay_ns = random.draw_element({120 * kMicrosecond, 2 * kMillisecond});
  ScriptedCluster cluster(options);
  const std::vector<CounterKind> kinds = list_counter_kinds();
  const CounterKind& kind = kinds[seed % kinds.size()];
  for (const char* path : {"/a/size", "/a/inode"}) cluster.require_success(make_create(path));
  for (const char* path : {"/a/list", "/a/time"}) cluster.require_success(make_mkdir(path));
  for (const Request& request : kind.make_increment(1)) cluster.require_success(request);
  if (has_faulty_relay) relay_reads_of_old_epochs(cluster);

  CounterWorkload workload(cluster, random, kind);
  SimulatedClient& isolated_reader = cluster.get_subject_client();
  workload.start_writer(cluster.get_client());
  workload.start_reader(cluster.add_client());
  workload.start_reader(isolated_reader);
  for (int round = 0; round < 3; ++round) {
    cluster.run_for(random.draw_between(10 * kMillisecond, 100 * kMillisecond));
    if (random.draw_percent(60)) {
      depose_primary(cluster, random, isolated_reader.get_node());
    } else {
      lose_uncommitted_writes(cluster, random);
    }
    cluster.get_network().heal_partitions();
    ASSERT_TRUE(cluster.run_until([&] { return cluster.is_healthy(); }));
  }
  // The reads that the last fault delayed are checked too.
  const uint64_t min_read_count = workload.get_started_count();
  EXPECT_GT(min_read_count, 100);
  EXPECT_TRUE(cluster.run_until([&] { return workload.get_read_count() >= min_read_count; }));
}

class RandomStaleReadTest : public testing::TestWithParam<uint64_t> {
 protected:
  static void run_seeds(uint64_t seed_count, const ReplicationSettings& settings) {
    for (uint64_t seed = GetParam(); seed < GetParam() + seed_count && !HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("seed={}", seed));
      run_seed(seed, settings);
    }
  }
};

TEST_P(RandomStaleReadTest, CountersNeverDecrease) { run_seeds(kSeedsPerTest, {}); }

TEST_P(RandomStaleReadTest, CountersNeverDecreaseWithoutRelay) {
  run_seeds(kSeedsPerTest / 2, {.relays_reads = false});
}

// Shows that the seeds above read from a deposed primary, and that their check detects the result.
TEST(StaleReadDetectionTest, DetectsARelayThatIgnoresTheEpoch) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    for (uint64_t seed = 0; seed < 6 * kSeedsPerTest && failures.size() == 0; ++seed)
      run_seed(seed, {}, /*has_faulty_relay=*/true);
  }
  ASSERT_GT(failures.size(), 0);
  EXPECT_THAT(failures.GetTestPartResult(0).message(), testing::HasSubstr("stale read of"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomStaleReadTest,
                         testing::Range<uint64_t>(0, 6 * kSeedsPerTest, kSeedsPerTest));

}  // namespace
}  // namespace canopy::simulation
