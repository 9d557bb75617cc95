#include "client/relaying_network.h"

#include "model/link_messages.h"

namespace canopy {
namespace {

constexpr Nanoseconds kMinCheckIntervalNs = 20 * kMillisecond;
constexpr Nanoseconds kPingIntervalNs = 500 * kMillisecond;
// One failure is a reset, and a second one may be a restart.
constexpr uint32_t kMaxFailureCount = 3;

}  // namespace

RelayingNetwork::Link& RelayingNetwork::get_link(ServerId server) {
  if (server >= links_.size()) links_.resize(server + 1);
  return links_[server];
}

bool RelayingNetwork::is_connected(NodeId node, TrafficClass traffic_class) const {
  const bool is_relayed = node.kind == NodeKind::kServer && has_relay(node.index);
  return network_.is_connected(is_relayed ? make_server_node(*links_[node.index].relay) : node,
                               traffic_class);
}

void RelayingNetwork::send(NodeId destination, TrafficClass traffic_class,
                           std::string_view message) {
  if (destination.kind != NodeKind::kServer) {
    return network_.send(destination, traffic_class, message);
  }
  const auto server = static_cast<ServerId>(destination.index);
  const std::optional<ServerId> relay = choose_relay(server);
  if (!relay) return send_directly(server, message);
  const std::string relayed =
      encode(MessageType::kRelayed, RelayedMessage{.destination = server, .message = message});
  if (relayed.size() > kMaxClientMessageSize) return send_directly(server, message);
  send_directly(*relay, relayed);
  send_due_ping(server);
}

// Its answer ends the use of the relay.
void RelayingNetwork::send_due_ping(ServerId server) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (now_ns < links_[server].next_ping_ns) return;
  links_[server].next_ping_ns = now_ns + kPingIntervalNs;
  send_directly(server, encode(MessageType::kLinkPing, LinkPing{}));
}

void RelayingNetwork::send_directly(ServerId server, std::string_view message) {
  network_.send(make_server_node(server), TrafficClass::kClient, message);
  Link& link = get_link(server);
  if (link.send_ns || link.is_broken) return;
  link.send_ns = clock_.get_monotonic_ns();
  next_check_ns_ = std::min(next_check_ns_, *link.send_ns + kAcknowledgementTimeoutNs);
}

bool RelayingNetwork::is_usable_relay(ServerId server) {
  return map_.servers[server].is_up && !get_link(server).is_broken;
}

std::optional<ServerId> RelayingNetwork::choose_relay(ServerId server) {
  if (!get_link(server).is_broken || server >= map_.servers.size() || !map_.servers[server].is_up) {
    return links_[server].relay = std::nullopt;
  }
  std::optional<ServerId> relay = links_[server].relay;
  if (!relay || !is_usable_relay(*relay)) relay = find_relay_candidate(server);
  return links_[server].relay = relay;
}

std::optional<ServerId> RelayingNetwork::find_relay_candidate(ServerId server) {
  std::optional<ServerId> relay;
  for (size_t step = 1; step < map_.servers.size(); ++step) {
    const auto other = static_cast<ServerId>((server + step) % map_.servers.size());
    if (other == server || !is_usable_relay(other)) continue;
    const bool has_connection =
        network_.is_connected(make_server_node(other), TrafficClass::kClient);
    if (has_connection || !relay) relay = other;
    if (has_connection) break;
  }
  return relay;
}

// Only the server can see that its large replies are lost, and it must tell that through another.
void RelayingNetwork::send_notice_route(ServerId server) {
  const std::optional<ServerId> relay = find_relay_candidate(server);
  if (!relay) return;
  if (!network_.is_connected(make_server_node(*relay), TrafficClass::kClient)) {
    network_.open_connection(make_server_node(*relay), TrafficClass::kClient);
  }
  network_.send(make_server_node(server), TrafficClass::kClient,
                encode(MessageType::kNoticeRoute, *relay));
}

void RelayingNetwork::record_input(ServerId server) { get_link(server) = {}; }

void RelayingNetwork::handle_disconnect(ServerId server) {
  Link& link = get_link(server);
  link.send_ns.reset();
  handle_relay_failure(server);
  if (++link.failure_count >= kMaxFailureCount) mark_broken(server);
}

void RelayingNetwork::handle_relay_failure(ServerId relay) {
  for (ServerId server = 0; server < links_.size(); ++server) {
    if (links_[server].relay != relay) continue;
    rerouted_servers_.push_back(server);
    next_check_ns_ = 0;
  }
}

void RelayingNetwork::mark_broken(ServerId server) {
  if (std::exchange(get_link(server).is_broken, true)) return;
  send_due_ping(server);
  handle_relay_failure(server);
  rerouted_servers_.push_back(server);
  next_check_ns_ = 0;
}

std::vector<ServerId> RelayingNetwork::run_timers(Nanoseconds now_ns,
                                                  absl::FunctionRef<bool(ServerId)> is_awaited) {
  if (now_ns < next_check_ns_) return {};
  Nanoseconds next_check_ns = kNoDeadline;
  for (ServerId server = 0; server < links_.size(); ++server) {
    std::optional<Nanoseconds>& send_ns = links_[server].send_ns;
    if (!send_ns) continue;
    const NodeId node = make_server_node(server);
    const Nanoseconds check_ns =
        *send_ns + kAcknowledgementTimeoutNs + 2 * network_.get_min_round_trip_ns(node);
    if (check_ns > now_ns) {
      next_check_ns = std::min(next_check_ns, std::max(check_ns, now_ns + kMinCheckIntervalNs));
      continue;
    }
    send_ns.reset();
    const bool was_stalled = links_[server].was_stalled;
    const bool is_stalled = network_.is_stalled(node, get_stall_duration_ns(was_stalled));
    links_[server].was_stalled = is_stalled;
    if (is_stalled && was_stalled) {
      mark_broken(server);
    } else if (is_stalled || !network_.is_connected(node, TrafficClass::kClient)) {
      send_ns = now_ns;
      next_check_ns = std::min(next_check_ns, now_ns + kAcknowledgementTimeoutNs);
    } else if (is_awaited(server) && !std::exchange(links_[server].has_sent_notice_route, true)) {
      send_notice_route(server);
    }
  }
  next_check_ns_ = next_check_ns;
  std::vector<ServerId> servers = std::exchange(rerouted_servers_, {});
  std::erase_if(servers, [this](ServerId server) { return !choose_relay(server); });
  return servers;
}

}  // namespace canopy
