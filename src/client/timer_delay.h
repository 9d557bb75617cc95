// Keeps the time in which a process did not run its event loop out of the timeouts of its calls.
#pragma once

#include <algorithm>
#include <utility>

#include "runtime/environment.h"

namespace canopy {

// A process that was stopped, or blocked on its output, has neither read replies nor repeated
// requests. That says nothing about the cluster.
class TimerDelay {
 public:
  // Call it in each turn. Returns by how much a timer that was due at `due_ns` is late, or 0 if
  // that is below kMinDelayNs.
  Nanoseconds measure_delay_ns(Nanoseconds due_ns, Nanoseconds now_ns) {
    const Nanoseconds start_ns = std::max(due_ns, std::exchange(last_turn_ns_, now_ns));
    return start_ns <= now_ns - kMinDelayNs ? now_ns - start_ns : 0;
  }

 private:
  static constexpr Nanoseconds kMinDelayNs = kSecond;

  Nanoseconds last_turn_ns_ = 0;
};

}  // namespace canopy
