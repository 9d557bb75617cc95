#include "server/peer_connector.h"

#include "server/neighbor_set.h"

namespace canopy {
namespace {

constexpr size_t kPeersPerHeartbeat = 4;
constexpr size_t kLargeClusterPeersPerHeartbeat = 2;
constexpr size_t kScannedOffsetsPerHeartbeat = 256;

}  // namespace

// A link serves both directions, so half of the ring is enough for a full mesh.
bool PeerConnector::is_neighbor(size_t offset) const {
  if (has_full_mesh(map_)) return 2 * offset <= map_.servers.size();
  return offset <= kMaxAdjacentOffset || offset % kMaxAdjacentOffset == 1;
}

bool PeerConnector::connect_to_peer(ServerId peer) {
  bool was_missing = false;
  for (const TrafficClass traffic_class : {TrafficClass::kShard, TrafficClass::kForward}) {
    if (!map_.servers[peer].is_up || network_.is_connected(make_server_node(peer), traffic_class))
      continue;
    network_.open_connection(make_server_node(peer), traffic_class);
    was_missing = true;
  }
  return was_missing;
}

// Finds the broken links that are idle. A handshake takes longer than a ping may.
void PeerConnector::ping_next_peer() {
  const size_t offset_count = map_.servers.size() / 2;
  for (size_t step = 0; step < std::min(offset_count, kScannedOffsetsPerHeartbeat); ++step) {
    const ServerId peer = get_peer(1 + ping_cursor_++ % offset_count);
    if (map_.servers[peer].is_up &&
        network_.is_connected(make_server_node(peer), TrafficClass::kShard))
      return link_monitor_.check_link(peer);
  }
}

void PeerConnector::connect_to_next_peers() {
  const size_t offset_count = map_.servers.size() - 1;
  if (offset_count == 0) return;
  size_t budget = has_full_mesh(map_) ? kPeersPerHeartbeat : kLargeClusterPeersPerHeartbeat;
  for (size_t step = 0; step < std::min(offset_count, kScannedOffsetsPerHeartbeat) && budget > 0;
       ++step) {
    const size_t offset = 1 + neighbor_cursor_++ % offset_count;
    if (is_neighbor(offset) && connect_to_peer(get_peer(offset))) --budget;
  }
  if (++heartbeat_count_ % get_ping_scale(map_) == 0) ping_next_peer();
}

}  // namespace canopy
