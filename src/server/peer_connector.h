// Opens connections to other servers before they are needed.
#pragma once

#include "model/cluster_map.h"
#include "runtime/environment.h"
#include "server/link_monitor.h"

namespace canopy {

// A burst must not wait for handshakes, so a server connects to its neighbors beforehand.
// NeighborRouter reaches the other servers through them.
class PeerConnector {
 public:
  PeerConnector(ServerId server, const ClusterMap& map, Network& network, LinkMonitor& link_monitor)
      : server_(server), map_(map), network_(network), link_monitor_(link_monitor) {}

  // Call it at each heartbeat of a registered server.
  void connect_to_next_peers();

 private:
  ServerId get_peer(size_t offset) const { return (server_ + offset) % map_.servers.size(); }
  bool is_neighbor(size_t offset) const;
  // Returns whether a connection to `peer` was missing.
  bool connect_to_peer(ServerId peer);
  void ping_next_peer();

  const ServerId server_;
  const ClusterMap& map_;
  Network& network_;
  LinkMonitor& link_monitor_;
  int64_t heartbeat_count_ = 0;
  uint64_t neighbor_cursor_ = 0;
  uint64_t ping_cursor_ = 0;
};

}  // namespace canopy
