#include "client/admin/shard_outage.h"

#include <fmt/format.h>

#include "client/admin/replica_checker.h"
#include "replication/membership.h"

namespace canopy {
namespace {

using Statuses = std::vector<std::optional<ServerStatus>>;

std::string choose_next_step(ShardId shard, const ShardEntry& entry, const Statuses& statuses) {
  std::vector<ServerId> silent_members;
  bool is_any_catching_up = false;
  for (const ServerId server : entry.members.empty() ? entry.preferred_members : entry.members) {
    if (server >= statuses.size() || !statuses[server]) silent_members.push_back(server);
    const ReplicaStatus* replica = find_replica_status(statuses, server, shard);
    is_any_catching_up |= replica != nullptr && replica->state == ReplicaState::kCatchingUp;
  }
  // A failover needs two members that have caught up.
  if (silent_members.size() >= (is_any_catching_up ? 1 : 2)) {
    return fmt::format("restart servers {}", fmt::join(silent_members, ", "));
  }
  const ReplicaStatus* primary = find_replica_status(statuses, entry.primary, shard);
  return primary != nullptr && !primary->problem.empty()
             ? "follow that instruction, and delete no data directory (see docs/guarantees.md)"
             : "a failover takes under a second; if this persists, check the controllers and etcd";
}

}  // namespace

HealthFinding describe_shard_outage(const ClusterMap& map, ShardId shard,
                                    const Statuses& statuses) {
  const ShardEntry& entry = map.shards[shard];
  const ReplicaStatus* primary = find_replica_status(statuses, entry.primary, shard);
  // A process of release 0.2 drops `old_disk_servers`, so the advice covers both suspensions.
  if (is_provisionally_suspended(entry)) {
    return {Health::kUnavailable,
            fmt::format("shard {} does not serve: it waits for another shard on its servers, whose "
                        "data directories may be old copies",
                        shard),
            "start all servers, or wait for 10 s; if a shard then refuses its data directories, "
            "follow its instruction"};
  }
  if (is_suspended(entry)) {
    return {
        Health::kUnavailable,
        fmt::format("shard {} does not serve: it shares servers with a shard that has refused "
                    "their data directories as old copies",
                    shard),
        fmt::format("stop all servers of that shard and then start them with their current data "
                    "directories, or see `canopy shard salvage`; if no shard refuses any more, "
                    "restart servers {}",
                    fmt::join(entry.members, ", "))};
  }
  const std::string cause = primary != nullptr && !primary->problem.empty()
                                ? primary->problem
                                : fmt::format("its primary, server {}, is {}", entry.primary,
                                              primary == nullptr ? "not reachable" : "recovering");
  return {Health::kUnavailable, fmt::format("shard {} does not serve: {}", shard, cause),
          choose_next_step(shard, entry, statuses)};
}

}  // namespace canopy
