// Decides when a removal has expired, so that a step of the wall clock shortens no retention
// period.
#pragma once

#include "channel/shard_transport.h"
#include "model/trash.h"

namespace canopy {

// Compares the wall clock with the logical time. A forward step may be a fault, a correction or
// downtime of the cluster, so it delays expiry by its size, but by at most one retention period.
class TrashClock {
 public:
  // The clocks after the last step.
  struct State {
    uint64_t logical_time_ms = 0;
    Nanoseconds wall_ns = 0;
    Nanoseconds delay_ns = 0;  // By which `wall_ns` may be ahead of the clock of earlier removals.
  };

  explicit TrashClock(ShardTransport& transport);

  // Call in each turn, after its operations and imports.
  void observe_clocks();
  // As of the last observe_clocks.
  bool is_expired(const Removal& removal) const;

 private:
  void update_state();
  Nanoseconds get_elapsed_ns() const;
  Nanoseconds get_delay_ns() const;

  ShardTransport& transport_;
  State state_;  // Has `logical_time_ms` 0 before a new shard's first turn.
  bool is_state_dirty_ = false;
  uint64_t logical_time_ms_ = 0;
  Nanoseconds wall_ns_ = 0;
};
CANOPY_RECORD_FIELDS(TrashClock::State, logical_time_ms, wall_ns, delay_ns)

}  // namespace canopy
