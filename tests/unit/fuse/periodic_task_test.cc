#include "fuse/periodic_task.h"

#include <gtest/gtest.h>

namespace canopy::fuse {
namespace {

TEST(PeriodicTaskTest, RepeatsSubtaskWhileOthersAreBlocked) {
  constexpr uint64_t kBlockedCount = 100;
  std::atomic<uint64_t> blocked_count = 0;
  std::atomic<uint64_t> repetition_count = 0;
  const auto wait_for_interrupt = [&](Caller& caller) {
    ++blocked_count;
    while (!caller.is_interrupted(/*is_repeatable=*/false))
      std::this_thread::sleep_for(kInterruptPollInterval);
    return Status{EINTR};
  };
  const auto count_repetition = [&](Caller& /*caller*/) {
    ++repetition_count;
    return Status{};
  };
  {
    const PeriodicTask task("test", kMillisecond, [&](Caller& caller) {
      std::vector<Caller::Subtask> subtasks;
      for (uint64_t key = 0; key < kBlockedCount; ++key)
        subtasks.push_back({key, wait_for_interrupt});
      subtasks.push_back({kBlockedCount, count_repetition});
      return caller.run_subtasks(std::move(subtasks));
    });
    while (repetition_count < 3) std::this_thread::sleep_for(kInterruptPollInterval);
  }
  EXPECT_EQ(blocked_count, kBlockedCount);
}

}  // namespace
}  // namespace canopy::fuse
