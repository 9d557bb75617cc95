#include "controller/primary_policy.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

// Server 0 is the primary of two shards. It loses them `interval_ns` apart, and reports in between.
bool is_faulty_after_two_failovers(Nanoseconds interval_ns) {
  const ControllerSettings settings;
  PrimaryPolicy policy(settings);
  ClusterMap map;
  map.version = 1;
  map.servers.resize(3);
  map.shards.resize(2);
  for (const ShardId shard : {0, 1}) {
    const ClusterMap previous = map;
    ++map.version;
    map.shards[shard].primary = 1;
    map.shards[shard].failover_count = 1;
    policy.record_map(previous, map, shard * interval_ns);
    ServerReport report;
    report.map_version = map.version;
    policy.record_report(0, report, shard * interval_ns + kMillisecond);
  }
  return policy.find_fault(0).has_value();
}

TEST(PrimaryPolicyTest, FailoversOfOneFaultCountOnce) {
  EXPECT_FALSE(is_faulty_after_two_failovers(6 * kMillisecond));
  EXPECT_FALSE(is_faulty_after_two_failovers(320 * kMillisecond));  // A busy and an idle shard.
  EXPECT_TRUE(is_faulty_after_two_failovers(kSecond));
}

class SuspensionTest : public testing::Test {
 protected:
  SuspensionTest() {
    map_.servers.resize(4);
    map_.shards.resize(4);
    for (ShardId shard = 0; shard < map_.shards.size(); ++shard) map_.shards[shard].primary = shard;
  }

  void cause_false_failover(ServerId server, Nanoseconds now_ns) {
    const ClusterMap previous = map_;
    ++map_.version;
    ++map_.shards[server].failover_count;
    policy_.record_map(previous, map_, now_ns);
    policy_.record_report(server, {.map_version = map_.version}, now_ns + kMillisecond);
  }

  bool allows_early_failover(ServerId server, Nanoseconds now_ns, bool is_in_burst = false) {
    policy_.record_report(
        server, {.map_version = map_.version, .replicas = {{.is_in_burst = is_in_burst}}}, now_ns);
    return policy_.allows_early_failover(server, /*reporter=*/3);
  }

 private:
  const ControllerSettings settings_;
  PrimaryPolicy policy_{settings_};
  ClusterMap map_;
};

TEST_F(SuspensionTest, FalseFailoverSuspendsOnlyItsServer) {
  cause_false_failover(0, kSecond);
  EXPECT_FALSE(allows_early_failover(0, 5 * kSecond));
  EXPECT_TRUE(allows_early_failover(1, 5 * kSecond));
  EXPECT_TRUE(allows_early_failover(0, 602 * kSecond));
}

TEST_F(SuspensionTest, FalseFailoversOfTwoServersBrieflySuspendAll) {
  cause_false_failover(0, kSecond);
  cause_false_failover(1, 5 * kSecond);
  EXPECT_FALSE(allows_early_failover(2, 34 * kSecond));
  EXPECT_TRUE(allows_early_failover(2, 36 * kSecond));
}

TEST_F(SuspensionTest, ServerInABurstIsExempt) {
  cause_false_failover(0, kSecond);
  EXPECT_TRUE(allows_early_failover(0, 5 * kSecond, /*is_in_burst=*/true));
  EXPECT_FALSE(allows_early_failover(0, 6 * kSecond));
}

TEST(PrimaryPolicyTest, AnswerBeforeTheMapSuspendsEarlyFailovers) {
  const ControllerSettings settings;
  for (const uint64_t reported_version : {1, 2}) {
    PrimaryPolicy policy(settings);
    ClusterMap previous;
    previous.version = 1;
    previous.servers.resize(3);
    previous.shards.resize(1);
    ClusterMap next = previous;
    next.version = 2;
    next.shards[0].primary = 1;
    next.shards[0].failover_count = 1;
    ServerReport report;
    report.map_version = reported_version;
    policy.record_report(0, report, kSecond);
    policy.record_map(previous, next, kSecond + kMillisecond);
    EXPECT_EQ(policy.allows_early_failover(0, 1), reported_version < next.version);
  }
}

}  // namespace
}  // namespace canopy
