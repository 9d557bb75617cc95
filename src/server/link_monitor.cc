#include "server/link_monitor.h"

#include <fmt/core.h>

#include <algorithm>

#include "runtime/trace_point.h"
#include "storage/byte_strings.h"

namespace canopy {
namespace {

constexpr Nanoseconds kPingIntervalNs = 500 * kMillisecond;
// Per link, because a check is a system call.
constexpr Nanoseconds kStallCheckIntervalNs = 250 * kMillisecond;
constexpr Nanoseconds kStallCheckUnitNs = 10 * kMillisecond;  // Checks share a turn.
// Further unanswered ones suggest that the peer is down, and are sent once per ping interval.
constexpr uint32_t kFastRelayedPingCount = 4;
// Over all peers. Congestion makes every ping late, and unlimited retries would sustain it.
constexpr int64_t kRetriesPerTimeout = 2;

}  // namespace

Nanoseconds LinkMonitor::get_ping_interval_ns() const {
  return kPingIntervalNs * get_ping_scale(map_);
}

LinkMonitor::Link& LinkMonitor::get_link(ServerId peer) {
  if (peer >= links_.size()) links_.resize(peer + 1);
  return links_[peer];
}

void LinkMonitor::send_message(ServerId peer, TrafficClass traffic_class,
                               std::string_view message) {
  if (!get_link(peer).relay) {
    if (const std::optional<ServerId> neighbor =
            neighbor_router_.route_message(peer, traffic_class))
      return send_through(neighbor, peer, traffic_class, message);
  }
  schedule_stall_check(peer);
  get_link(peer).last_class = traffic_class;
  send_through(get_link(peer).relay, peer, traffic_class, message);
}

void LinkMonitor::schedule_stall_check(ServerId peer) {
  Link& link = get_link(peer);
  if (timeout_ns_ == kNoDeadline || std::exchange(link.has_stall_check, true)) return;
  const Nanoseconds deadline_ns =
      std::max(process_.clock.get_monotonic_ns() + get_timeout_ns(), link.next_stall_check_ns);
  stall_checks_.emplace(round_up(deadline_ns, kStallCheckUnitNs), peer);
}

Nanoseconds LinkMonitor::run_stall_checks() {
  if (stall_checks_.empty()) return kNoDeadline;
  const Nanoseconds now_ns = process_.clock.get_monotonic_ns();
  for (; !stall_checks_.empty(); stall_checks_.erase(stall_checks_.begin())) {
    const auto [deadline_ns, peer] = *stall_checks_.begin();
    if (now_ns < deadline_ns) return deadline_ns;
    links_[peer].has_stall_check = false;
    links_[peer].next_stall_check_ns = now_ns + kStallCheckIntervalNs * get_ping_scale(map_);
    if (peer >= map_.servers.size() || !map_.servers[peer].is_up || pending_pings_.contains(peer))
      continue;
    const NodeId node = make_server_node(peer);
    // NeighborRouter replaces a missing connection, and a ping would open another one.
    if (!has_full_mesh(map_) && !process_.network.is_connected(node, TrafficClass::kShard))
      continue;
    if (!process_.network.is_connected(node, links_[peer].last_class) ||
        process_.network.is_stalled(node, get_timeout_ns())) {
      mark_trace_point("server.ping_stalled_link");
      send_direct_ping(peer);
    }
  }
  return kNoDeadline;
}

void LinkMonitor::send_through(std::optional<ServerId> relay, ServerId peer,
                               TrafficClass traffic_class, std::string_view message) {
  if (!relay) return process_.links.send_message(peer, traffic_class, message);
  const RelayedMessage relayed{.origin = make_server_node(process_.server),
                               .destination = peer,
                               .traffic_class = traffic_class,
                               .message = message};
  process_.links.send_message(*relay, traffic_class, encode(MessageType::kRelayed, relayed));
}

void LinkMonitor::send_through_relay(ServerId peer, std::string_view message) {
  check_link(peer);
  if (const auto relay = get_link(peer).relay)
    send_through(relay, peer, TrafficClass::kShard, message);
}

void LinkMonitor::send_ping(std::optional<ServerId> relay, ServerId peer, bool is_answer) {
  send_through(relay, peer, TrafficClass::kShard,
               encode(MessageType::kLinkPing, LinkPing{is_answer, map_.version}));
}

void LinkMonitor::check_link(ServerId peer) {
  if (timeout_ns_ == kNoDeadline || peer >= map_.servers.size() ||
      process_.clock.get_monotonic_ns() < get_link(peer).next_ping_ns) {
    return;
  }
  send_direct_ping(peer);
}

void LinkMonitor::send_direct_ping(ServerId peer) {
  const Nanoseconds now_ns = process_.clock.get_monotonic_ns();
  get_link(peer).next_ping_ns = now_ns + get_ping_interval_ns();
  pending_pings_.try_emplace(peer, PendingPing{now_ns, now_ns + get_timeout_ns()});
  send_ping(std::nullopt, peer, /*is_answer=*/false);
}

void LinkMonitor::record_input(ServerId peer) {
  const auto entry = pending_pings_.find(peer);
  if (entry == pending_pings_.end() || get_link(peer).relay) return;
  // The limit covers a link that is broken in one direction.
  PendingPing& pending = entry->second;
  pending.deadline_ns =
      std::max(pending.deadline_ns, std::min(process_.clock.get_monotonic_ns() + get_timeout_ns(),
                                             pending.sent_ns + get_ping_interval_ns()));
}

void LinkMonitor::handle_ping(ServerId peer, std::optional<ServerId> relay, const LinkPing& ping) {
  if (peer >= map_.servers.size()) return;
  if (!ping.is_answer) {
    send_ping(relay, peer, /*is_answer=*/true);
    // The peer suspects the link, which this server is about to need for its replies.
    if (relay) check_link(peer);
  } else if (!relay) {
    pending_pings_.erase(peer);
    set_relay(peer, std::nullopt);
  } else if (const auto entry = pending_pings_.find(peer); entry != pending_pings_.end()) {
    if (entry->second.relayed_count == 0) return;  // Another relay has answered sooner.
    entry->second.relayed_count = 0;
    entry->second.deadline_ns = process_.clock.get_monotonic_ns() + get_ping_interval_ns();
    set_relay(peer, relay);
  }
}

void LinkMonitor::set_relay(ServerId peer, std::optional<ServerId> relay) {
  if (std::exchange(get_link(peer).relay, relay) == relay) return;
  mark_trace_point(relay ? "server.use_relay" : "server.use_direct_link");
  process_.log_event(
      relay ? fmt::format("server {} does not answer directly; using server {} as a relay", peer,
                          *relay)
            : fmt::format("no longer using a relay to server {}", peer));
  // After a false suspicion nothing was lost, and repeating it would add to the congestion.
  if (relay) rerouted_peers_.push_back(peer);
}

// Prefers a connected server, because a handshake takes longer than a ping may.
std::optional<ServerId> LinkMonitor::choose_next_relay(ServerId peer) {
  if (!has_full_mesh(map_)) {
    // Half of the adjacent servers are skipped each time, so the two sides alternate.
    relay_cursor_ += kMaxAdjacentOffset;
    return neighbor_router_.find_common_neighbor(peer, TrafficClass::kShard, relay_cursor_);
  }
  std::optional<ServerId> unconnected_relay;
  for (size_t count = map_.servers.size(); count > 0; --count) {
    const auto relay = static_cast<ServerId>(++relay_cursor_ % map_.servers.size());
    if (relay == peer || relay == process_.server || !map_.servers[relay].is_up ||
        get_link(relay).relay)
      continue;
    if (process_.network.is_connected(make_server_node(relay), TrafficClass::kShard)) return relay;
    if (!unconnected_relay) unconnected_relay = relay;
  }
  if (unconnected_relay) relay_cursor_ = *unconnected_relay;
  return unconnected_relay;
}

void LinkMonitor::send_relayed_ping(ServerId peer, PendingPing& pending) {
  std::optional<ServerId> relay = get_link(peer).relay;
  if (!relay || pending.relayed_count > 0) relay = choose_next_relay(peer);
  const bool is_fast = ++pending.relayed_count <= kFastRelayedPingCount;
  pending.deadline_ns =
      process_.clock.get_monotonic_ns() + (is_fast ? get_timeout_ns() : get_ping_interval_ns());
  if (!is_fast) set_relay(peer, std::nullopt);
  if (relay) send_ping(relay, peer, /*is_answer=*/false);
}

Nanoseconds LinkMonitor::finish_turn() {
  const Nanoseconds check_deadline_ns = run_stall_checks();
  return std::min(check_deadline_ns, repeat_late_ping());
}

Nanoseconds LinkMonitor::repeat_late_ping() {
  if (pending_pings_.empty()) return kNoDeadline;
  const Nanoseconds now_ns = process_.clock.get_monotonic_ns();
  if (now_ns < next_retry_ns_) return next_retry_ns_;
  absl::erase_if(pending_pings_, [&](const auto& entry) {
    if (map_.servers[entry.first].is_up) return false;
    set_relay(entry.first, std::nullopt);
    return true;
  });
  if (pending_pings_.empty()) return kNoDeadline;
  const auto find_earliest_ping = [this] {
    return std::ranges::min_element(pending_pings_, {},
                                    [](const auto& entry) { return entry.second.deadline_ns; });
  };
  if (auto& [peer, pending] = *find_earliest_ping(); now_ns >= pending.deadline_ns) {
    next_retry_ns_ = now_ns + get_timeout_ns() / kRetriesPerTimeout;
    send_direct_ping(peer);  // A reset may have lost the last one. Adds no entry.
    send_relayed_ping(peer, pending);
  }
  return std::max(next_retry_ns_, find_earliest_ping()->second.deadline_ns);
}

std::vector<BrokenLink> LinkMonitor::list_broken_links() const {
  std::vector<BrokenLink> links;
  for (const auto& [peer, pending] : pending_pings_) {
    const std::optional<ServerId> relay = links_[peer].relay;
    if (relay && process_.clock.get_monotonic_ns() - pending.sent_ns >= kMinReportedRelayNs) {
      links.push_back({peer, *relay});
    }
  }
  return links;
}

}  // namespace canopy
