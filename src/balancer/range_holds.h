// Which of a shard's ranges the balancer may export.
#pragma once

#include <vector>

#include "balancer/balancer_host.h"
#include "balancer/balancer_settings.h"
#include "storage/state_store.h"

namespace canopy {

// Why the balancer intends to export. It decides which holds bind.
enum class Urgency : uint8_t {
  kMerge,
  kImbalance,
  kSaturation,  // The process is saturated now, or a row is above the size limit.
  kOverload,    // Demand, and not a stall, has kept the process saturated.
};

// A union of key ranges.
class RangeSet {
 public:
  explicit RangeSet(std::vector<KeyRange> ranges);

  void add_range(KeyRange range);
  // The parts of `range` that are not in this set, in order.
  std::vector<KeyRange> subtract_from(KeyRange range) const;
  bool overlaps_range(const KeyRange& range) const;
  bool contains_key(std::string_view key) const;

 private:
  std::vector<KeyRange>::const_iterator find_first_ending_after(std::string_view key) const;

  std::vector<KeyRange> ranges_;  // Sorted and disjoint.
};

// Remembers recent imports and operator moves.
class RangeHolds {
 public:
  RangeHolds(const BalancerSettings& settings, const StateStore& state, const BalancerHost& host)
      : settings_(settings), state_(state), host_(host) {}

  void add_hold(const KeyRange& range, MoveReason reason, Nanoseconds now_ns);
  // Whether a part of `range` has arrived by heat within BalancerSettings::long_window_ns.
  bool has_recent_import(const KeyRange& range, Nanoseconds now_ns) const;
  // Whether a part of `range` has arrived with MoveReason::kHeat since `time_ns`.
  bool has_heat_import_since(const KeyRange& range, Nanoseconds time_ns) const;
  std::vector<KeyRange> list_pinned_ranges() const;
  // The keys that are pinned, being exported, or held against `urgency`.
  RangeSet collect_blocked_ranges(Urgency urgency, Nanoseconds now_ns) const;

 private:
  struct Hold {
    KeyRange range;
    MoveReason reason = MoveReason::kOperator;
    Nanoseconds started_ns = 0;
  };

  bool is_binding(const Hold& hold, Urgency urgency, Nanoseconds now_ns) const;

  const BalancerSettings& settings_;
  const StateStore& state_;
  const BalancerHost& host_;
  std::vector<Hold> holds_;
  Nanoseconds next_expiry_ns_ = 0;
};

}  // namespace canopy
