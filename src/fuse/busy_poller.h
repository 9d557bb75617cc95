// Busy polling before a sleep. Waking a thread on an idle core takes longer than most requests of a
// mount do; see journal/mount-latency.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/environment.h"

namespace canopy::fuse {

// Polls only while most of the recent time was between frequent calls, because a program that
// mostly computes or sleeps gains nothing. Backs off exponentially while polls time out, as on a
// slow network, and to the maximum when other threads need the core. Not thread-safe.
class BusyPoller {
 public:
  // A `timeout_ns` of 0 disables polling.
  BusyPoller(const Clock& clock, Nanoseconds timeout_ns) : clock_(clock), timeout_ns_(timeout_ns) {}

  // Calls `is_done` at least once, and returns its last result.
  // Unless one attempt is the limit, `prepare_polling` precedes the first.
  bool poll_until(
      absl::FunctionRef<bool()> is_done, absl::FunctionRef<void()> prepare_polling = [] {});

 private:
  // Returns whether calls have been frequent.
  bool record_call(Nanoseconds now_ns);
  void start_backoff(uint32_t exponent);

  const Clock& clock_;
  const Nanoseconds timeout_ns_;
  Nanoseconds last_call_ns_ = clock_.get_monotonic_ns();
  Nanoseconds credit_ns_ = 0;  // The short intervals between calls, minus the long ones.
  uint32_t backoff_exponent_ = 0;
  uint32_t skip_count_ = 0;  // The number of following calls that poll only once.
};

}  // namespace canopy::fuse
