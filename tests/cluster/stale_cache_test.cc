// The routing of 20,000 clients whose location caches predate a chain of moves.
#include "canopy/client.h"
#include "client/blocking_client.h"
#include "client/client_runtime.h"
#include "client/location_cache.h"
#include "cluster/cluster_fixture.h"

namespace canopy {
namespace {

constexpr uint32_t kServerCount = 6;
constexpr size_t kClientCount = 20'000;

using Caches = std::vector<std::shared_ptr<LocationCache>>;

struct RoundCounts {
  uint64_t forward_count = 0;
  uint64_t retransmission_count = 0;
};

// Sends one exclusive create from each cache at once.
RoundCounts create_files(BlockingClient& client, const Caches& caches, const std::string& prefix) {
  ClientCore& core = client.get_core();
  const ClientCounters initial = core.get_counters();
  Request request{.operation = Operation::kCreate,
                  .flags = kExclusive,
                  .credentials = get_process_credentials()};
  std::vector<int> errors;
  for (size_t index = 0; index < caches.size(); ++index) {
    request.location.path = prefix + std::to_string(index);
    core.submit_request(caches[index], Request(request),
                        [&](const Response& response) { errors.push_back(response.error); });
  }
  client.wait_until([&] { return errors.size() == caches.size(); });
  EXPECT_THAT(errors, testing::Each(0));
  return {core.get_counters().forward_count - initial.forward_count,
          core.get_counters().retransmission_count - initial.retransmission_count};
}

// Every fourth attempt of a request ignores the cache and so costs one forward. No other may.
void expect_current_caches(BlockingClient& client, const Caches& caches, const std::string& prefix,
                           ShardId expected_owner) {
  std::string routing_key;
  for (size_t index = 0; index < caches.size(); ++index) {
    caches[index]->predict_routing_key({Operation::kCreate, {{}, prefix + std::to_string(index)}},
                                       routing_key);
    ASSERT_EQ(caches[index]->find_owner(routing_key).shard, expected_owner) << "index=" << index;
  }
  const RoundCounts counts = create_files(client, caches, prefix);
  EXPECT_LE(counts.forward_count, counts.retransmission_count / 3);
  fmt::print("retransmission_count={}\n", counts.retransmission_count);
}

// A move has settled when every shard has the same range map.
bool has_equal_range_maps(BlockingClient& client) {
  std::vector<ShardCall> calls;
  for (ShardId shard = 0; shard < kServerCount; ++shard) {
    calls.push_back({shard, DumpRecords{Table::kRange, get_prefix_range("")}});
  }
  const std::vector<AdminReply> replies = client.call_shards(calls);
  return std::all_of(replies.begin(), replies.end(), [&](const AdminReply& reply) {
    return std::get<RecordPage>(reply).records == std::get<RecordPage>(replies[0]).records;
  });
}

TEST_F(ClusterTest, StaleCachesCostAtMostTwoForwardsOnce) {
  start_cluster(kServerCount, {"--balancer", "off"});
  const auto configuration = load_client_configuration(get_client_configuration());
  const TlsContext tls_context(configuration.tls);
  ClientRuntime runtime(configuration, tls_context);
  BlockingClient client(runtime.get_core(), runtime.get_clock(),
                        std::bind_front(&ClientRuntime::run_until, &runtime));
  Caches caches(kClientCount);
  std::generate(caches.begin(), caches.end(), make_location_cache);
  const auto move_through = [&](std::initializer_list<const char*> shards) {
    for (const char* shard : shards) check_canopy({"subtree", "move", "/hot", "--to", shard});
    ASSERT_TRUE(wait_until([&] { return has_equal_range_maps(client); }));
  };
  check_canopy({"fs", "mkdir", "/hot"});
  move_through({"1"});
  create_files(client, caches, "/hot/first-");
  expect_current_caches(client, caches, "/hot/cached-", 1);

  move_through({"2", "1", "3", "4", "2", "5"});
  EXPECT_GT(create_files(client, caches, "/hot/stale-").forward_count, 0);
  EXPECT_LE(runtime.get_core().get_counters().max_forward_count, 2);
  expect_current_caches(client, caches, "/hot/corrected-", 5);
  EXPECT_THAT(check_canopy({"fsck", "--json"}),
              testing::HasSubstr(fmt::format("\"file_count\":{},", 4 * kClientCount)));
  fmt::print("max_forward_count={}\n", runtime.get_core().get_counters().max_forward_count);
}

}  // namespace
}  // namespace canopy
