// How often, and from how many client processes, a server receives requests. See
// journal/adaptive-batching.md.
#pragma once

#include <vector>

#include "base/ids.h"

namespace canopy {

// The results describe the last complete window.
class RequestPattern {
 public:
  static constexpr Nanoseconds kWindowNs = 10 * kMillisecond;
  static constexpr size_t kMaxFrequentClientCount = 32;

  // For a message to a shard, from a client or from another shard.
  void record_input(NodeId sender);
  // Ends the window if it has lasted for kWindowNs.
  void finish_turn(Nanoseconds now_ns);

  // The mean time between two inputs, or the window's duration if it had none.
  Nanoseconds get_input_interval_ns() const { return input_interval_ns_; }
  // Whether at most kMaxFrequentClientCount processes sent requests, on average at least two each
  // per kWindowNs. TCP then needs few packets that only acknowledge a request.
  bool has_frequent_clients() const { return has_frequent_clients_; }

 private:
  Nanoseconds start_ns_ = 0;
  int64_t input_count_ = 0;
  int64_t request_count_ = 0;
  std::vector<NodeId> clients_;  // Stops growing once it exceeds kMaxFrequentClientCount.

  Nanoseconds input_interval_ns_ = kWindowNs;
  bool has_frequent_clients_ = false;
};

}  // namespace canopy
