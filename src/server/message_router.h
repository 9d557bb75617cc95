// Delivers a shard's released output.
#pragma once

#include <string>
#include <string_view>

#include "model/client_messages.h"
#include "model/cluster_map.h"
#include "replication/server_links.h"

namespace canopy {

// Sends at once; see OutputQueue for the wait that precedes this.
class MessageRouter {
 public:
  MessageRouter(ServerId server, const ClusterMap& map, Network& network, ServerLinks& links)
      : server_(server), map_(map), network_(network), links_(links) {}

  // `message` is a whole kShardMessages message.
  void send_to_shard(ShardId shard, std::string_view message,
                     TrafficClass traffic_class = TrafficClass::kShard);
  void send_to_client(const ClientRoute& route, std::string_view message);

  bool has_local_messages() const { return !local_messages_.empty(); }
  // The messages for shards whose primary is this server, each encoded as a string.
  std::string take_local_messages() { return std::exchange(local_messages_, {}); }

 private:
  ServerId server_;
  const ClusterMap& map_;
  Network& network_;
  ServerLinks& links_;
  std::string local_messages_;
  std::string relay_buffer_;
};

}  // namespace canopy
