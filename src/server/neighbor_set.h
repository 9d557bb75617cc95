// The servers to which one server keeps connections.
#pragma once

#include <algorithm>

#include "model/cluster_map.h"

namespace canopy {

// Up to this size, all servers are neighbors. In a larger cluster, a server's neighbors are the
// adjacent ones, and every 32nd in the ring of ids. So any two servers have a common neighbor.
inline constexpr size_t kMaxMeshServerCount = 128;
inline constexpr size_t kMaxAdjacentOffset = 32;

inline bool has_full_mesh(const ClusterMap& map) {
  return map.servers.size() <= kMaxMeshServerCount;
}

// Of the timeouts and intervals of pings. All neighbors of an overloaded machine's servers ping it,
// and that must not keep it overloaded.
inline int64_t get_ping_scale(const ClusterMap& map) {
  return std::clamp<int64_t>(std::ssize(map.servers) / int64_t{kMaxMeshServerCount}, 1, 8);
}

}  // namespace canopy
