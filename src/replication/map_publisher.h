// Serves MessageType::kSubscribeClusterMap, on servers and on controllers.
#pragma once

#include <set>

#include "model/client_messages.h"
#include "model/map_update.h"
#include "runtime/environment.h"

namespace canopy {

class MapPublisher {
 public:
  MapPublisher(const ClusterMap& map, Network& network) : map_(map), network_(network) {}

  void add_subscriber(NodeId client) {
    // A repeated subscription adds nothing to a client's backlog: the current map has been sent.
    if (!subscribers_.insert(client).second &&
        network_.get_queued_bytes(client, TrafficClass::kClient) > kMaxClientMessageSize) {
      return;
    }
    if (map_.version == 0) return;
    network_.send(client, TrafficClass::kClient, encode(MessageType::kClusterMap, map_));
  }
  void remove_subscriber(NodeId client) { subscribers_.erase(client); }

  // Call after each change of the map, with its version before the change.
  void publish_update(uint64_t base_version) {
    if (subscribers_.empty()) return;
    const std::string message =
        encode(MessageType::kClusterMapUpdate, make_map_update(map_, base_version));
    for (const NodeId client : subscribers_) network_.send(client, TrafficClass::kClient, message);
  }

 private:
  const ClusterMap& map_;
  Network& network_;
  std::set<NodeId> subscribers_;
};

}  // namespace canopy
