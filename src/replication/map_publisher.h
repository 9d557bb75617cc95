// Serves MessageType::kSubscribeClusterMap, on servers and on controllers.
#pragma once

#include <set>

#include "model/client_messages.h"
#include "model/cluster_map.h"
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
    if (map_.version > 0) network_.send(client, TrafficClass::kClient, encode_map());
  }
  void remove_subscriber(NodeId client) { subscribers_.erase(client); }

  // Call after each change of the map.
  void publish_map() {
    if (subscribers_.empty()) return;
    const std::string message = encode_map();
    for (const NodeId client : subscribers_) network_.send(client, TrafficClass::kClient, message);
  }

 private:
  std::string encode_map() const { return encode(MessageType::kClusterMap, map_); }

  const ClusterMap& map_;
  Network& network_;
  std::set<NodeId> subscribers_;
};

}  // namespace canopy
