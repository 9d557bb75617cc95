#include "controller/shard_planner.h"

#include <fmt/format.h>

#include <tuple>

#include "controller/server_selection.h"
#include "replication/membership.h"

namespace canopy {
namespace {

// A candidate for primary is avoided if its cost is this many times the lowest one.
constexpr double kMaxCostRatio = 1.2;

}  // namespace

ShardEntry make_new_shard(const ClusterMap& map, std::vector<ServerId> preferred_members) {
  const ServerId primary = preferred_members.front();
  return {.epoch = 1,
          .primary = primary,
          .primary_incarnation = map.servers[primary].incarnation,
          .preferred_members = std::move(preferred_members),
          .changed_version = map.version,
          .is_frozen = !map.shards.empty() && map.shards.front().is_frozen};
}

const ReplicaReport* ShardPlanner::find_current_replica(ServerId server, ShardId shard) const {
  const ReplicaReport* replica = monitor_.find_replica(server, shard);
  const ShardEntry& entry = map_.shards[shard];
  const bool is_current = replica != nullptr && replica->epoch == entry.epoch &&
                          replica->entry_version == entry.changed_version;
  return is_current ? replica : nullptr;
}

// A member change has a vote in one epoch only, so after a failure any member can be primary.
void ShardPlanner::raise_epoch(ShardEntry& entry, ServerId primary) {
  --primary_counts_[entry.primary];
  ++primary_counts_[primary];
  ++entry.epoch;
  entry.primary = primary;
  entry.primary_incarnation = map_.servers[primary].incarnation;
  entry.old_disk_servers.clear();
  if (entry.change) entry.change->is_voting = false;
}

ServerId ShardPlanner::choose_primary(ShardId shard,
                                      const std::vector<ServerId>& candidates) const {
  const ShardEntry& entry = map_.shards[shard];
  const auto estimate_cost =
      std::bind_front(&PrimaryPolicy::estimate_cost, &monitor_.get_primary_policy());
  const double max_cost = kMaxCostRatio * estimate_cost(choose_cheapest(candidates, estimate_cost));
  return choose_cheapest(candidates, [&](ServerId server) {
    const ReplicaReport* found = monitor_.find_replica(server, shard);
    const ReplicaReport replica = found == nullptr ? ReplicaReport{} : *found;
    return std::tuple(!replica.is_eligible, !replica.is_intact,
                      !monitor_.has_capacity(server, CapacityLevel::kFull), !is_active(server),
                      map_.servers[server].is_slow, server != entry.preferred_members.front(),
                      primary_counts_[server], estimate_cost(server) > max_cost,
                      ~replica.last.epoch, ~replica.last.index);
  });
}

bool ShardPlanner::allows_early_failover(ServerId server, ServerId reporter) const {
  return failed_server_.value_or(server) == server &&
         monitor_.get_primary_policy().allows_early_failover(server, reporter);
}

// A majority has synced each commit, so a seal quorum of intact logs without it includes an old
// copy. A suspension needs that proof only to begin.
bool ShardPlanner::has_old_disks(ShardId shard, bool is_absent_old) const {
  const ShardEntry& entry = map_.shards[shard];
  // This plan may be the first that can record the monitor's position, as after an outage of etcd.
  const LogPosition committed = std::max(monitor_.get_committed_position(shard),
                                         {entry.committed_epoch, entry.committed_index});
  size_t intact_count = 0;
  for (const ServerId member : entry.members) {
    if (!monitor_.is_up(member) && !is_absent_old) return false;
    const ReplicaReport* replica = monitor_.find_replica(member, shard);
    if (replica == nullptr) continue;
    // A backup reports no position while it catches up, or in release 0.2 hears its primary.
    if (replica->is_eligible || replica->last >= committed ||
        (!is_absent_old && replica->is_intact && replica->last.index == 0)) {
      return false;
    }
    intact_count += replica->is_intact;
  }
  return committed.index > 0 && !entry.members.empty() &&
         (is_absent_old || intact_count >= get_seal_quorum(entry.members.size()));
}

std::vector<ServerId> ShardPlanner::list_old_disk_servers(ShardId shard, bool is_absent_old) const {
  const ShardEntry& entry = map_.shards[shard];
  std::vector<ServerId> remaining = entry.members;
  for (ShardId other = 0; other < map_.shards.size(); ++other) {
    if (other != shard && has_old_disks(other, is_absent_old))
      remaining = exclude_servers(std::move(remaining), map_.shards[other].members);
  }
  return exclude_servers(entry.members, remaining);
}

// The reports of the other members outlast their power loss. An empty disk shows nothing by itself,
// so each of them must have reported since the registration of `server`.
bool ShardPlanner::is_refusal_confirmed(ServerId server) const {
  const auto has_seen_registration = [&](ServerId member) {
    return monitor_.find_report(member)->map_version >= map_.servers[server].changed_version;
  };
  for (ShardId shard = 0; shard < map_.shards.size(); ++shard) {
    const std::vector<ServerId>& members = map_.shards[shard].members;
    if (!contains_server(members, server) || !has_old_disks(shard, /*is_absent_old=*/false))
      continue;
    const ReplicaReport* replica = monitor_.find_replica(server, shard);
    if ((replica != nullptr && replica->is_intact) ||
        absl::c_all_of(members, has_seen_registration)) {
      return true;
    }
  }
  return false;
}

// A provisional suspension begins only with a change of a member's entry, such as its registration,
// so that no controller renews one that another has ended.
bool ShardPlanner::counts_absent_members(ShardId shard) const {
  const ShardEntry& entry = map_.shards[shard];
  if (is_suspended(entry))
    return !is_provisionally_suspended(entry) || monitor_.is_suspension_recent(shard);
  return absl::c_any_of(entry.members, [&](ServerId member) {
    return map_.servers[member].changed_version == map_.version;
  });
}

std::vector<ServerId> ShardPlanner::list_restarted_servers(const ShardEntry& entry) const {
  return filter_servers(entry.old_disk_servers, [&](ServerId member) {
    return map_.servers[member].is_up &&
           map_.servers[member].changed_version > entry.changed_version;
  });
}

// Invariant: from the map version in which a shard refuses its servers' disks as old copies until
// they are replaced, no restarted shard with a member on them gets a primary. It may lack commits
// after its recorded one, and any new commit would supersede its current replicas.
bool ShardPlanner::needs_suspension(ShardId shard) const {
  const ShardEntry& entry = map_.shards[shard];
  const bool is_restarting = absl::c_all_of(entry.members, [&](ServerId member) {
    const ReplicaReport* replica = monitor_.find_replica(member, shard);
    return replica != nullptr ? !replica->is_eligible
                              : monitor_.is_up(member) || is_suspended(entry);
  });
  // The candidate of a shard with old disks refuses them itself, and names them.
  if (entry.members.empty() || !is_restarting || has_old_disks(shard, /*is_absent_old=*/false))
    return false;
  if (!list_old_disk_servers(shard, counts_absent_members(shard)).empty()) return true;
  // One current disk ends the other shard's refusal, but the members still have their old ones.
  if (!is_suspended(entry) || has_unrepaired_salvage(map_)) return false;
  const std::vector<ServerId> restarted = list_restarted_servers(entry);
  const size_t intact_count = absl::c_count_if(restarted, [&](ServerId member) {
    const ReplicaReport* replica = monitor_.find_replica(member, shard);
    return replica != nullptr && replica->is_intact;
  });
  return restarted.size() < entry.old_disk_servers.size() &&
         intact_count < get_seal_quorum(entry.members.size());
}

ShardPlanner::Decision ShardPlanner::plan_suspension(ShardId shard) {
  ShardEntry& entry = map_.shards[shard];
  std::vector<ServerId> servers =
      filter_servers(list_old_disk_servers(shard, /*is_absent_old=*/false),
                     [&](ServerId member) { return is_refusal_confirmed(member); });
  if (!is_suspended(entry)) {
    raise_epoch(entry, entry.primary);
    entry.primary_incarnation = 0;
    entry.old_disk_servers = std::move(servers);
    return is_provisionally_suspended(entry)
               ? "suspended until other servers show whether its data directories are old copies"
               : "suspended, because its servers have old copies of their data directories";
  }
  const std::vector<ServerId> awaited =
      exclude_servers(entry.old_disk_servers, list_restarted_servers(entry));
  if (exclude_servers(servers, awaited).empty()) return std::nullopt;
  // The decision advances `changed_version`, so that the restarts so far no longer count.
  absl::c_copy(exclude_servers(awaited, servers), std::back_inserter(servers));
  entry.old_disk_servers = std::move(servers);
  return "still suspended, because its servers have restarted with old data directories";
}

ShardPlanner::Decision ShardPlanner::plan_failover(ShardId shard) {
  ShardEntry& entry = map_.shards[shard];
  const ServerId old_primary = entry.primary;
  const std::vector<ServerId>& members =
      entry.members.empty() ? entry.preferred_members : entry.members;

  // Replacing the primary helps only if its accusers can seal and commit without it.
  const std::vector<ServerId> accusers = filter_servers(members, [&](ServerId member) {
    const ReplicaReport* replica = monitor_.find_replica(member, shard);
    return replica != nullptr && replica->epoch == entry.epoch &&
           (replica->is_eligible || entry.members.empty()) &&
           (replica->suspects_primary ||
            (replica->is_primary_overdue && allows_early_failover(old_primary, member)));
  });
  if (accusers.size() >= get_majority(members.size())) {
    failed_server_ = old_primary;
    raise_epoch(entry, choose_primary(shard, accusers));
    ++entry.failover_count;
    return fmt::format("failover from server {}", old_primary);
  }

  const ServerReport* report = monitor_.find_report(old_primary);
  if (report == nullptr || report->incarnation == entry.primary_incarnation) return std::nullopt;
  const auto is_up = [&](ServerId member) { return monitor_.is_up(member); };
  raise_epoch(entry, choose_primary(shard, filter_servers(members, is_up)));
  ++entry.failover_count;
  return fmt::format("server {} has restarted", old_primary);
}

ShardPlanner::Decision ShardPlanner::record_members(ShardId shard, const ReplicaReport& primary) {
  ShardEntry& entry = map_.shards[shard];
  std::vector<ServerId> members = list_voters(entry);
  if (entry.members.empty()) {
    // A member that has missed the shard's creation would count as a lost disk. It joins later.
    members = exclude_servers(members, primary.silent_backups);
    if (members.size() < get_majority(entry.preferred_members.size())) return std::nullopt;
  }
  entry.members = std::move(members);
  if (entry.change && !entry.change->leaving &&
      entry.preferred_members.size() < entry.members.size()) {
    entry.preferred_members.push_back(entry.change->joining);
  }
  entry.change.reset();
  return fmt::format("the members are servers {}", fmt::join(entry.members, ", "));
}

ShardPlanner::Decision ShardPlanner::plan_shard(ShardId shard) {
  ShardEntry& entry = map_.shards[shard];
  if (needs_suspension(shard)) return plan_suspension(shard);
  if (Decision decision = plan_failover(shard)) return decision;
  const ReplicaReport* primary = find_current_replica(entry.primary, shard);
  if (primary == nullptr) return std::nullopt;

  if (primary->successor && monitor_.is_up(*primary->successor)) {
    raise_epoch(entry, *primary->successor);
    return "this primary has the most recent log";
  }
  if (primary->is_marker_durable && !is_activated(entry)) return record_members(shard, *primary);
  // The epoch continues, because the members have had a vote in each of its commits.
  if (entry.change && entry.change->is_voting &&
      contains_server(primary->silent_backups, entry.change->joining)) {
    entry.change->is_voting = false;
    return fmt::format("server {} loses its vote, because it syncs nothing", entry.change->joining);
  }
  if (!primary->is_serving || !primary->is_eligible) return std::nullopt;
  if (entry.change) return continue_change(shard, *primary);
  if (Decision decision = start_change(shard, *primary)) return decision;
  if (Decision decision = plan_handover(shard, *primary)) return decision;
  return start_rebalancing(shard, *primary);
}

}  // namespace canopy
