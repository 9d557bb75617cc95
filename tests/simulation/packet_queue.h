// The packet processing of a simulated machine, outside its event loops.
#pragma once

#include <algorithm>

#include "base/ids.h"

namespace canopy::simulation {

// One FIFO queue for both directions and all traffic classes, like a tunnel's single thread. The
// hosts that share a queue are on the same machine.
class PacketQueue {
 public:
  explicit PacketQueue(Nanoseconds packet_ns = 0) : packet_ns_(packet_ns) {}

  // Returns the time from `now_ns` until the last of `packet_count` packets has been processed.
  Nanoseconds enqueue_packets(Nanoseconds now_ns, uint32_t packet_count) {
    packet_count_ += packet_count;
    return occupy_queue(now_ns, packet_ns_ * packet_count);
  }
  // The same for `duration_ns` in which no packet is processed.
  Nanoseconds occupy_queue(Nanoseconds now_ns, Nanoseconds duration_ns) {
    busy_until_ns_ = std::max(busy_until_ns_, now_ns) + duration_ns;
    return busy_until_ns_ - now_ns;
  }
  uint64_t get_packet_count() const { return packet_count_; }

 private:
  Nanoseconds packet_ns_;
  Nanoseconds busy_until_ns_ = 0;
  uint64_t packet_count_ = 0;
};

}  // namespace canopy::simulation
