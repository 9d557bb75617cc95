// Limits the rate of one backup's Appends, so that their packets do not grow with the load.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"

namespace canopy {

// A loaded primary logs several entries per sync of a backup. Sending each at once gains a fraction
// of one round trip, and costs both machines a packet. See journal/append-pacing.md.
class AppendPacer {
 public:
  // Before this time, an Append that would follow an unacknowledged one should wait.
  Nanoseconds get_next_send_ns() const { return next_send_ns_; }

  // The Append carries the entries up to `last_index`. The shards of a server share one link.
  void record_send(uint64_t last_index, Nanoseconds now_ns, uint32_t shards_per_server) {
    next_send_ns_ = now_ns + interval_ns_ * std::min(shards_per_server, kMaxIntervalFactor);
    if (timed_index_ != 0) return;
    timed_index_ = last_index;
    timed_send_ns_ = now_ns;
  }
  void record_sync(uint64_t durable_index, Nanoseconds now_ns) {
    if (timed_index_ == 0 || durable_index < timed_index_) return;
    timed_index_ = 0;
    const Nanoseconds sample_ns = (now_ns - timed_send_ns_) / kSendCountPerRoundTrip;
    interval_ns_ += (std::min(sample_ns, kMaxIntervalNs) - interval_ns_) / 8;
  }

 private:
  static constexpr Nanoseconds kSendCountPerRoundTrip = 8;  // The round trip includes the sync.
  static constexpr uint32_t kMaxIntervalFactor = 4;
  static constexpr Nanoseconds kMaxIntervalNs = 4 * kMillisecond;

  Nanoseconds interval_ns_ = 0;
  Nanoseconds next_send_ns_ = 0;
  uint64_t timed_index_ = 0;  // 0 unless a round trip is being measured.
  Nanoseconds timed_send_ns_ = 0;
};

}  // namespace canopy
