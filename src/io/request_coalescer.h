// Bounds the packets that many client processes can queue on the path to one server.
#pragma once

#include "base/ids.h"

namespace canopy {

// The kernel's minimum over the life of the TCP connection `descriptor`.
Nanoseconds read_min_round_trip_ns(int descriptor);

// Applies Nagle's algorithm to each send that follows a pause: it then waits until the previous
// packet is acknowledged, so batches grow with the network's queue. Sends in quick succession never
// wait. See journal/scaling.md.
class RequestCoalescer {
 public:
  // On a faster link, the occasional wait for a delayed acknowledgement (40 ms) costs too much.
  static constexpr Nanoseconds kMinRoundTripNs = 500 * kMicrosecond;
  static constexpr Nanoseconds kMinPauseNs = 500 * kMicrosecond;

  // `descriptor` has TCP_NODELAY set.
  explicit RequestCoalescer(int descriptor) : descriptor_(descriptor) {}

  void prepare_send(Nanoseconds now_ns);

 private:
  int descriptor_;
  Nanoseconds last_send_ns_ = 0;
  bool is_coalescing_ = false;
};

}  // namespace canopy
