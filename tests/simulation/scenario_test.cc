// Failures that users of other file systems have reported. All durations are simulated time.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using ::testing::Pair;
using ::testing::UnorderedElementsAre;

// Closed-loop clients that create new files, round-robin in `directories`.
class CreateLoad {
 public:
  CreateLoad(SimulatedCluster& cluster, std::vector<std::string> directories, uint32_t client_count)
      : cluster_(cluster), client_(cluster.add_client()), directories_(std::move(directories)) {
    for (uint32_t index = 0; index < client_count; ++index) create_next_file(index);
  }

  // Returns the number of files created.
  uint64_t stop_load() {
    is_stopped_ = true;
    EXPECT_TRUE(cluster_.run_until([this] { return finished_count_ == started_count_; }));
    return finished_count_;
  }
  uint64_t count_creates_during(Nanoseconds duration_ns) {
    const uint64_t initial_count = finished_count_;
    cluster_.run_for(duration_ns);
    return finished_count_ - initial_count;
  }
  Nanoseconds get_max_latency_ns() const { return max_latency_ns_; }

 private:
  void create_next_file(uint32_t index) {
    const std::string path = fmt::format("{}/load{}.{}", directories_[index % directories_.size()],
                                         client_.get_node().index, started_count_++);
    const auto finish_create = [this, index,
                                start_ns = cluster_.get_now_ns()](const Response& response) {
      EXPECT_EQ(response.error, 0);
      ++finished_count_;
      max_latency_ns_ = std::max(max_latency_ns_, cluster_.get_now_ns() - start_ns);
      if (!is_stopped_) create_next_file(index);
    };
    client_.submit_request(make_create(path), finish_create, index);
  }

  SimulatedCluster& cluster_;
  SimulatedClient& client_;
  std::vector<std::string> directories_;
  bool is_stopped_ = false;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  Nanoseconds max_latency_ns_ = 0;
};

ClusterOptions make_bulk_options() {
  ClusterOptions options = make_scripted_options();
  options.records_history = false;
  options.server_cpu = {.message_ns = 10 * kMicrosecond, .kibibyte_ns = 10 * kMicrosecond};
  return options;
}

using ScenarioTest = ScriptedTest;
struct BulkScenarioTest : ScriptedTest {
  BulkScenarioTest() : ScriptedTest(make_bulk_options()) {}
};

// https://github.com/ceph/ceph/pull/49940
TEST_F(BulkScenarioTest, SuspendedClientAndServerDoNotStallAnExport) {
  constexpr size_t kFileCount = 10'000;
  create_files("/a/", kFileCount);
  const KeyRange range = fetch_subtree_range("/a");
  cache_all_paths();
  CreateLoad load(*this, {"/a"}, 16);
  start_request(make_stat("/a/0"));
  run_for(20 * kMicrosecond);
  get_subject_client().get_host().set_paused(true);
  run_for(20 * kMillisecond);
  get_host(make_server_node(kShardC)).set_paused(true);

  move_range(range, kShardB);
  run_for(kSecond);
  const uint64_t created_count = load.stop_load();
  EXPECT_LE(load.get_max_latency_ns(), 300 * kMillisecond);
  EXPECT_EQ(count_records(kShardB, Table::kEntry), kFileCount + created_count);
}

struct BalancerRun {
  uint64_t steady_create_count = 0;
  uint64_t steady_move_count = 0;
  uint64_t hot_spot_create_count = 0;  // From one second after its start.
};

BalancerRun run_steady_load_and_hot_spot(bool has_balancer) {
  ClusterOptions options = make_bulk_options();
  options.server_cpu = {.message_ns = 100 * kMicrosecond, .max_input_count = 8};
  options.server.balancer.is_enabled = has_balancer;
  ScriptedCluster cluster(options);
  BalancerRun run;
  CreateLoad steady_load(cluster, {"/a", "/b", "/c"}, 6);
  cluster.run_for(3 * kSecond);
  const uint64_t initial_move_count = cluster.get_trace_point_count("migration.started");
  run.steady_create_count = steady_load.count_creates_during(3 * kSecond);
  run.steady_move_count = cluster.get_trace_point_count("migration.started") - initial_move_count;

  CreateLoad hot_spot(cluster, {"/a"}, 400);
  cluster.run_for(kSecond);
  run.hot_spot_create_count = hot_spot.count_creates_during(kSecond / 4);
  hot_spot.stop_load();
  steady_load.stop_load();
  cluster.repair_and_verify();
  return run;
}

