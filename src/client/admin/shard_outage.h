// Explains why a shard does not serve. Performs no I/O.
#pragma once

#include "client/admin/cluster_health.h"

namespace canopy {

// The primary of `shard` does not serve. `statuses` is indexed by server.
HealthFinding describe_shard_outage(const ClusterMap& map, ShardId shard,
                                    const std::vector<std::optional<ServerStatus>>& statuses);

}  // namespace canopy
