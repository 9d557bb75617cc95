// Keeps the balancer from following a tree walk (a bulk load, find, rm -r) through the namespace.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "balancer/balancer_context.h"

namespace canopy {

// Each subtree of a walk looks like the onset of a burst, but is cold again by the time it has been
// split. After such a split, a hot spot must last BalancerSettings::sweep_delay_ns. That applies
// until no short hot spot has been seen for BalancerSettings::sweep_memory_ns. A hot spot in which
// most accesses come from distinct clients is no walk, and is never delayed.
class SweepFilter {
 public:
  explicit SweepFilter(const BalancerContext& context) : context_(context) {}

  // Must follow each reading of the load meter.
  void handle_reading();
  // This shard has imported `range` because it was hot.
  void record_import(const KeyRange& range, Nanoseconds now_ns);
  // Whether to act on the hot spot of the current burst window.
  bool accept_hot_spot();

  // Only importers see that a split was useless. They tell exporters in their replies to offers.
  Nanoseconds get_remaining_ns(Nanoseconds now_ns) const {
    return std::max<Nanoseconds>(active_until_ns_ - now_ns, 0);
  }
  void activate_until(Nanoseconds time_ns) {
    active_until_ns_ = std::max(active_until_ns_, time_ns);
  }

 private:
  const BalancerContext& context_;
  std::optional<KeyRange> observed_range_;
  Nanoseconds observed_since_ns_ = 0;
  Nanoseconds active_until_ns_ = 0;
  std::vector<std::string> delayed_samples_;  // Of the hot spot that has not lasted long enough.
  Nanoseconds delayed_since_ns_ = 0;
};

}  // namespace canopy
