// Explains why shards do not serve. Performs no I/O.
#pragma once

#include "client/admin/cluster_health.h"

namespace canopy {

// Whether the primary of `shard` serves. `statuses` is indexed by server.
bool is_shard_serving(const ClusterMap& map, ShardId shard,
                      const std::vector<std::optional<ServerStatus>>& statuses);

// One finding per shard that does not serve, but one for all that wait at the cold-start barrier.
std::vector<HealthFinding> describe_shard_outages(
    const ClusterMap& map, const std::vector<std::optional<ServerStatus>>& statuses);

}  // namespace canopy
