#include "server/peer_connector.h"

#include <bit>

#include "channel/urgent_hints.h"

namespace canopy {
namespace {

// Up to this size, all servers are neighbors.
constexpr size_t kMaxMeshServerCount = 128;
// The entry shards of an owner are this near.
constexpr size_t kMaxAdjacentOffset = 32;
constexpr size_t kPeersPerHeartbeat = 4;
constexpr size_t kScannedOffsetsPerHeartbeat = 64;
constexpr uint64_t kHeartbeatsPerDistantPeer = 10;

}  // namespace

bool PeerConnector::is_neighbor(size_t offset) const {
  const size_t server_count = map_.servers.size();
  // A link serves both directions, so half of the ring is enough.
  if (server_count <= kMaxMeshServerCount) return 2 * offset <= server_count;
  const bool is_hint_child =
      (offset - 1) % UrgentHintBroadcaster::compute_subtree_size(server_count) == 0;
  // The load reports have connected the possible importers, which also get forwarded requests.
  return offset <= kMaxAdjacentOffset || is_hint_child || std::has_single_bit(offset) ||
         network_.is_connected(make_server_node(get_peer(offset)), TrafficClass::kShard);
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
  size_t peer_count = 0;
  for (size_t step = 0; step < std::min(offset_count, kScannedOffsetsPerHeartbeat) &&
                        peer_count < kPeersPerHeartbeat;
       ++step) {
    const size_t offset = 1 + neighbor_cursor_++ % offset_count;
    if (is_neighbor(offset) && connect_to_peer(get_peer(offset))) ++peer_count;
  }
  if (++heartbeat_count_ % kHeartbeatsPerDistantPeer == 0) {
    const size_t half_count = map_.servers.size() / 2;
    connect_to_peer(
        get_peer(half_count - heartbeat_count_ / kHeartbeatsPerDistantPeer % half_count));
  }
  ping_next_peer();
}

}  // namespace canopy
