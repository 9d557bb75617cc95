// Work that a server gives to the thread of a shard.
#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <mutex>
#include <utility>

namespace canopy {

// Runs once, on the first thread that calls `run_or_wait`. So the event loop never waits for a
// thread that has not started. Thread-safe.
class ShardTask {
 public:
  // The argument of `body` becomes true once the event loop waits, and asks it to end soon.
  explicit ShardTask(std::function<void(const std::atomic<bool>&)> body) : body_(std::move(body)) {}

  // Returns when the body has finished.
  void run_or_wait() noexcept {
    const std::lock_guard lock(mutex_);
    try {
      if (body_) std::exchange(body_, nullptr)(is_awaited_);
    } catch (...) {
      error_ = std::current_exception();
    }
  }

  // The remaining methods are for the event loop.
  void interrupt_and_wait() noexcept {
    is_awaited_.store(true, std::memory_order_relaxed);
    run_or_wait();
  }
  // Follows interrupt_and_wait.
  void rethrow_error() const {
    if (error_) std::rethrow_exception(error_);
  }
  // Whether the thread has reported its completion, so that `run_or_wait` returns at once.
  bool is_completed() const { return is_completed_; }
  void set_completed() { is_completed_ = true; }

 private:
  std::mutex mutex_;
  std::function<void(const std::atomic<bool>&)> body_;
  std::atomic<bool> is_awaited_ = false;
  std::exception_ptr error_;
  bool is_completed_ = false;
};

}  // namespace canopy
