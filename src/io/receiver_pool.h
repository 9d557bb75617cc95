// Threads that receive and decrypt for a saturated event loop, while that executes earlier input.
// See journal/network-threads.md.
#pragma once

#include <semaphore.h>

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <thread>
#include <vector>

#include "io/frame_stream.h"

namespace canopy {

// Call it from the loop's thread.
class ReceiverPool {
 public:
  static constexpr size_t kMaxStreamCount = 256;  // Per batch.
  // Fits a full TLS record.
  static constexpr size_t kReceiveSize = 17 << 10;
  // A batch skips its remaining streams once it has received this much, which bounds the turn.
  static constexpr size_t kMaxBatchBytes = 32 << 10;

  // The threads start with the first batch.
  explicit ReceiverPool(size_t thread_count);
  ~ReceiverPool();

  // Starts FrameStream::receive_input on each stream, in order. The caller must then call
  // wait_for_input for each index, and may consume a stream's frames only afterwards.
  void start_batch(std::span<FrameStream* const> streams);
  // Returns the result of receive_input, or rethrows its exception. Returns std::nullopt for a
  // skipped stream. Receives by itself instead of waiting for a thread to start.
  std::optional<size_t> wait_for_input(size_t index);

 private:
  struct alignas(64) Job {
    FrameStream* stream = nullptr;
    std::optional<size_t> size;
    std::exception_ptr error;
    std::atomic<bool> is_finished = true;
  };

  // Returns false if every job has been started.
  bool run_next_job();
  void run_jobs();
  void wake_thread();

  const size_t thread_count_;
  std::array<Job, kMaxStreamCount> jobs_;
  std::atomic<uint64_t> cursor_ = 0;  // The job count in the high half, the next index in the low.
  std::atomic<size_t> batch_bytes_ = 0;
  std::atomic<size_t> idle_thread_count_ = 0;  // Less the posted wakeups.
  std::atomic<bool> is_stopping_ = false;
  sem_t wakeups_{};
  std::vector<std::jthread> threads_;
};

}  // namespace canopy
