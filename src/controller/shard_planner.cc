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
  entry.absent_members = list_absent_members(entry);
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
  return monitor_.get_primary_policy().allows_early_failover(
      server, reporter, /*follows_failover=*/failed_server_.value_or(server) != server);
}

std::vector<ServerId> ShardPlanner::list_absent_members(const ShardEntry& entry) const {
  return filter_servers(entry.members, [&](ServerId member) {
    return map_.servers[member].is_absent && !monitor_.is_up(member);
  });
}

ShardPlanner::Decision ShardPlanner::plan_fence_without_absent_members(ShardId shard) {
  ShardEntry& entry = map_.shards[shard];
  const std::vector<ServerId> absent = list_absent_members(entry);
  if (exclude_servers(absent, entry.absent_members).empty()) return std::nullopt;
  const ReplicaReport* primary = monitor_.find_replica(entry.primary, shard);
  const std::vector<ServerId> present = exclude_servers(entry.members, absent);
  if ((primary != nullptr && primary->is_serving) || present.empty() ||
      !absl::c_all_of(present, [&](ServerId member) { return monitor_.is_up(member); })) {
    return std::nullopt;
  }
  raise_epoch(entry, choose_primary(shard, present));
  return fmt::format("recovers without server {}", fmt::join(absent, " and server "));
}

bool ShardPlanner::is_change_logged(ShardId shard) const {
  const ShardEntry& entry = map_.shards[shard];
  const size_t logged_count = absl::c_count_if(entry.members, [&](ServerId member) {
    const ReplicaReport* replica = find_current_replica(member, shard);
    return replica != nullptr && replica->logged_members.change == entry.change;
  });
  return logged_count >= get_majority(entry.members.size());
}

ShardPlanner::Decision ShardPlanner::plan_failover(ShardId shard) {
  ShardEntry& entry = map_.shards[shard];
  const ServerId old_primary = entry.primary;
  const std::vector<ServerId>& members =
      entry.members.empty() ? entry.preferred_members : entry.members;

  // Replacing the primary helps only if the backups that suspect it can fence and commit without
  // it.
  const std::vector<ServerId> suspecting_backups = filter_servers(members, [&](ServerId member) {
    const ReplicaReport* replica = monitor_.find_replica(member, shard);
    return replica != nullptr && replica->epoch == entry.epoch &&
           (replica->is_eligible || entry.members.empty()) &&
           (replica->suspects_primary ||
            (replica->is_primary_overdue && allows_early_failover(old_primary, member)));
  });
  const ServerReport* report = monitor_.find_report(old_primary);
  const bool is_deferred = monitor_.get_primary_policy().has_failover_storm() &&
                           monitor_.has_recent_report(old_primary) &&
                           report->incarnation == entry.primary_incarnation;
  if (!is_deferred && suspecting_backups.size() >= get_majority(members.size())) {
    failed_server_ = old_primary;
    raise_epoch(entry, choose_primary(shard, suspecting_backups));
    ++entry.failover_count;
    return fmt::format("failover from server {}", old_primary);
  }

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
  for (const ServerId member : exclude_servers(entry.members, entry.preferred_members)) {
    if (entry.change && !entry.change->leaving &&
        entry.preferred_members.size() < entry.members.size())
      entry.preferred_members.push_back(member);
  }
  entry.change.reset();
  return fmt::format("the members are servers {}", fmt::join(entry.members, ", "));
}

// A server with two of three votes is the only member in effect, because it is in every quorum. The
// other one may lack commits, so it becomes a member as a joining server does.
ShardPlanner::Decision ShardPlanner::remove_duplicate_member(ShardId shard,
                                                             const ReplicaReport& primary) {
  ShardEntry& entry = map_.shards[shard];
  const ServerId duplicate = *find_duplicate_server(entry.members);
  if (duplicate != entry.primary && !contains_server(primary.ready_backups, duplicate))
    return std::nullopt;
  const std::vector<ServerId> others = exclude_servers(entry.members, {duplicate});
  entry.members = {duplicate};
  raise_epoch(entry, duplicate);
  entry.change.reset();
  if (!others.empty()) entry.change = MemberChange{.joining = others.front(), .is_voting = true};
  return fmt::format("server {} no longer has two votes", duplicate);
}

ShardPlanner::Decision ShardPlanner::plan_shard(ShardId shard) {
  ShardEntry& entry = map_.shards[shard];
  if (find_duplicate_server(entry.preferred_members)) {
    entry.preferred_members = remove_duplicate_servers(entry.preferred_members);
    // A new shard's marker must reach a majority of the corrected voters.
    if (entry.members.empty()) raise_epoch(entry, entry.primary);
    return "removed a duplicate from the preferred members";
  }
  if (Decision decision = plan_failover(shard)) return decision;
  if (Decision decision = plan_fence_without_absent_members(shard)) return decision;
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
  if (find_duplicate_server(entry.members)) return remove_duplicate_member(shard, *primary);
  if (entry.change) return continue_change(shard, *primary);
  if (Decision decision = start_change(shard, *primary)) return decision;
  if (Decision decision = plan_handover(shard, *primary)) return decision;
  return start_rebalancing(shard, *primary);
}

}  // namespace canopy
