#include "server/message_router.h"

#include "runtime/trace_point.h"

namespace canopy {

void MessageRouter::send_to_shard(ShardId shard, std::string_view message,
                                  TrafficClass traffic_class) {
  if (shard >= map_.shards.size()) return;
  const ServerId primary = map_.shards[shard].primary;
  if (primary == server_) {
    append_encoded(local_messages_, message);
  } else {
    links_.send_message(primary, traffic_class, message);
  }
}

void MessageRouter::send_to_client(const ClientRoute& route, std::string_view message) {
  if (route.entry_server == server_ || network_.is_connected(route.client, TrafficClass::kClient)) {
    network_.send(route.client, TrafficClass::kClient, message);
    return;
  }
  mark_trace_point("server.relay_reply");
  relay_buffer_.clear();
  append_encoded(relay_buffer_, MessageType::kRelayedReply, route.client);
  relay_buffer_.append(message);
  links_.send_message(route.entry_server, TrafficClass::kShard, relay_buffer_);
}

}  // namespace canopy
