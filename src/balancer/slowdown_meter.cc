#include "balancer/slowdown_meter.h"

#include <utility>

#include "base/median.h"

namespace canopy {
namespace {

constexpr double kMinSlowdown = 1.3;
// The controller hands the shards of a slower server to other replicas.
constexpr double kMaxSlowdown = 4;

}  // namespace

void SlowdownMeter::add_reading(Nanoseconds now_ns, Nanoseconds latency_ns,
                                const LoadTable& loads) {
  const auto elapsed_ns = static_cast<double>(now_ns - std::exchange(last_reading_ns_, now_ns));
  const double weight = std::clamp(elapsed_ns / settings_.long_window_ns, 0.0, 1.0);
  mean_latency_ns_ += static_cast<Nanoseconds>(weight * (latency_ns - mean_latency_ns_));
  last_latency_ns_ = latency_ns;
  std::vector<Nanoseconds> latencies_ns;
  for (const ShardId peer : loads.get_peers()) {
    if (const uint64_t latency_us = loads.get_report(peer).mean_latency_us)
      latencies_ns.push_back(static_cast<Nanoseconds>(latency_us * kMicrosecond));
  }
  peer_latency_ns_ = compute_median(std::move(latencies_ns));
}

double SlowdownMeter::compute_slowdown(Nanoseconds latency_ns) const {
  const double ratio = static_cast<double>(latency_ns + kLatencyToleranceNs) /
                       (peer_latency_ns_ + kLatencyToleranceNs);
  return peer_latency_ns_ == 0 || ratio < kMinSlowdown ? 1 : std::min(ratio, kMaxSlowdown);
}

}  // namespace canopy
