// Blocked lock calls, which the cluster notifies when they should be repeated.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>

namespace canopy::fuse {

class LockWait;

// Thread-safe.
class LockWaitTable {
 public:
  // Ignores an id whose wait has ended.
  void notify_wait(uint64_t wait_id);

 private:
  friend class LockWait;

  std::mutex mutex_;  // Also guards LockWait::is_notified_.
  absl::flat_hash_map<uint64_t, LockWait*> waits_;
  uint64_t last_id_ = 0;
};

// Exists from before the first attempt, because a notification can overtake the reply.
class LockWait {
 public:
  explicit LockWait(LockWaitTable& table);
  ~LockWait();

  uint64_t get_id() const { return id_; }
  // Call after each refused attempt, with LockResult::retry_delay_ms.
  void set_retry_delay(std::chrono::milliseconds delay) { retry_time_ = Clock::now() + delay; }
  // Returns whether the next attempt is due, or false after `timeout`.
  bool wait_until_due(std::chrono::milliseconds timeout);

  // Whether an attempt that is waiting for the cluster should be undone, and fail with EINTR.
  std::function<bool()> is_cancelled = [] { return false; };

 private:
  friend class LockWaitTable;
  using Clock = std::chrono::steady_clock;

  LockWaitTable& table_;
  uint64_t id_ = 0;
  Clock::time_point retry_time_;
  std::condition_variable notified_;
  bool is_notified_ = false;
};

}  // namespace canopy::fuse
