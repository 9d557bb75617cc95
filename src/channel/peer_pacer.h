// Bounds the packets that many shards send to one, whatever their request rate.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"

namespace canopy {

// No move relieves the owner of a hot inode. Each of its peers sends too little to fill a batch, so
// on a slow network it runs out of packets long before CPU time. It then asks them for an interval
// between their payloads, and its answers come in the same batches. See journal/hot-inodes.md.
class PeerPacer {
 public:
  // A request has come from a client that uses entry shards.
  void record_distant_client(Nanoseconds now_ns);
  // `requested_interval_ns` is the sender's get_own_interval_ns.
  void record_payload(ShardId sender, Nanoseconds requested_interval_ns,
                      Nanoseconds commit_latency_ns, Nanoseconds now_ns);

  // The interval that this shard asks its peers for; usually 0.
  Nanoseconds get_own_interval_ns(Nanoseconds now_ns) const { return own_.get_ns(now_ns); }
  // The interval that `destination` has asked for.
  Nanoseconds get_interval_ns(ShardId destination, Nanoseconds now_ns) const {
    const auto found = peer_intervals_.find(destination);
    return found == peer_intervals_.end() ? 0 : found->second.get_ns(now_ns);
  }

 private:
  struct Interval {
    Nanoseconds duration_ns = 0;
    Nanoseconds expiry_ns = 0;

    Nanoseconds get_ns(Nanoseconds now_ns) const { return now_ns < expiry_ns ? duration_ns : 0; }
  };

  Interval own_;
  absl::flat_hash_map<ShardId, Interval> peer_intervals_;
  Nanoseconds slow_network_end_ns_ = 0;
  Nanoseconds window_begin_ns_ = 0;
  uint64_t payload_count_ = 0;  // Since `window_begin_ns_`.
};

}  // namespace canopy
