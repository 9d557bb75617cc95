// The time base of failure detectors.
#pragma once

#include <algorithm>

#include "runtime/environment.h"

namespace canopy {

// A result of finish_turn that requests the next turn at once.
inline constexpr Nanoseconds kImmediateDeadline = 0;

// Monotonic time without the pauses of this process, so that a process that was stopped or starved
// does not take its own pause for the silence of its peers. The owner must read it at least every
// `max_step_ns`; the rest of a longer interval counts as a pause.
class DetectorClock {
 public:
  DetectorClock(const Clock& clock, Nanoseconds max_step_ns)
      : clock_(clock), max_step_ns_(max_step_ns), monotonic_ns_(clock.get_monotonic_ns()) {}

  // Starts at 0.
  Nanoseconds read_ns() {
    const Nanoseconds previous_ns = std::exchange(monotonic_ns_, clock_.get_monotonic_ns());
    detector_ns_ += std::min(monotonic_ns_ - previous_ns, max_step_ns_);
    return detector_ns_;
  }

 private:
  const Clock& clock_;
  Nanoseconds max_step_ns_;
  Nanoseconds monotonic_ns_;
  Nanoseconds detector_ns_ = 0;
};

}  // namespace canopy
