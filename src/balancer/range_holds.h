// Which of a shard's ranges the balancer may export.
#pragma once

#include <map>
#include <vector>

#include "balancer/balancer_host.h"
#include "balancer/balancer_settings.h"
#include "balancer/range_set.h"
#include "storage/state_store.h"

namespace canopy {

// Why the balancer intends to export. It decides which holds bind.
enum class Urgency : uint8_t {
  kMerge,
  kImbalance,
  kSaturation,  // The process is saturated now, or a row is above the size limit.
  kOverload,    // Demand, and not a stall, has kept the process saturated.
};

// Remembers recent imports and operator moves, and indexes the pins. A query takes time for what
// overlaps its range, and for the running exports.
class RangeHolds {
 public:
  RangeHolds(const BalancerSettings& settings, const StateStore& state, const BalancerHost& host)
      : settings_(settings), state_(state), host_(host) {}

  void add_hold(const KeyRange& range, MoveReason reason, Nanoseconds now_ns);
  // Both follow a change of Table::kPin.
  void record_added_pin(const KeyRange& range);
  void record_removed_pin(Nanoseconds now_ns) { pin_removal_ns_ = now_ns; }

  // Whether a part of `range` has arrived by heat within BalancerSettings::long_window_ns.
  bool has_recent_import(const KeyRange& range, Nanoseconds now_ns) const;
  // Whether a part of `range` has arrived with MoveReason::kHeat since `time_ns`.
  bool has_heat_import_since(const KeyRange& range, Nanoseconds time_ns) const;
  // While many pins are being removed, it still includes those.
  const RangeSet& get_pinned_keys(Nanoseconds now_ns) const;
  // The first `max_count` parts of `range` that are not pinned, being exported, or held against
  // `urgency`.
  std::vector<KeyRange> list_movable_parts(KeyRange range, Urgency urgency, size_t max_count,
                                           Nanoseconds now_ns) const;
  bool is_movable(const KeyRange& range, Urgency urgency, Nanoseconds now_ns) const {
    return !find_first_blocker(range, urgency, now_ns);
  }

 private:
  // A hold with `reason` binds against `urgency` if it has started at the result or later.
  Nanoseconds get_min_binding_time(MoveReason reason, Urgency urgency, Nanoseconds now_ns) const;
  std::optional<KeyRange> find_first_blocker(KeyRange range, Urgency urgency,
                                             Nanoseconds now_ns) const;

  const BalancerSettings& settings_;
  const StateStore& state_;
  const BalancerHost& host_;
  std::map<MoveReason, RangeSet> holds_;
  Nanoseconds next_expiry_ns_ = 0;
  // Pins can overlap, so a removal needs a new index.
  mutable std::optional<RangeSet> pinned_keys_;
  mutable std::optional<Nanoseconds> pin_removal_ns_;
};

}  // namespace canopy
