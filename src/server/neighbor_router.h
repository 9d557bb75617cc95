// Reaches the servers of a large cluster without a connection to each.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "base/token_bucket.h"
#include "runtime/environment.h"
#include "server/neighbor_set.h"

namespace canopy {

// New clients enter at any shard, so their first requests need every pair of servers at once. Those
// handshakes would overload all machines. A message for an unconnected server therefore passes a
// common neighbor, and only a link in regular use is opened. See journal/thousand-servers.md.
class NeighborRouter {
 public:
  NeighborRouter(ServerId server, const ClusterMap& map, const Clock& clock, Network& network)
      : server_(server), map_(map), clock_(clock), network_(network) {}

  // The neighbor that passes on the next message for `peer`, or std::nullopt to send it directly.
  std::optional<ServerId> route_message(ServerId peer, TrafficClass traffic_class);
  // A connected server that is adjacent to `peer`. Each `rank` starts the search elsewhere.
  std::optional<ServerId> find_common_neighbor(ServerId peer, TrafficClass traffic_class,
                                               uint64_t rank) const;
  // Appends the peers whose recent messages a failure of their neighbor may have lost.
  void take_rerouted_peers(std::vector<ServerId>& peers);

 private:
  using Link = std::pair<ServerId, TrafficClass>;
  struct Route {
    ServerId neighbor = 0;
    Nanoseconds first_use_ns = 0;
    Nanoseconds last_use_ns = 0;
  };
  struct Usage {
    uint32_t message_count = 0;
    uint32_t route_count = 0;
  };

  bool is_usable(ServerId neighbor, TrafficClass traffic_class) const;

  const ServerId server_;
  const ClusterMap& map_;
  const Clock& clock_;
  Network& network_;
  absl::btree_map<Link, Route> routes_;  // Those in recent use.
  absl::btree_map<Link, Usage> usages_;
  uint64_t checked_version_ = 0;  // Of the map.
  Nanoseconds next_check_ns_ = 0;
  std::vector<ServerId> rerouted_peers_;
  TokenBucket connection_tokens_{/*capacity=*/8, /*interval_ns=*/250 * kMillisecond};
};

}  // namespace canopy
