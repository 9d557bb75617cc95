// Threads that encrypt and send for a saturated event loop. See journal/network-threads.md.
#pragma once

#include <semaphore.h>

#include <deque>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "io/event_loop.h"
#include "io/frame_stream.h"

namespace canopy {

// Call it from the loop's thread.
class SenderPool {
 public:
  // The threads start at the first call of send_streams.
  SenderPool(EventLoop& loop, size_t thread_count);
  // Finishes the queued sends.
  ~SenderPool();

  bool is_enabled() const { return thread_count_ > 0; }
  // Starts a background send on each stream, in order. Requires is_enabled().
  void send_streams(std::span<FrameStream* const> streams);

 private:
  // Returns nullptr during destruction.
  FrameStream* wait_for_stream();
  void run_sends();
  // Releases `lock`, and wakes a thread if one is idle.
  void wake_thread(std::unique_lock<std::mutex> lock);

  EventLoop& loop_;
  const size_t thread_count_;

  // Not a condition variable: glibc's notify_one can block until an earlier waiter has run.
  sem_t wakeups_{};
  std::mutex mutex_;  // Guards the next three fields.
  std::deque<FrameStream*> streams_;
  size_t idle_thread_count_ = 0;  // Less the posted wakeups.
  bool is_stopping_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace canopy
