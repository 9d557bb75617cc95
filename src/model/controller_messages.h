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

using ControllerRequest = NumberedVariant<Alternative<0, SetServerMode>, Alternative<1, RebuildMap>,
                                          Alternative<2, RevokeKey>>;

}  // namespace canopy
