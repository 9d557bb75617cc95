#include "client/admin/shard_outage.h"

#include <fmt/format.h>

#include <set>

#include "client/admin/replica_checker.h"
#include "model/controller_problem.h"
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
    return fmt::format("restart servers {}; if one is lost for good, run `canopy server drain ID`",
                       fmt::join(silent_members, ", "));
  }
  const ReplicaStatus* primary = find_replica_status(statuses, entry.primary, shard);
  return primary != nullptr && !primary->problem.empty()
             ? "follow that instruction, and delete no data directory (see docs/guarantees.md)"
             : "a failover takes under a second; if this persists, check the controllers and etcd";
}

std::string choose_barrier_step(const ClusterMap& map, const Statuses& statuses) {
  std::vector<ServerId> refused;
  for (ServerId server = 0; server < map.servers.size(); ++server) {
    if (map.servers[server].has_old_disk && !map.servers[server].is_absent)
      refused.push_back(server);
  }
  if (!refused.empty()) {
    return fmt::format(
        "servers {} were found on old copies of their data directories: stop them and any other "
        "server that got a copy, put back the current "
        "directories and start them all; or see `canopy shard salvage`",
        fmt::join(refused, ", "));
  }
  std::set<ServerId> awaited;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    if (is_shard_serving(map, shard, statuses)) continue;
    for (const ServerId member : map.shards[shard].members) {
      if ((member >= statuses.size() || !statuses[member]) && !map.servers[member].is_absent)
        awaited.insert(member);
    }
  }
  if (awaited.empty())
    return "this takes under a second once all servers have loaded their data; if it persists, "
           "check the controllers and etcd";
  return fmt::format("start server {}; if one is lost for good, run `canopy server drain ID`",
                     fmt::join(awaited, ", "));
}

HealthFinding describe_outage(ShardId shard, const ShardEntry& entry, const Statuses& statuses) {
  const ReplicaStatus* primary = find_replica_status(statuses, entry.primary, shard);
  const std::string cause = primary != nullptr && !primary->problem.empty()
                                ? primary->problem
                                : fmt::format("its primary, server {}, is {}", entry.primary,
                                              primary == nullptr ? "not reachable" : "recovering");
  return {Health::kUnavailable, fmt::format("shard {} does not serve: {}", shard, cause),
          choose_next_step(shard, entry, statuses)};
}

}  // namespace

bool is_shard_serving(const ClusterMap& map, ShardId shard, const Statuses& statuses) {
  const ReplicaStatus* primary = find_replica_status(statuses, map.shards[shard].primary, shard);
  return primary != nullptr && primary->state == ReplicaState::kServing;
}

std::vector<HealthFinding> describe_shard_outages(const ClusterMap& map, const Statuses& statuses) {
  std::vector<HealthFinding> findings;
  std::vector<ShardId> waiting_shards;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    if (is_shard_serving(map, shard, statuses)) continue;
    const ShardEntry& entry = map.shards[shard];
    const ReplicaStatus* primary = find_replica_status(statuses, entry.primary, shard);
    if (waits_at_barrier(entry) && primary != nullptr &&
        (primary->problem.empty() || primary->problem == kBarrierProblem)) {
      waiting_shards.push_back(shard);
    } else {
      findings.push_back(describe_outage(shard, entry, statuses));
    }
  }
  if (!waiting_shards.empty()) {
    findings.push_back({Health::kUnavailable,
                        fmt::format("shard {} does not serve: {}", fmt::join(waiting_shards, ", "),
                                    kBarrierProblem),
                        choose_barrier_step(map, statuses)});
  }
  return findings;
}

}  // namespace canopy
