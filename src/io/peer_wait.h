// Tells a handshake that waits for its peer from one that waits for its own process.
#pragma once

#include <poll.h>

#include <chrono>
#include <mutex>
#include <optional>

#include "base/ids.h"

namespace canopy {

// The handshake's thread begins and ends each wait. Thread-safe.
class PeerWait {
 public:
  // Waits for the poll `events` of `descriptor`, which must stay open until end_wait. A negative
  // `descriptor` stands for the name resolver.
  void begin_wait(int descriptor, int16_t events) {
    const std::scoped_lock lock(mutex_);
    request_ = {.fd = descriptor, .events = events};
    start_time_ = std::chrono::steady_clock::now();
  }
  void end_wait() {
    const std::scoped_lock lock(mutex_);
    start_time_.reset();
  }

  // Whether the wait has lasted `duration_ns`, and the kernel has no answer that would end it.
  bool is_overdue(Nanoseconds duration_ns) {
    const std::scoped_lock lock(mutex_);
    return start_time_ &&
           std::chrono::steady_clock::now() - *start_time_ >=
               std::chrono::nanoseconds(duration_ns) &&
           poll(&request_, 1, /*timeout=*/0) == 0;
  }

 private:
  std::mutex mutex_;
  pollfd request_{};
  std::optional<std::chrono::steady_clock::time_point> start_time_;
};

}  // namespace canopy
