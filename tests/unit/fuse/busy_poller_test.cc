#include "fuse/busy_poller.h"

#include <gtest/gtest.h>

namespace canopy::fuse {
namespace {

constexpr int kTimeoutPollCount = 100;
constexpr int kNever = INT32_MAX;

class BusyPollerTest : public testing::Test, public Clock {
 public:
  Nanoseconds get_monotonic_ns() const override { return now_ns_; }
  Nanoseconds get_wall_ns() const override { return now_ns_; }
  Nanoseconds get_busy_ns() const override { return now_ns_; }

 protected:
  bool poll_for_event(int required_poll_count, Nanoseconds poll_duration_ns = kMicrosecond) {
    return poller_.poll_until([&] {
      now_ns_ += poll_duration_ns;
      return --required_poll_count == 0;
    });
  }
  void advance_time(Nanoseconds duration_ns) { now_ns_ += duration_ns; }

 private:
  Nanoseconds now_ns_ = 0;
  BusyPoller poller_{*this, kTimeoutPollCount* kMicrosecond};
};

TEST_F(BusyPollerTest, KeepsPollingAfterIsolatedTimeouts) {
  for (int round = 0; round < 100; ++round) {
    ASSERT_FALSE(poll_for_event(kNever));
    ASSERT_TRUE(poll_for_event(kTimeoutPollCount));
  }
}

TEST_F(BusyPollerTest, StopsPollingAfterPreemption) {
  ASSERT_TRUE(poll_for_event(2, 4 * kMillisecond));
  for (int call = 0; call < 50; ++call) ASSERT_FALSE(poll_for_event(2));
}

TEST_F(BusyPollerTest, PollsOnlyWhileMostTimeIsBetweenFrequentCalls) {
  const auto count_successes = [&](int call_count) {
    advance_time(5 * kMillisecond);
    int success_count = 0;
    for (int call = 0; call < call_count; ++call) {
      success_count += poll_for_event(2);
      advance_time(100 * kMicrosecond);
    }
    return success_count;
  };
  for (int burst = 0; burst < 10; ++burst) EXPECT_EQ(count_successes(20), 0);
  count_successes(200);
  for (int burst = 0; burst < 10; ++burst) EXPECT_EQ(count_successes(200), 200);
}

TEST_F(BusyPollerTest, BacksOffWhilePollsTimeOutAndResumesAfterwards) {
  constexpr int kCallCount = 10'000;
  for (int call = 0; call < kCallCount; ++call) ASSERT_FALSE(poll_for_event(kNever));
  EXPECT_LT(get_monotonic_ns(), 3 * kMicrosecond * kCallCount);
  EXPECT_TRUE(poll_for_event(1));

  for (int call = 0; call < 100; ++call) poll_for_event(2);
  EXPECT_TRUE(poll_for_event(kTimeoutPollCount));
}

}  // namespace
}  // namespace canopy::fuse
