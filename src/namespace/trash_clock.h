// Decides when a removal has expired, so that a step of the wall clock shortens no retention
// period.
#pragma once

#include "channel/shard_transport.h"
#include "model/trash.h"
#include "model/trash_clock_state.h"

namespace canopy {

// Compares the wall clock with the logical time. A forward step may be a fault, a correction or
// downtime of the cluster, so it delays expiry by its size, but by at most one retention period.
class TrashClock {
 public:
  explicit TrashClock(ShardTransport& transport);

  // Call in each turn, after its operations and imports.
  void observe_clocks();
  // Takes over the state of the sender of a channel batch, if that delays expiry further. A shard
  // that was added after a step has not observed it.
  void observe_peer_state(const TrashClockState& state);
  // For restored removals, whose cluster had `delay_ns`.
  void raise_delay(Nanoseconds delay_ns);
  // As of the last observe_clocks.
  bool is_expired(const Removal& removal) const;

 private:
  void update_state();
  void publish_state();
  Nanoseconds get_elapsed_ns(const TrashClockState& state) const;
  Nanoseconds get_delay_ns(const TrashClockState& state) const;
  Nanoseconds get_delayed_wall_ns(const TrashClockState& state) const;

  ShardTransport& transport_;
  TrashClockState state_;  // Has `logical_time_ms` 0 before a new shard's first turn.
  bool is_state_dirty_ = false;
  uint64_t logical_time_ms_ = 0;
  Nanoseconds wall_ns_ = 0;
};

// Call with a step of the logical time in which no time has passed, while no TrashClock exists.
// The step would otherwise count as a backward step of the wall clock, and shorten the delay.
void skip_trash_clock_time(LoggedStore& store, uint64_t step_ms);

}  // namespace canopy
