// Delivers a server's messages to shards and clients, around a broken link if necessary.
#pragma once

#include <string>
#include <string_view>

#include "server/client_links.h"
#include "server/link_monitor.h"

namespace canopy {

// Sends at once; see OutputQueue for the wait that precedes this.
class MessageRouter {
 public:
  // See LinkMonitor for `link_timeout_ns`.
  MessageRouter(Nanoseconds link_timeout_ns, const ClusterMap& map, ProcessContext& process)
      : map_(map),
        process_(process),
        server_links_(link_timeout_ns, map, process),
        client_links_(process.clock, process.network) {}

  LinkMonitor& get_link_monitor() { return server_links_; }
  ClientLinks& get_client_links() { return client_links_; }

  // `message` is a whole kShardMessages message.
  void send_to_shard(ShardId shard, std::string_view message,
                     TrafficClass traffic_class = TrafficClass::kShard);
  // With `prefers_relay`, uses `route.entry_server` even if the client is connected.
  void send_to_client(const ClientRoute& route, std::string_view message,
                      bool prefers_relay = false);
  // For a client whose request was addressed to this server.
  void send_to_client(NodeId client, std::string_view message) {
    send_to_client({client, process_.server}, message);
  }
  // Passes on a message for another server. Throws DecodeError.
  void relay_message(const RelayedMessage& relayed);

  // `route.client` waits for a reply, and is connected to `route.entry_server`.
  void set_notice_route(const ClientRoute& route);

  bool has_local_messages() const { return !local_messages_.empty(); }
  // The messages for shards whose primary is this server, each encoded as a string.
  std::string take_local_messages() { return std::exchange(local_messages_, {}); }

  // Returns the monotonic time by which it must be called again.
  Nanoseconds check_links();
  // Sets the fields about links.
  void fill_status(ServerStatus& status) const;

 private:
  void report_lost_replies(const ClientRoute& route);

  const ClusterMap& map_;
  ProcessContext& process_;
  LinkMonitor server_links_;
  ClientLinks client_links_;
  std::string local_messages_;
  std::string relay_buffer_;
  size_t next_notice_index_ = 0;
};

}  // namespace canopy
