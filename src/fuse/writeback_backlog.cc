#include "fuse/writeback_backlog.h"

#include <thread>

#include "fuse/page_tokens.h"

namespace canopy::fuse {
namespace {

constexpr std::chrono::milliseconds kPollInterval{1};

}  // namespace

void WritebackBacklog::wait_for_receipts(
    uint64_t max_queued_count, absl::FunctionRef<bool()> wait_for_released_requests) const {
  const uint64_t initial_count = received_count_;
  while (true) {
    const uint64_t replied_count = replied_count_;
    const uint64_t previous_count = received_count_;
    const bool has_timed_out = !wait_for_released_requests();
    const uint64_t received_count = received_count_;
    // Other programs can keep the queue full for good.
    if (received_count - initial_count >= max_queued_count) return;
    // The difference includes each write-back that was active before the wait.
    const bool is_congested =
        received_count - replied_count >= PageTokens::kCongestedWritebackCount;
    if (!is_congested && (!has_timed_out || received_count == previous_count)) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

}  // namespace canopy::fuse
