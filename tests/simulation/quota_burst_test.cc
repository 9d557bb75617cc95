// The bounds of a file limit in a burst over 48 shards.
#include "client/admin/subtree.h"
#include "simulation/quota_fixture.h"

namespace canopy::simulation {
namespace {

constexpr uint32_t kShardCount = 48;

enum class Disturbance : uint8_t { kNone, kMoves, kHolderFailover, kLedgerFailover, kSilentHolder };

class QuotaBurstTest : public testing::TestWithParam<std::tuple<uint64_t, Disturbance>>,
                       public SimulatedCluster {
 protected:
  QuotaBurstTest() : SimulatedCluster({.server_count = kShardCount, .records_history = false}) {}

  void start_disturbance(Disturbance disturbance, const std::string& placement) {
    if (disturbance == Disturbance::kHolderFailover) crash_server(7);
    if (disturbance == Disturbance::kSilentHolder) crash_server(7, CrashKind::kPowerLoss);
    if (disturbance == Disturbance::kLedgerFailover) crash_server(0);
    if (disturbance != Disturbance::kMoves) return;
    start_move(get_prefix_range(round_down_to_boundary(make_ledger_key(0))), 5);
    start_move(make_slice_range(placement, 0, kSlotCount / 8), 9);
  }
};

TEST_P(QuotaBurstTest, OvershootsByATenthAtMostAndRefusesOnlyNearTheLimit) {
  const auto [limit, disturbance] = GetParam();
  require_success(make_mkdir("/job"));
  BlockingClient client = add_client().make_blocking_client();
  set_quota(client, "/job", {.inode_limit = limit});
  const std::string placement = fetch_placement("/job");
  for (ShardId shard = 0; shard < kShardCount; ++shard) {
    start_move(make_slice_range(placement, shard * kSlotCount / kShardCount,
                                (shard + 1) * kSlotCount / kShardCount),
               shard);
  }
  wait_until_quiescent(*this);
  ASSERT_EQ(fetch_owners(get_prefix_range(placement)).size(), kShardCount);

  uint64_t created_count = 0;
  uint64_t finished_count = 0;
  std::optional<uint64_t> first_refusal_count;  // The files that may exist by then.
  Nanoseconds longest_ns = 0;
  uint64_t started_count = 0;
  const uint64_t old_report_count = get_trace_point_count("quota.sent_report");
  for (; started_count < limit * 3 / 2; run_for(20 * kMicrosecond)) {
    if (started_count == limit * 4 / 5) start_disturbance(disturbance, placement);
    const auto record_response = [&, start_ns = get_now_ns()](const Response& response) {
      EXPECT_THAT(response.error, testing::AnyOf(0, EDQUOT));
      ++finished_count;
      longest_ns = std::max(longest_ns, get_now_ns() - start_ns);
      if (response.error == 0) ++created_count;
      if (response.error != 0 && !first_refusal_count) first_refusal_count = created_count;
    };
    get_client().submit_request(make_create(fmt::format("/job/{}", started_count)), record_response,
                                started_count % 500);
    ++started_count;
  }
  ASSERT_TRUE(run_until([&] { return finished_count == started_count; }));
  const uint64_t report_count = get_trace_point_count("quota.sent_report") - old_report_count;
  RecordProperty("result", fmt::format("created={} first_refusal={} longest_ms={} reports={}",
                                       created_count, first_refusal_count.value_or(0),
                                       longest_ns / kMillisecond, report_count));

  EXPECT_GE(first_refusal_count, limit * 9 / 10);
  EXPECT_LE(created_count, disturbance == Disturbance::kNone ? limit : limit * 11 / 10);
  EXPECT_GE(created_count, limit);
  if (disturbance == Disturbance::kNone || disturbance == Disturbance::kMoves) {
    EXPECT_LT(longest_ns, 300 * kMillisecond);
  }
  for (const ServerId server : {0, 7}) restart_server(server);
  EXPECT_EQ(fetch_counted_usage(*this, "/job").inode_count, created_count);
  verify_cluster(*this);
}

INSTANTIATE_TEST_SUITE_P(Limits, QuotaBurstTest,
                         testing::Combine(testing::Values(1000, 10'000),
                                          testing::Values(Disturbance::kNone, Disturbance::kMoves,
                                                          Disturbance::kHolderFailover,
                                                          Disturbance::kLedgerFailover,
                                                          Disturbance::kSilentHolder)));

}  // namespace
}  // namespace canopy::simulation
