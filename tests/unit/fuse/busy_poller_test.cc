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
