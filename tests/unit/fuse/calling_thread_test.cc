#include "fuse/kernel/calling_thread.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <thread>

namespace canopy::fuse {
namespace {

TEST(CallingThreadTest, DoesNotWaitForAThreadThatNeverSleeps) {
  std::atomic<pid_t> thread = 0;
  const std::jthread spinner([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) thread = thread == 0 ? gettid() : thread.load();
  });
  while (thread == 0) std::this_thread::yield();
  EXPECT_EQ(read_system_call(thread), std::nullopt);
}

}  // namespace
}  // namespace canopy::fuse
