// The clock of a shard whose turns may run on a thread of its own.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "runtime/environment.h"

namespace canopy {

// The shard is as busy as the event loop or its own thread, whichever is busier. Only that thread
// may use the clock between `detach` and `attach`.
class ShardClock final : public Clock {
 public:
  explicit ShardClock(const Clock& loop_clock) : loop_clock_(loop_clock) {}

  Nanoseconds get_monotonic_ns() const override { return loop_clock_.get_monotonic_ns(); }
  Nanoseconds get_wall_ns() const override { return loop_clock_.get_wall_ns(); }
  Nanoseconds get_latest_wall_ns() const override { return loop_clock_.get_latest_wall_ns(); }
  Nanoseconds get_busy_ns() const override {
    if (!detach_ns_) return loop_clock_.get_busy_ns() + thread_busy_ns_;
    return detach_busy_ns_ + get_monotonic_ns() - *detach_ns_;
  }

  void detach() {
    detach_busy_ns_ = get_busy_ns();
    detach_ns_ = get_monotonic_ns();
  }
  // `end_busy_ns` is the last result of get_busy_ns on the thread.
  void attach(Nanoseconds end_busy_ns) {
    detach_ns_.reset();
    thread_busy_ns_ += std::max<Nanoseconds>(0, end_busy_ns - get_busy_ns());
  }
  // Returns the time for which only the thread has been busy since the last call.
  Nanoseconds take_thread_busy_ns() {
    return thread_busy_ns_ - std::exchange(taken_thread_busy_ns_, thread_busy_ns_);
  }

 private:
  const Clock& loop_clock_;
  std::optional<Nanoseconds> detach_ns_;
  Nanoseconds detach_busy_ns_ = 0;
  Nanoseconds thread_busy_ns_ = 0;  // While the event loop was idle.
  Nanoseconds taken_thread_busy_ns_ = 0;
};

}  // namespace canopy
