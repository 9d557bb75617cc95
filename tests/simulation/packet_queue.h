// The packet processing of a simulated machine, outside its event loops.
#pragma once

#include <algorithm>

#include "base/ids.h"
#include "simulation/random.h"

namespace canopy::simulation {

struct PacketQueueSettings {
  Nanoseconds packet_ns = 0;
  // The queue stalls for this share of the time, as on a host that deschedules the tunnel's
  // threads. Stalls and the intervals between them are distributed exponentially.
  uint32_t stall_percent = 0;
  Nanoseconds mean_stall_ns = 0;
};

// One FIFO queue for both directions and all traffic classes, like a tunnel's single thread. The
// hosts that share a queue are on the same machine.
class PacketQueue {
 public:
  // `random` must outlive the queue.
  void apply_settings(const PacketQueueSettings& settings, Random& random, Nanoseconds now_ns) {
    settings_ = settings;
    random_ = &random;
    next_stall_ns_ = INT64_MAX;
    if (settings.stall_percent > 0) schedule_stall(now_ns);
  }

  // Returns the time from `now_ns` until the last of `packet_count` packets has been processed.
  Nanoseconds enqueue_packets(Nanoseconds now_ns, uint32_t packet_count) {
    packet_count_ += packet_count;
    busy_until_ns_ = std::max(busy_until_ns_, now_ns);
    while (next_stall_ns_ <= busy_until_ns_) {
      const Nanoseconds end_ns =
          next_stall_ns_ + random_->draw_exponential(settings_.mean_stall_ns);
      busy_until_ns_ = std::max(busy_until_ns_, end_ns);
      schedule_stall(end_ns);
    }
    busy_until_ns_ += settings_.packet_ns * packet_count;
    return busy_until_ns_ - now_ns;
  }
  Nanoseconds get_backlog_ns(Nanoseconds now_ns) const {
    return std::max<Nanoseconds>(busy_until_ns_ - now_ns, 0);
  }
  uint64_t get_packet_count() const { return packet_count_; }

 private:
  void schedule_stall(Nanoseconds after_ns) {
    const uint32_t percent = settings_.stall_percent;
    next_stall_ns_ =
        after_ns + random_->draw_exponential(settings_.mean_stall_ns * (100 - percent) / percent);
  }

  PacketQueueSettings settings_;
  Random* random_ = nullptr;
  Nanoseconds busy_until_ns_ = 0;
  Nanoseconds next_stall_ns_ = INT64_MAX;
  uint64_t packet_count_ = 0;
};

}  // namespace canopy::simulation
