#include "fuse/search_timeouts.h"

#include <gtest/gtest.h>

namespace canopy::fuse {
namespace {

constexpr KernelNodeId kNode = 7;

class SearchTimeoutsTest : public testing::Test {
 protected:
  static std::shared_ptr<CallLifetime> make_call(pid_t thread) {
    return std::make_shared<CallLifetime>(thread, std::nullopt);
  }
  void suspend_timeouts(const std::shared_ptr<CallLifetime>& call) {
    timeouts.suspend_timeouts(kNode, call, [&](KernelNodeId) { ++invalidation_count; });
  }
  // Each attempt may probe.
  bool try_grant_timeout() { return timeouts.try_grant_timeout(kNode, now_ns += kSecond); }

  Nanoseconds now_ns = 0;
  int invalidation_count = 0;
  std::function<bool(pid_t)> has_left_call = [](pid_t) { return false; };
  SearchTimeouts timeouts{[this](pid_t thread, auto) { return has_left_call(thread); }};
};

TEST_F(SearchTimeoutsTest, SuspensionLastsUntilEachCallHasEnded) {
  ASSERT_TRUE(try_grant_timeout());
  const std::array calls{make_call(1), make_call(2)};
  for (const auto& call : calls) suspend_timeouts(call);
  EXPECT_EQ(invalidation_count, 1);
  EXPECT_TRUE(timeouts.try_grant_timeout(kNode + 1, now_ns));
  for (const auto& call : calls) {
    EXPECT_FALSE(try_grant_timeout());
    call->has_ended = true;
  }
  EXPECT_TRUE(try_grant_timeout());
}

TEST_F(SearchTimeoutsTest, ProbeEndsSuspension) {
  suspend_timeouts(make_call(1));
  has_left_call = [](pid_t) { return true; };
  try_grant_timeout();
  EXPECT_TRUE(try_grant_timeout());
}

TEST_F(SearchTimeoutsTest, ProbeKeepsSuspensionOfNextIdenticalCall) {
  const auto call = make_call(1);
  suspend_timeouts(call);
  has_left_call = [&](pid_t) {
    suspend_timeouts(call);
    return true;
  };
  for (int attempt = 0; attempt < 2; ++attempt) EXPECT_FALSE(try_grant_timeout());
}

TEST_F(SearchTimeoutsTest, CallsOfEndedThreadsDoNotAccumulate) {
  has_left_call = [](pid_t) { return true; };
  const auto call = make_call(1);
  suspend_timeouts(call);
  for (pid_t thread = 2; thread <= 100; ++thread) suspend_timeouts(make_call(thread));
  EXPECT_EQ(call.use_count(), 1);
}

TEST_F(SearchTimeoutsTest, DisablingIsPermanent) {
  ASSERT_TRUE(try_grant_timeout());
  timeouts.disable_timeouts(kNode, [&](KernelNodeId) { ++invalidation_count; });
  EXPECT_EQ(invalidation_count, 1);
  const auto call = make_call(1);
  suspend_timeouts(call);
  call->has_ended = true;
  EXPECT_FALSE(try_grant_timeout());
}

}  // namespace
}  // namespace canopy::fuse
