// Derives the cluster's health from the cluster map and the servers' reports. Performs no I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model/cluster_map.h"
#include "model/server_status.h"

namespace canopy {

enum class Health : uint8_t {
  kHealthy,
  kDegraded,     // Every shard serves, with reduced redundancy or without failovers.
  kUnavailable,  // A shard does not serve.
};

struct HealthFinding {
  Health severity = Health::kDegraded;
  std::string cause;
  std::string next_step;
};

// Whether any primary reports one.
bool has_unfinished_restore(const std::vector<std::optional<ServerStatus>>& statuses);

// Returns an empty string unless the shard has fewer members than `server_count` servers allow.
std::string describe_missing_members(const ShardEntry& entry, size_t server_count);

// `statuses` is indexed by server, and `controllers` by controller. `map` is empty if no process
// has one. The result is sorted by descending severity.
std::vector<HealthFinding> assess_health(
    const ClusterMap& map, const std::vector<std::optional<ServerStatus>>& statuses,
    const std::vector<std::optional<ServerStatus>>& controllers = {});
// For a reader. Of many findings that differ only in their numbers, keeps the first few and adds
// one that counts the rest.
std::vector<HealthFinding> condense_findings(const std::vector<HealthFinding>& findings);
// The name of the highest severity in the result of `assess_health`.
const char* get_health_name(const std::vector<HealthFinding>& findings);

// Whether `replica`, which is on `server`, lacks commits by its own account or by its primary's.
bool is_catching_up(const ShardEntry& entry,
                    const std::vector<std::optional<ServerStatus>>& statuses, ServerId server,
                    const ReplicaStatus& replica);

// For a shard that needs a drained server, and has no member change.
inline constexpr const char* kNoReplacementCause =
    "no other server is taking its replica, which needs one that runs and stays below 90% of its "
    "memory and disk limits";

}  // namespace canopy