// https://github.com/rook/rook/issues/13056
TEST(BalancerScenarioTest, ConvergesUnderSteadyLoadAndSpreadsANewHotSpot) {
  const BalancerRun fixed = run_steady_load_and_hot_spot(false);
  const BalancerRun balanced = run_steady_load_and_hot_spot(true);
  EXPECT_EQ(balanced.steady_move_count, 0);
  // The two runs draw different network and disk delays.
  EXPECT_GE(balanced.steady_create_count, fixed.steady_create_count * 97 / 100);
  EXPECT_GE(balanced.hot_spot_create_count, 2 * fixed.hot_spot_create_count);
}

// https://tracker.ceph.com/issues/62145
TEST_F(ScenarioTest, StaleCachesNeedAtMostTwoForwardsAfter900Moves) {
  constexpr uint32_t kMoveCount = 900;
  const KeyRange range = fetch_subtree_range("/a");
  require_success(make_create("/a/f"));
  SimulatedClient& client = get_subject_client();
  uint32_t success_count = 0;
  const auto start_stat = [&](uint32_t logical_client) {
    client.submit_request(
        make_stat("/a/f"), [&](const Response& response) { success_count += response.error == 0; },
        logical_client);
  };
  // Logical client N keeps the location after move N.
  for (uint32_t index = 1; index <= kMoveCount; ++index) {
    move_range(range, kShardA + index % 3);
    start_stat(index);
    ASSERT_TRUE(run_until([&] { return success_count == index; }));
  }
  wait_until_quiescent(*this);
  for (uint32_t index = 1; index <= kMoveCount; ++index) {
    const uint64_t initial_count = client.get_counters().forward_count;
    start_stat(index);
    ASSERT_TRUE(run_until([&] { return success_count == kMoveCount + index; }));
    ASSERT_LE(client.get_counters().forward_count - initial_count, 2);
  }
  EXPECT_EQ(client.get_counters().retransmission_count, 0);
}

// https://github.com/gluster/glusterfs/issues/2568
TEST(DuplicateNameScenarioTest, RenameAndRecreationSurviveACrashAtEachHandoff) {
  constexpr int kFileCount = 6;
  for (const std::string trace_point : {"migration.exported", "migration.imported"}) {
    for (int handoff_count = 1; handoff_count <= kFileCount; ++handoff_count) {
      for (const ServerId victim : {kShardA, kShardB}) {
        SCOPED_TRACE(fmt::format("{} count={} victim={}", trace_point, handoff_count, victim));
        ScriptedCluster cluster(make_scripted_options(
            {.migration = {.handoff_record_count = 1, .handoff_window_bytes = 1}}));
        cluster.create_files("/a/", kFileCount);
        cluster.start_move(cluster.fetch_subtree_range("/a"), kShardB);
        std::vector<std::string> expected_names;
        std::vector<Future<Response>> creates;
        for (int index = 0; index < kFileCount; ++index) {
          const std::string path = "/a/" + expected_names.emplace_back(std::to_string(index));
          expected_names.push_back(fmt::format("{}.old", index));
          cluster.get_subject_client().submit_request(
              make_rename(path, path + ".old"), [&, path](const Response&) {
                creates.push_back(cluster.start_request(make_create(path)));
              });
        }
        for (int count = 0; count < handoff_count; ++count)
          cluster.wait_for_trace_point(trace_point);
        cluster.crash_server(victim);
        ASSERT_TRUE(cluster.run_until([&] { return creates.size() == kFileCount; }));
        for (const auto& create : creates) EXPECT_EQ(cluster.wait_for_error(create), 0);
        EXPECT_EQ(cluster.list_directory("/a"), expected_names);
        cluster.repair_and_verify();
      }
    }
  }
}

// https://github.com/juicedata/juicefs/issues/4800
TEST(DirectoryCycleScenarioTest, ExactlyOneOfTwoCrossingRenamesSucceeds) {
  const auto set_up = [](ScriptedCluster& cluster) {
    cluster.require_success(make_mkdir("/b/d"));
    cluster.move_subtree("/b/d", kShardC);
  };
  EXPECT_THAT(
      collect_race_outcomes(set_up, make_rename("/a", "/b/d/e"), make_rename("/b/d", "/a/c")),
      UnorderedElementsAre(Pair(0, ENOENT), Pair(ENOENT, 0)));

  // Handles still resolve after the other rename, so only the walk to the root prevents the cycle.
  // Runs are deterministic, so the handles are the same in each.
  Request first = make_rename("/a", "e");
  Request second = make_rename("/b/d", "c");
  {
    ScriptedCluster cluster;
    set_up(cluster);
    first.destination.base = cluster.require_success(make_stat("/b/d")).handle;
    second.destination.base = cluster.require_success(make_stat("/a")).handle;
  }
  EXPECT_THAT(collect_race_outcomes(set_up, first, second),
              UnorderedElementsAre(Pair(0, EINVAL), Pair(EINVAL, 0)));
}

