#include "fuse/writeback_backlog.h"

#include <gtest/gtest.h>

namespace canopy::fuse {
namespace {

constexpr uint64_t kMaxBackgroundCount = 256;

// Models a kernel that has `total_count` write-backs, and a mount that completes 50 per wait.
// Returns how many are received when wait_for_receipts returns.
uint64_t count_awaited_receipts(uint64_t total_count, uint64_t max_queued_count) {
  WritebackBacklog backlog;
  uint64_t received_count = 0;
  uint64_t replied_count = 0;
  backlog.wait_for_receipts(max_queued_count, [&] {
    for (int index = 0; index < 50 && replied_count < received_count; ++index, ++replied_count)
      backlog.record_reply();
    for (; received_count < std::min(total_count, replied_count + kMaxBackgroundCount);
         ++received_count)
      backlog.record_receipt();
    return true;
  });
  return received_count;
}

TEST(WritebackBacklogTest, WaitIncludesWritebacksBeyondMaxBackground) {
  EXPECT_EQ(count_awaited_receipts(1000, 5000), 1000);
}

TEST(WritebackBacklogTest, WaitEndsAlthoughQueueStaysFull) {
  EXPECT_EQ(count_awaited_receipts(UINT64_MAX, 1000), 1006);
}

TEST(WritebackBacklogTest, TimeoutEndsWaitOnlyWithoutReceipts) {
  WritebackBacklog backlog;
  int wait_count = 0;
  backlog.wait_for_receipts(1000, [&] {
    if (++wait_count <= 3) backlog.record_receipt();
    return false;
  });
  EXPECT_EQ(wait_count, 4);
}

}  // namespace
}  // namespace canopy::fuse
