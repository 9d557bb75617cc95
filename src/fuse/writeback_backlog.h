// The write-backs of all files, of which the kernel sends at most max_background at a time. It
// queues the others, first in, first out. See journal/bug-unlock-misses-queued-writeback.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>

namespace canopy::fuse {

// Thread-safe.
class WritebackBacklog {
 public:
  void record_receipt() { ++received_count_; }
  // Must follow the reply, with which the kernel releases the next queued request.
  void record_reply() { ++replied_count_; }
  // Waits until the write-backs that the kernel has queued so far, at most `max_queued_count`, are
  // received. `wait_for_released_requests` waits for the receipt of those that can be read, and
  // returns false after a timeout.
  void wait_for_receipts(uint64_t max_queued_count,
                         absl::FunctionRef<bool()> wait_for_released_requests) const;

 private:
  std::atomic<uint64_t> received_count_ = 0;
  std::atomic<uint64_t> replied_count_ = 0;
};

}  // namespace canopy::fuse
