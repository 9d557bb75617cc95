// How much slower than most a shard's machine is, by its commit latency.
#pragma once

#include "balancer/load_table.h"

namespace canopy {

// A machine that loses CPU time to its host queues packets at a rate that others serve at once, and
// its event loop does not show that. See journal/slow-machines.md.
class SlowdownMeter {
 public:
  explicit SlowdownMeter(const BalancerSettings& settings) : settings_(settings) {}

  // `latency_ns` is BalancerHost::get_commit_latency_ns, which single stalls dominate.
  void add_reading(Nanoseconds now_ns, Nanoseconds latency_ns, const LoadTable& loads);
  // Over about BalancerSettings::long_window_ns.
  Nanoseconds get_mean_latency_ns() const { return mean_latency_ns_; }
  // The factor by which an access counts more on a shard with this latency than on the median peer.
  // At least 1, and exactly 1 unless the difference is significant.
  double compute_slowdown(Nanoseconds latency_ns) const;
  // Of this shard; 1 as soon as its machine has recovered.
  double compute_own_slowdown() const {
    return compute_slowdown(std::min(mean_latency_ns_, last_latency_ns_));
  }

 private:
  const BalancerSettings& settings_;
  Nanoseconds last_reading_ns_ = 0;
  Nanoseconds last_latency_ns_ = 0;
  Nanoseconds mean_latency_ns_ = 0;
  Nanoseconds peer_latency_ns_ = 0;  // The median of the peers that have committed anything.
};

}  // namespace canopy
