#include "client/batching_policy.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

BatchingPolicy make_policy(Nanoseconds request_gap_ns) {
  BatchingPolicy policy;
  for (int index = 0; index < 500; ++index) policy.record_request(index * request_gap_ns);
  return policy;
}

TEST(BatchingPolicyTest, IntervalIsHalfOfTheLatencyWithinLimits) {
  const BatchingPolicy policy = make_policy(7 * kMillisecond);
  EXPECT_EQ(policy.get_max_interval_ns(3 * kMillisecond), 0);
  EXPECT_EQ(policy.get_max_interval_ns(10 * kMillisecond), 5 * kMillisecond);
  EXPECT_EQ(policy.get_max_interval_ns(kSecond), BatchingPolicy::kMaxIntervalNs);
}

TEST(BatchingPolicyTest, IntervalEndsWithAFullBatch) {
  EXPECT_NEAR(make_policy(kMillisecond).get_max_interval_ns(kSecond), 8 * kMillisecond,
              kMicrosecond);
  EXPECT_EQ(make_policy(20 * kMicrosecond).get_max_interval_ns(kSecond), 0);
}

}  // namespace
}  // namespace canopy
