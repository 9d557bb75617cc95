// Busy polling before a sleep. Waking a thread on an idle core takes longer than most requests of a
// mount do; see journal/mount-latency.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "runtime/environment.h"

namespace canopy::fuse {

// Backs off exponentially while polls time out, and to the maximum when other
// threads need the core. Not thread-safe.
class BusyPoller {
 public:
  BusyPoller(const Clock& clock, Nanoseconds timeout_ns) : clock_(clock), timeout_ns_(timeout_ns) {}

  // Calls `is_done` at least once, and returns its last result.
  bool poll_until(absl::FunctionRef<bool()> is_done);

 private:
  void start_backoff(uint32_t exponent);

  const Clock& clock_;
  const Nanoseconds timeout_ns_;
  uint32_t backoff_exponent_ = 0;
  uint32_t skip_count_ = 0;  // The number of following calls that poll only once.
};

}  // namespace canopy::fuse
