// Work that a server gives to the thread of a shard.
#pragma once

#include <exception>
#include <functional>
#include <mutex>
#include <utility>

namespace canopy {

// Runs once, on the first thread that calls `run_or_wait`. So the event loop never waits for a
// thread that has not started. Thread-safe.
class ShardTask {
 public:
  explicit ShardTask(std::function<void()> body) : body_(std::move(body)) {}

  // Returns when the body has finished.
  void run_or_wait() noexcept {
    const std::lock_guard lock(mutex_);
    try {
      if (body_) std::exchange(body_, nullptr)();
    } catch (...) {
      error_ = std::current_exception();
    }
  }

  // The remaining methods are for the event loop. This one follows `run_or_wait`.
  void rethrow_error() const {
    if (error_) std::rethrow_exception(error_);
  }
  // Whether the thread has reported its completion, so that `run_or_wait` returns at once.
  bool is_completed() const { return is_completed_; }
  void set_completed() { is_completed_ = true; }

 private:
  std::mutex mutex_;
  std::function<void()> body_;
  std::exception_ptr error_;
  bool is_completed_ = false;
};

}  // namespace canopy
