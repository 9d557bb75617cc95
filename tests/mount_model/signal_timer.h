// Handled signals for the threads that call a mount. No call may fail because of one.
#pragma once

#include <csignal>
#include <cstdint>
#include <ctime>

namespace canopy::mount_model {

// Periodically sends the constructing thread a signal whose handler does nothing. `seed` selects
// the signal and the interval. The handler has SA_RESTART, which restarts only a blocking lock.
class SignalTimer {
 public:
  explicit SignalTimer(uint64_t seed);
  SignalTimer(const SignalTimer&) = delete;
  ~SignalTimer();

 private:
  timer_t timer_{};
};

// Blocks those signals in the calling thread, and returns its previous mask.
sigset_t block_timer_signals();

}  // namespace canopy::mount_model
