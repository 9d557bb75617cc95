// What a shard knows about steps of the wall clock. See namespace/trash_clock.h.
#pragma once

#include "base/codec.h"
#include "base/ids.h"

namespace canopy {

// The clocks after the last step.
struct TrashClockState {
  uint64_t logical_time_ms = 0;
  Nanoseconds wall_ns = 0;
  Nanoseconds delay_ns = 0;  // By which `wall_ns` may be ahead of the clock of earlier removals.
};
CANOPY_RECORD_FIELDS(TrashClockState, logical_time_ms, wall_ns, delay_ns)

}  // namespace canopy
