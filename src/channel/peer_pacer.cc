#include "channel/peer_pacer.h"

#include <algorithm>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kSlowNetworkNs = 10 * kSecond;
constexpr Nanoseconds kWindowNs = 40 * kMillisecond;
constexpr Nanoseconds kIntervalLifetimeNs = 100 * kMillisecond;
// Well below the retransmit interval of probes and channels.
constexpr Nanoseconds kMaxIntervalNs = 10 * kMillisecond;
// Payloads per second. Pacing lowers the rate, so it ends at a lower one than it starts at.
constexpr double kStartRate = 8000;
constexpr double kEndRate = 2500;

}  // namespace

void PeerPacer::record_distant_client(Nanoseconds now_ns) {
  slow_network_end_ns_ = now_ns + kSlowNetworkNs;
}

void PeerPacer::record_payload(ShardId sender, Nanoseconds requested_interval_ns,
                               Nanoseconds commit_latency_ns, Nanoseconds now_ns) {
  if (requested_interval_ns > 0) {
    peer_intervals_[sender] = {std::min(requested_interval_ns, kMaxIntervalNs),
                               now_ns + kIntervalLifetimeNs};
  }
  ++payload_count_;
  if (now_ns - window_begin_ns_ < kWindowNs) return;
  const double rate = static_cast<double>(payload_count_) * kSecond / (now_ns - window_begin_ns_);
  payload_count_ = 0;
  window_begin_ns_ = now_ns;
  if (now_ns >= slow_network_end_ns_ || rate < (own_.get_ns(now_ns) > 0 ? kEndRate : kStartRate))
    return;
  mark_trace_point("channel.requested_pacing");
  own_ = {std::min(commit_latency_ns, kMaxIntervalNs), now_ns + kIntervalLifetimeNs};
}

}  // namespace canopy
