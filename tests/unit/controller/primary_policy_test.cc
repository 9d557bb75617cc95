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
