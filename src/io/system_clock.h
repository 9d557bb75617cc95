// The operating system's clocks.
#pragma once

#include <ctime>

#include "runtime/environment.h"

namespace canopy {

inline Nanoseconds read_system_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec;
}

// get_monotonic_ns (CLOCK_MONOTONIC) and get_wall_ns are thread-safe and make no system call.
class SystemClock final : public Clock {
 public:
  Nanoseconds get_monotonic_ns() const override { return read_system_clock(CLOCK_MONOTONIC); }
  Nanoseconds get_wall_ns() const override { return read_system_clock(CLOCK_REALTIME); }
  // Includes time during which the thread was runnable but preempted.
  Nanoseconds get_busy_ns() const override { return get_monotonic_ns() - start_ns_ - idle_ns_; }

  Nanoseconds get_idle_ns() const { return idle_ns_; }
  void add_idle_time(Nanoseconds duration_ns) { idle_ns_ += duration_ns; }

 private:
  Nanoseconds start_ns_ = read_system_clock(CLOCK_MONOTONIC);
  Nanoseconds idle_ns_ = 0;
};

}  // namespace canopy
