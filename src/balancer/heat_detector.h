// Decides whether a shard is hot.
#pragma once

#include <optional>

#include "balancer/balancer_context.h"

namespace canopy {

struct HotSpot {
  LoadWindow window;      // Its accesses represent the load.
  bool is_onset = false;  // The load is new, so it may exceed what the process can measure.
  Urgency urgency = Urgency::kImbalance;
  // The estimated rate of arrivals, which a saturated process cannot measure.
  double demand_rate = 0;
  double colocated_rate = 0;     // Of the process's other shards, if they compete for its time.
  double threshold_rate = 0;     // The shard is hot while its measured rate is above this.
  double slowdown = 1;           // See SlowdownMeter.
  double max_importer_rate = 0;  // A process above this rate is too loaded to import.
};

class HeatDetector {
 public:
  explicit HeatDetector(const BalancerContext& context) : context_(context) {}

  // Must follow each reading of the load meter.
  void handle_reading();
  // A split is expected to leave this shard with `access_rate`. Until that load ends, the shard is
  // hot only if it is saturated or well above that rate, so that a split does not cascade.
  void set_baseline_rate(double access_rate);
  // Excludes the accesses so far from all decisions, because their keys may have been exported.
  void discard_history() { history_begin_ = context_.meter.get_last_reading(); }

  // Whether the rate of the last milliseconds is high. Cheap; necessary for find_hot_spot.
  bool is_rate_high() const;
  std::optional<HotSpot> find_hot_spot() const;
  // Compares `window` with the current reports of the peers.
  HotSpot make_hot_spot(const LoadWindow& window, bool is_onset) const;
  // Whether the shard is hot also over a window as long as moving `record_count` records takes.
  bool is_hot_for_move_time(const HotSpot& hot_spot, uint64_t record_count) const;

 private:
  double get_colocated_rate(const LoadWindow& window) const;
  double get_hot_ratio(const LoadWindow& window) const;
  // The rate above which the shard is hot, given the busy fraction of `window`.
  double compute_threshold(const LoadWindow& window) const;
  // Whether the keys of `window` are distributed unlike those of the accesses [begin, end).
  bool has_other_keys(const LoadWindow& window, uint64_t begin_access, uint64_t end_access) const;
  bool is_demand_rising() const;
  bool is_overloaded() const;

  const BalancerContext& context_;
  LoadReading history_begin_ = context_.meter.get_last_reading();
  double baseline_rate_ = 0;
  Nanoseconds baseline_since_ns_ = 0;
};

}  // namespace canopy
