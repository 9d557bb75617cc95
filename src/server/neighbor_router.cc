#include "server/neighbor_router.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A handshake costs as much as about this many relayed messages.
constexpr uint32_t kMessagesPerConnection = 64;
constexpr Nanoseconds kRouteLifetimeNs = kSecond;  // By then a lost message has been repeated.
// Nothing monitors the link behind a neighbor, so a retransmission must be able to avoid it. The
// routes alternate between the two sides of the peer.
constexpr Nanoseconds kRotationNs = 250 * kMillisecond;
constexpr Nanoseconds kCheckIntervalNs = 100 * kMillisecond;

}  // namespace

// A server that has lost its first shard is paused, slow or has just failed.
bool NeighborRouter::is_usable(ServerId neighbor, TrafficClass traffic_class) const {
  const bool has_lost_shard = neighbor < map_.shards.size() &&
                              map_.shards[neighbor].preferred_members.front() == neighbor &&
                              map_.shards[neighbor].primary != neighbor;
  return neighbor != server_ && map_.servers[neighbor].is_up && !has_lost_shard &&
         network_.is_connected(make_server_node(neighbor), traffic_class);
}

std::optional<ServerId> NeighborRouter::find_common_neighbor(ServerId peer,
                                                             TrafficClass traffic_class,
                                                             uint64_t rank) const {
  const size_t server_count = map_.servers.size();
  for (size_t step = 0; step < 2 * kMaxAdjacentOffset; ++step) {
    const size_t index = (rank + step) % (2 * kMaxAdjacentOffset);
    const size_t offset =
        index < kMaxAdjacentOffset ? server_count - 1 - index : index - kMaxAdjacentOffset + 1;
    const auto neighbor = static_cast<ServerId>((peer + offset) % server_count);
    if (is_usable(neighbor, traffic_class)) return neighbor;
  }
  return std::nullopt;
}

std::optional<ServerId> NeighborRouter::route_message(ServerId peer, TrafficClass traffic_class) {
  if (has_full_mesh(map_) || peer >= map_.servers.size() ||
      network_.is_connected(make_server_node(peer), traffic_class))
    return std::nullopt;
  const Link link(peer, traffic_class);
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  Usage& usage = usages_[link];
  auto route = routes_.find(link);
  const bool has_failed =
      route != routes_.end() && !is_usable(route->second.neighbor, traffic_class);
  if (has_failed) rerouted_peers_.push_back(peer);
  if (route == routes_.end() || has_failed || now_ns - route->second.first_use_ns >= kRotationNs) {
    routes_.erase(link);
    const std::optional<ServerId> next =
        find_common_neighbor(peer, traffic_class, usage.route_count++ * kMaxAdjacentOffset);
    if (!next) return std::nullopt;
    route = routes_.emplace(link, Route{*next, now_ns}).first;
  }
  mark_trace_point("server.route_through_neighbor");
  route->second.last_use_ns = now_ns;
  if (++usage.message_count >= kMessagesPerConnection && map_.servers[peer].is_up &&
      connection_tokens_.take_token(now_ns)) {
    usage.message_count = 0;
    network_.open_connection(make_server_node(peer), traffic_class);
  }
  return route->second.neighbor;
}

void NeighborRouter::take_rerouted_peers(std::vector<ServerId>& peers) {
  if (routes_.empty() && rerouted_peers_.empty()) return;
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (std::exchange(checked_version_, map_.version) != map_.version || now_ns >= next_check_ns_) {
    next_check_ns_ = now_ns + kCheckIntervalNs;
    absl::erase_if(routes_, [&](const auto& entry) {
      if (now_ns - entry.second.last_use_ns >= kRouteLifetimeNs) return true;
      if (is_usable(entry.second.neighbor, entry.first.second)) return false;
      rerouted_peers_.push_back(entry.first.first);
      return true;
    });
  }
  peers.insert(peers.end(), rerouted_peers_.begin(), rerouted_peers_.end());
  rerouted_peers_.clear();
}

}  // namespace canopy
