// Differences between versions of the cluster map.
#pragma once

#include <vector>

#include "model/cluster_map.h"

namespace canopy {

struct ServerUpdate {
  ServerId server = 0;
  ServerEntry entry;
};
CANOPY_FIELDS(ServerUpdate, server, entry)

struct ShardUpdate {
  ShardId shard = 0;
  ShardEntry entry;
};
CANOPY_FIELDS(ShardUpdate, shard, entry)

// The entries of `version` that changed after `base_version`, in the order of their ids.
struct MapUpdate {
  uint64_t base_version = 0;
  uint64_t version = 0;
  uint32_t active_controller = 0;
  std::vector<ServerUpdate> servers;
  std::vector<ShardUpdate> shards;
  std::vector<uint64_t> revoked_key_ids;  // All of them.
};
CANOPY_EXTENSIBLE_FIELDS(MapUpdate, base_version, version, active_controller, servers, shards,
                         revoked_key_ids)

MapUpdate make_map_update(const ClusterMap& map, uint64_t base_version);

// Requires update.base_version <= map.version < update.version.
void apply_map_update(ClusterMap& map, const MapUpdate& update);

}  // namespace canopy
