#include "server/message_router.h"

#include <fmt/core.h>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxNoticeCount = 4;  // Per stalled client. Each goes through another server.

}  // namespace

void MessageRouter::send_to_shard(ShardId shard, std::string_view message,
                                  TrafficClass traffic_class) {
  if (shard >= map_.shards.size()) return;
  const ServerId primary = map_.shards[shard].primary;
  if (primary == process_.server) {
    append_encoded(local_messages_, message);
  } else {
    server_links_.send_message(primary, traffic_class, message);
  }
}

void MessageRouter::send_to_client(const ClientRoute& route, std::string_view message,
                                   bool prefers_relay) {
  const std::optional<ServerId> relay = client_links_.find_relay(route.client);
  const bool is_entry_server = route.entry_server == process_.server;
  prefers_relay = prefers_relay || client_links_.is_unreachable(route.client);
  if (!relay && (is_entry_server || (!prefers_relay && process_.network.is_connected(
                                                           route.client, TrafficClass::kClient)))) {
    process_.network.send(route.client, TrafficClass::kClient, message);
    if (is_entry_server) return client_links_.record_entry_reply(route, message.size());
    return client_links_.record_direct_reply(route);
  }
  mark_trace_point("server.relay_reply");
  relay_buffer_.clear();
  append_encoded(relay_buffer_, MessageType::kRelayedReply, route.client);
  relay_buffer_.append(message);
  server_links_.send_message(relay.value_or(route.entry_server), TrafficClass::kShard,
                             relay_buffer_);
}

void MessageRouter::relay_message(const RelayedMessage& relayed) {
  if (relayed.traffic_class != TrafficClass::kShard &&
      relayed.traffic_class != TrafficClass::kForward) {
    throw DecodeError(
        fmt::format("cannot relay traffic class {}", static_cast<int>(relayed.traffic_class)));
  }
  if (relayed.destination >= map_.servers.size()) return;  // The sender's map may be newer.
  mark_trace_point("server.relay_message");
  const std::string message = encode(MessageType::kRelayed, relayed);
  // A client cannot see the second link, so its message may take a second relay. That one finds a
  // server as the origin, which bounds the hops.
  if (relayed.origin.kind == NodeKind::kClient)
    return server_links_.send_message(relayed.destination, relayed.traffic_class, message);
  process_.links.send_message(relayed.destination, relayed.traffic_class, message);
}

void MessageRouter::set_notice_route(const ClientRoute& route) {
  if (route.entry_server == process_.server || route.entry_server >= map_.servers.size()) return;
  if (!client_links_.is_unreachable(route.client)) {
    client_links_.redirect_checks(route, process_.server);
    // A check that directly follows this message, or any other packet, finds no stall.
    return client_links_.record_direct_reply(route);
  }
  if (!client_links_.find_relay(route.client)) report_lost_replies(route);
}

// Without another entry server, it is unknown to which servers the client is connected.
void MessageRouter::report_lost_replies(const ClientRoute& route) {
  const std::string notice = encode(MessageType::kRepliesLost, process_.server);
  if (route.entry_server != process_.server) return send_to_client(route, notice);
  size_t sent_count = 0;
  for (size_t step = 0; step < map_.servers.size() && sent_count < kMaxNoticeCount; ++step) {
    const auto server = static_cast<ServerId>(next_notice_index_++ % map_.servers.size());
    if (server == process_.server || !map_.servers[server].is_up) continue;
    send_to_client({route.client, server}, notice);
    ++sent_count;
  }
}

Nanoseconds MessageRouter::check_links() {
  for (const ClientRoute& route : client_links_.take_stalled_routes()) {
    mark_trace_point("server.detect_lost_replies");
    report_lost_replies(route);
  }
  return std::min(server_links_.finish_turn(), client_links_.get_next_check_ns());
}

void MessageRouter::fill_status(ServerStatus& status) const {
  status.broken_links = server_links_.list_broken_links();
  status.relayed_client_count = client_links_.count_relayed_clients();
}

}  // namespace canopy
