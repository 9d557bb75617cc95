// plan_salvage and plan_freeze of request_planner.h.
#include <fmt/format.h>

#include "controller/cold_start_barrier.h"
#include "controller/request_planner.h"
#include "replication/membership.h"

namespace canopy {
namespace {

struct Survivor {
  ServerId server = 0;
  LogPosition last;
};

// Returns std::nullopt if the shard serves, or is about to.
std::optional<Survivor> choose_survivor(ShardId shard, const ClusterMap& map,
                                        const SalvageShards& request,
                                        const ServerMonitor& monitor) {
  const ShardEntry& entry = map.shards[shard];
  const ReplicaReport* primary = monitor.find_replica(entry.primary, shard);
  if (entry.members.empty() || (primary != nullptr && primary->is_serving)) return std::nullopt;
  std::optional<Survivor> survivor;
  size_t eligible_count = 0;
  size_t intact_count = 0;
  bool has_absent_member = false;
  for (const ServerId member : entry.members) {
    if (map.servers[member].is_absent && !monitor.is_up(member)) continue;
    if (contains_server(request.absent_servers, member)) {
      has_absent_member = true;
      continue;
    }
    const ReplicaReport* replica = monitor.find_replica(member, shard);
    if (replica == nullptr) {
      throw RequestRefusal(
          fmt::format("server {} of shard {} is not running; start it, with an empty data "
                      "directory if its disk is "
                      "lost, or list it as absent",
                      member, shard));
    }
    if (member != entry.primary && !replica->suspects_primary) {
      throw TemporaryRefusal(fmt::format("shard {} may still be recovering", shard));
    }
    eligible_count += replica->is_eligible;
    intact_count += replica->is_intact;
    if (!survivor || replica->last > survivor->last) survivor = {member, replica->last};
  }
  if (!survivor) {
    throw RequestRefusal(
        fmt::format("no member of shard {} is running; start server {}, with an empty data "
                    "directory if its disk is lost",
                    shard, fmt::join(entry.members, " or ")));
  }
  const size_t quorum = get_fence_quorum(entry.members.size());
  if (intact_count < quorum || survivor->last < get_known_commit(shard, entry, monitor))
    return survivor;
  if (!has_absent_member || eligible_count >= quorum) return std::nullopt;
  throw RequestRefusal(
      fmt::format("shard {} recovers without loss if you start its absent server with an empty "
                  "data directory, or drain it",
                  shard));
}

// All replicas have the same log, so the shard keeps its members.
bool salvage_conflict(Plan& plan, ShardId shard, const ServerMonitor& monitor) {
  ShardEntry& entry = plan.map.shards[shard];
  const ReplicaReport* primary = monitor.find_replica(entry.primary, shard);
  if (primary == nullptr || !primary->is_serving || !primary->has_conflict ||
      entry.salvaged_epoch != 0)
    return false;
  plan.events.push_back(fmt::format(
      "shard {} continues from its present state, which contradicts that of another shard; the "
      "writes that either lacks are lost",
      shard));
  entry.salvaged_epoch = entry.epoch++;
  entry.accepted_loss_epoch = entry.epoch;
  if (entry.change) entry.change->is_voting = false;
  return true;
}

// A freeze changes every entry, so no two freezes have the same `map_version`.
void freeze_by_request(Plan& plan, std::optional<uint64_t> map_version) {
  if (!map_version) throw RequestRefusal("a freeze needs `map_version`");
  for (const ShardEntry& entry : plan.map.shards) {
    if (entry.changed_version > *map_version) throw OutdatedRequest();
  }
  freeze_shards(plan.map, *map_version);
}

// A shard's transaction ids and grant tickets are unique only within one run in an epoch.
Plan plan_thaw(uint64_t repair_id, const ClusterMap& map) {
  if (!map.shards.front().is_frozen) return {.is_preview = true};
  if (repair_id == 0 || repair_id != map.shards.front().repair_id)
    throw RequestRefusal(kSupersededRepairMessage);
  Plan plan{map, {"the repair has ended"}};
  ++plan.map.version;
  for (ShardEntry& entry : plan.map.shards) {
    entry.is_frozen = false;
    entry.repair_id = 0;
    entry.salvaged_epoch = 0;
    ++entry.epoch;
    if (entry.change) entry.change->is_voting = false;
    entry.changed_version = plan.map.version;
  }
  return plan;
}

}  // namespace

Plan plan_repeated_salvage() {
  return {.events = {"a salvage is recorded and awaits its repair; the controllers' logs name the "
                     "shards that may lack writes"},
          .is_preview = true};
}

// The other members rejoin as after any loss of a replica, and discard what they hold.
Plan plan_salvage(const SalvageShards& request, const ClusterMap& map,
                  const ServerMonitor& monitor) {
  for (const ServerId server : request.absent_servers) {
    if (server < map.servers.size() && !monitor.is_up(server)) continue;
    throw RequestRefusal(
        fmt::format("server {} is listed as absent, but is running or does not exist", server));
  }
  Plan plan{map};
  ++plan.map.version;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    ShardEntry& entry = plan.map.shards[shard];
    if (salvage_conflict(plan, shard, monitor)) continue;
    const std::optional<Survivor> survivor = choose_survivor(shard, map, request, monitor);
    if (!survivor) continue;
    const LogPosition committed = get_known_commit(shard, entry, monitor);
    plan.events.push_back(fmt::format(
        "shard {} continues from server {}, whose log ends at entry {} of epoch {}; {}", shard,
        survivor->server, survivor->last.index, survivor->last.epoch,
        survivor->last < committed
            ? fmt::format("later writes are lost, at least through entry {} of epoch {}",
                          committed.index, committed.epoch)
            : "any later write is lost, but none is known"));
    entry.accepted_loss_epoch = entry.salvaged_epoch = ++entry.epoch;
    entry.primary = survivor->server;
    entry.primary_incarnation = map.servers[entry.primary].incarnation;
    entry.members = {entry.primary};
    entry.change.reset();
    entry.absent_members.clear();
    entry.committed_epoch = entry.committed_index = 0;
  }
  if (plan.events.empty() && has_unrepaired_salvage(map)) return plan_repeated_salvage();
  if (plan.events.empty())
    throw RequestRefusal("every shard serves, or recovers by itself without loss");
  for (ServerEntry& entry : plan.map.servers) {
    if (std::exchange(entry.has_old_disk, false)) entry.changed_version = plan.map.version;
  }
  if (request.accepts_loss) freeze_by_request(plan, request.map_version);
  plan.is_preview = !request.accepts_loss;
  return plan;
}

Plan plan_freeze(const SetFrozen& request, const ClusterMap& map, const ServerMonitor& monitor) {
  if (map.version == 0) throw RequestRefusal("etcd has no cluster map; see `canopy status`");
  if (!request.is_frozen) return plan_thaw(request.repair_id, map);
  // The repair could not finish, and would stop the other shards too.
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ReplicaReport* primary = monitor.find_replica(map.shards[shard].primary, shard);
    if (primary != nullptr && primary->has_conflict && !has_unrepaired_salvage(map)) {
      throw RequestRefusal(fmt::format(
          "shard {} lacks acknowledged writes, or another shard does; see `canopy shard salvage`",
          shard));
    }
    // restore_freeze must come first, because it sets `salvaged_epoch`.
    if (primary != nullptr && primary->is_serving && !primary->needs_freeze) continue;
    throw TemporaryRefusal(fmt::format("shard {} does not serve; see `canopy status`", shard));
  }
  Plan plan{map, {"all shards are frozen for a repair"}};
  ++plan.map.version;
  freeze_by_request(plan, request.map_version);
  return plan;
}

}  // namespace canopy
