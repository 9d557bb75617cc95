// An administrator's requests to a controller.
#pragma once

#include <variant>
#include <vector>

#include "model/cluster_map.h"

namespace canopy {

struct SetServerMode {
  ServerId server = 0;
  ServerMode mode = ServerMode::kActive;
};
CANOPY_EXTENSIBLE_FIELDS(SetServerMode, server, mode)

// Rebuilds the cluster map from the servers' disks after etcd has lost it.
struct RebuildMap {
  uint32_t server_count = 0;
  std::vector<ServerId> absent_servers;  // Permanently stopped. They become drained.
};
CANOPY_EXTENSIBLE_FIELDS(RebuildMap, server_count, absent_servers)

struct RevokeKey {
  uint64_t key_id = 0;
};
CANOPY_EXTENSIBLE_FIELDS(RevokeKey, key_id)

// Continues each shard that cannot recover from its most recent log, and freezes all shards.
struct SalvageShards {
  std::vector<ServerId> absent_servers;  // Permanently stopped.
  bool accepts_loss = false;             // Otherwise the reply only describes the change.
};
CANOPY_EXTENSIBLE_FIELDS(SalvageShards, absent_servers, accepts_loss)

// Sets ShardEntry::is_frozen of all shards.
struct SetFrozen {
  bool is_frozen = false;
};
CANOPY_EXTENSIBLE_FIELDS(SetFrozen, is_frozen)

using ControllerRequest = NumberedVariant<Alternative<0, SetServerMode>, Alternative<1, RebuildMap>,
                                          Alternative<2, RevokeKey>, Alternative<3, SalvageShards>,
                                          Alternative<4, SetFrozen>>;

}  // namespace canopy
