#include "server/neighbor_router.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A handshake costs as much as about this many relayed messages.
constexpr uint32_t kMessagesPerConnection = 64;
constexpr Nanoseconds kRouteLifetimeNs = kSecond;  // By then a lost message has been repeated.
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
  const auto route = routes_.find(link);
  std::optional<ServerId> neighbor;
  if (route != routes_.end() && is_usable(route->second.neighbor, traffic_class)) {
    neighbor = route->second.neighbor;
  } else {
    if (route != routes_.end()) {
      rerouted_peers_.push_back(peer);
      routes_.erase(route);
    }
    neighbor = find_common_neighbor(peer, traffic_class, /*rank=*/0);
    if (!neighbor) return std::nullopt;
  }
  mark_trace_point("server.route_through_neighbor");
  routes_[link] = {*neighbor, now_ns};
  uint32_t& message_count = message_counts_[link];
  if (++message_count >= kMessagesPerConnection && map_.servers[peer].is_up &&
      connection_tokens_.take_token(now_ns)) {
    message_count = 0;
    network_.open_connection(make_server_node(peer), traffic_class);
  }
  return neighbor;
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