// https://github.com/juicedata/juicefs/issues/7223
TEST_F(BulkScenarioTest, UnlinkingWhileListingSkipsNoEntry) {
  constexpr size_t kFileCount = 100'000;
  create_files("/a/", kFileCount);
  const KeyRange range = fetch_subtree_range("/a");
  std::set<std::string> names;
  Request request = make_request(Operation::kReaddir, "/a");
  int page_count = 0;
  do {
    const Response page = require_success(request);
    if (++page_count == 10) start_move(range, kShardB);
    if (page_count == 11) {
      ASSERT_THAT(fetch_owners(range), ElementsAre(kShardA, kShardB));
      crash_server(kShardB);
    }
    std::vector<Request> unlinks;
    for (const DirectoryEntry& entry : page.entries) {
      ASSERT_TRUE(names.insert(entry.name).second) << entry.name;
      unlinks.push_back(make_unlink("/a/" + entry.name));
    }
    require_all_successes(unlinks);
    request.cookie = page.next_cookie;
  } while (request.cookie != 0);
  EXPECT_EQ(names.size(), kFileCount);
  EXPECT_EQ(get_error(make_rmdir("/a")), 0);
}

// https://github.com/snakemake/snakemake/issues/3261
TEST_F(ScenarioTest, OutputIsNeverOlderThanItsInputDespiteClockSkew) {
  get_host(make_server_node(kShardA)).shift_wall_clock(5 * kSecond);
  get_host(make_server_node(kShardB)).shift_wall_clock(-5 * kSecond);
  // Only the clients can carry the time between the owners.
  filter_messages(FilterAction::kHold, [](const MessageView& message) {
    return get_message_type(message) == MessageType::kShardMessages;
  });
  std::string input = "/a/0";
  require_success(make_create(input));
  for (int step = 1; step <= 30; ++step) {
    SimulatedClient& client = get_client(step % 2);
    const std::string output = fmt::format("/{}/{}", "abc"[step % 3], step);
    const Nanoseconds input_ns = client.execute_request(make_stat(input)).attributes.mtime_ns;
    ASSERT_GT(input_ns, 0);
    EXPECT_GT(client.execute_request(make_create(output)).attributes.mtime_ns, input_ns);
    input = output;
  }
}

// https://github.com/broadinstitute/cromwell/pull/5402
TEST_F(ScenarioTest, HardLinksAcrossOwnersKeepTheirInodeAndLinkCount) {
  constexpr uint32_t kLinkCount = 1000;
  const uint64_t inode_number = require_success(make_create("/a/f")).attributes.inode_number;
  split_directory("/b", {kRootShard, kShardA, kShardB, kShardC, kSpareShard});
  std::vector<Request> mkdirs;
  std::vector<Request> links;
  for (uint32_t index = 0; index < kLinkCount; ++index) {
    mkdirs.push_back(make_mkdir(fmt::format("/b/{}", index)));
    links.push_back(make_link("/a/f", fmt::format("/b/{}/f", index)));
  }
  require_all_successes(mkdirs);
  start_move(fetch_subtree_range("/a"), kShardC);
  require_all_successes(links);
  split_directory("/b", {kSpareShard, kShardC, kShardA});
  require_success(make_unlink("/a/f"));

  uint32_t expected_count = kLinkCount;
  for (const Request& link : links) {
    const Attributes attributes = fetch_attributes(link.destination.path);
    ASSERT_EQ(attributes.inode_number, inode_number);
    ASSERT_EQ(attributes.link_count, expected_count--);
    require_success(make_unlink(link.destination.path));
  }
  EXPECT_EQ(count_records(kShardC, Table::kInode), 0);
}

// https://yongseokoh.github.io/cephfs/2021/04/06/mds-restart-issue.html
TEST_F(BulkScenarioTest, ServiceResumesAfterTheSuccessorCrashesDuringRecovery) {
  constexpr size_t kFileCount = 50'000;
  create_files("/a/", kFileCount);
  CreateLoad load(*this, {"/a"}, 16);
  isolate_node(get_subject_client().get_node());
  run_for(100 * kMillisecond);
  crash_server(kShardA);
  ServerId successor = kShardA;
  ASSERT_TRUE(run_until([&] {
    successor = get_cluster_map().shards[kShardA].primary;
    const auto status = find_replica_status(successor, kShardA);
    return status && status->state == ReplicaState::kRecovering;
  }));
  crash_server(successor);
  run_for(kSecond);
  restart_server(kShardA);
  restart_server(successor);

  const uint64_t created_count = load.stop_load();
  EXPECT_LE(load.get_max_latency_ns(), 5 * kSecond);
  EXPECT_EQ(list_directory("/a").size(), kFileCount + created_count);
}

}  // namespace
}  // namespace canopy::simulation
