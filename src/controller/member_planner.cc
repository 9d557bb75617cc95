// The part of ShardPlanner that makes the required member changes and the planned handovers.
#include <fmt/format.h>

#include <tuple>

#include "controller/placement.h"
#include "controller/server_selection.h"
#include "controller/shard_planner.h"
#include "replication/membership.h"

namespace canopy {
namespace {

// Whether `server` missed the creation of the shard. It joins at any capacity level, like the
// other initial voters. Its vote raises the epoch to 2.
bool is_late_initial_voter(const ShardEntry& entry, ServerId server) {
  const Epoch expected_epoch = entry.change && entry.change->is_voting ? 2 : 1;
  return entry.epoch == expected_epoch && entry.members.size() < kMaxMemberCount &&
         contains_server(entry.preferred_members, server);
}

}  // namespace

ShardPlanner::ShardPlanner(ClusterMap& map, uint32_t shards_per_server,
                           const ServerMonitor& monitor)
    : map_(map),
      shards_per_server_(shards_per_server),
      monitor_(monitor),
      primary_counts_(map.servers.size()),
      replica_counts_(map.servers.size()),
      is_excluded_from_rebalancing_(map.servers.size()) {
  for (ServerId server = 0; server < map.servers.size(); ++server) {
    if (accepts_replicas(server)) accepting_servers_.push_back(server);
  }
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) count_replicas(shard);
  if (map.shards.size() == map.servers.size() * shards_per_server)
    group_destinations();  // Else add_shard changes the counts.
}

void ShardPlanner::count_replicas(ShardId shard) {
  const ShardEntry& entry = map_.shards[shard];
  ++primary_counts_[entry.primary];
  for (const ServerId host : list_hosts(entry)) ++replica_counts_[host];
  if (!is_stable(shard)) exclude_from_rebalancing(entry);
}

void ShardPlanner::exclude_from_rebalancing(const ShardEntry& entry) {
  for (const ServerId server : list_hosts(entry)) is_excluded_from_rebalancing_[server] = true;
  for (const ServerId server : entry.preferred_members)
    is_excluded_from_rebalancing_[server] = true;
}

void ShardPlanner::set_change(ShardEntry& entry, std::optional<ServerId> leaving,
                              ServerId joining) {
  entry.change = MemberChange{.leaving = leaving, .joining = joining};
  ++replica_counts_[joining];
  capacity_.add_replica(joining, get_shard_id(entry));
  exclude_from_rebalancing(entry);
}

std::vector<ServerId> ShardPlanner::list_avoided_servers(const ReplicaReport& primary) const {
  std::vector<ServerId> servers = monitor_.list_overflowed_servers(primary.shard);
  absl::c_copy(primary.stalled_servers, std::back_inserter(servers));
  return servers;
}

std::vector<ServerId> ShardPlanner::list_returned_servers(ShardId shard) const {
  const ShardEntry& entry = map_.shards[shard];
  return filter_servers(entry.preferred_members, [&](ServerId server) {
    return !contains_server(entry.members, server) && accepts_replica(server, shard) &&
           !contains_server(monitor_.list_overflowed_servers(shard), server);
  });
}

bool ShardPlanner::is_stable(ShardId shard) const {
  const ShardEntry& entry = map_.shards[shard];
  const auto is_available = [&](ServerId member) {
    return map_.servers[member].is_up && is_active(member);
  };
  const bool can_grow =
      entry.members.empty() || (entry.members.size() < kMaxMemberCount &&
                                choose_new_member(entry, std::nullopt, {}).has_value());
  return !entry.change && !can_grow && absl::c_all_of(entry.members, is_available) &&
         list_returned_servers(shard).empty();
}

bool ShardPlanner::accepts_replicas(ServerId server) const {
  return monitor_.has_capacity(server) && !is_drained(server);
}

bool ShardPlanner::accepts_replica(ServerId server, ShardId shard) const {
  return accepts_replicas(server) &&
         capacity_.predict_level(server, shard) < CapacityLevel::kShedding;
}

std::optional<ServerId> ShardPlanner::choose_new_member(
    const ShardEntry& entry, std::optional<ServerId> leaving,
    const std::vector<ServerId>& avoided_servers) const {
  std::vector<ServerId> hosts = list_hosts(entry);
  std::vector<ServerId> candidates;
  // A new shard is empty, and needs members even if all other servers are full.
  const auto add_initial_voter = [&](ServerId server) {
    if (monitor_.is_up(server) && !is_drained(server)) candidates.push_back(server);
  };
  if (entry.members.empty()) {
    for (ServerId server = 0; server < map_.servers.size(); ++server) add_initial_voter(server);
  } else {
    for (const ServerId server : entry.preferred_members) {
      if (is_late_initial_voter(entry, server)) add_initial_voter(server);
    }
    for (const ServerId server : accepting_servers_) {
      if (capacity_.predict_level(server, get_shard_id(entry)) < CapacityLevel::kShedding)
        candidates.push_back(server);
    }
  }
  candidates = exclude_servers(std::move(candidates), hosts);
  if (candidates.empty()) return std::nullopt;
  std::erase(hosts, leaving);
  return choose_cheapest(candidates, [&](ServerId server) {
    const bool is_preferred = contains_server(entry.preferred_members, server);
    const bool may_lack_capacity = is_preferred || entry.members.empty();
    return std::tuple(contains_server(avoided_servers, server), !is_preferred,
                      may_lack_capacity && !accepts_replicas(server),
                      count_domain_conflicts(map_.servers, server, hosts),
                      map_.servers[server].is_slow, replica_counts_[server], server);
  });
}

// The shards of a server share their backup servers, so one packet carries all their entries.
void ShardPlanner::add_missing_shards() {
  if (map_.shards.size() >= map_.servers.size() * shards_per_server_) return;
  std::vector<std::vector<ShardId>> shards(map_.servers.size());  // By preferred primary.
  for (ShardId shard = 0; shard < map_.shards.size(); ++shard)
    shards[map_.shards[shard].preferred_members.front()].push_back(shard);
  for (uint32_t rank = 0; rank < shards_per_server_; ++rank) {
    for (ServerId server = 0; server < map_.servers.size(); ++server) {
      if (shards[server].size() > rank) continue;
      add_shard(rank == 0 ? std::vector{server}
                          : map_.shards[shards[server].front()].preferred_members);
      shards[server].push_back(map_.shards.size() - 1);
    }
  }
}

void ShardPlanner::add_shard(const std::vector<ServerId>& model_members) {
  const std::vector<ServerId> members = filter_servers(model_members, [&](ServerId server) {
    return server == model_members.front() || (monitor_.is_up(server) && !is_drained(server));
  });
  ShardEntry& entry =
      map_.shards.emplace_back(make_new_shard(map_, remove_duplicate_servers(members)));
  while (entry.preferred_members.size() < kMaxMemberCount) {
    const std::optional<ServerId> member = choose_new_member(entry, std::nullopt, {});
    if (!member) break;
    entry.preferred_members.push_back(*member);
  }
  count_replicas(get_shard_id(entry));
}

bool ShardPlanner::needs_replacement(ServerId member, const ReplicaReport& primary) const {
  return is_drained(member) ||
         (contains_server(primary.silent_backups, member) && monitor_.is_lost(member));
}

// A lost or drained member, or else a substitute whose preferred member has returned. A shard that
// lacks members grows first, so that a leaving primary has a member to hand over to.
std::optional<ServerId> ShardPlanner::choose_leaving_member(const ShardEntry& entry,
                                                            const ReplicaReport& primary) const {
  if (entry.members.size() < kMaxMemberCount) return std::nullopt;
  std::vector<ServerId> replaceable = filter_servers(
      entry.members, [&](ServerId member) { return needs_replacement(member, primary); });
  const std::vector<ServerId> returned =
      exclude_servers(list_returned_servers(primary.shard), primary.stalled_servers);
  if (replaceable.empty() && !returned.empty()) {
    replaceable = filter_servers(entry.members, [&](ServerId member) {
      return !contains_server(entry.preferred_members, member);
    });
  }
  if (replaceable.empty()) return std::nullopt;
  return choose_cheapest(replaceable, [&](ServerId member) {
    return std::tuple(!contains_server(primary.silent_backups, member),
                      count_domain_conflicts(map_.servers, member, returned) == 0);
  });
}

ShardPlanner::Decision ShardPlanner::start_change(ShardId shard, const ReplicaReport& primary) {
  ShardEntry& entry = map_.shards[shard];
  const std::optional<ServerId> leaving = choose_leaving_member(entry, primary);
  if (!leaving && entry.members.size() == kMaxMemberCount) return std::nullopt;
  const std::optional<ServerId> joining =
      choose_new_member(entry, leaving, list_avoided_servers(primary));
  if (!joining || monitor_.is_join_paused(shard, *joining)) return std::nullopt;
  set_change(entry, leaving, *joining);
  return fmt::format("server {} catches up to become a member", *joining);
}

bool ShardPlanner::can_cancel_stalled_change(const ShardEntry& entry,
                                             const ReplicaReport& primary) const {
  const std::optional<ServerId> leaving = entry.change->leaving;
  if (leaving && !needs_replacement(*leaving, primary)) return true;
  const auto alternative = choose_new_member(entry, leaving, list_avoided_servers(primary));
  return alternative && !contains_server(list_avoided_servers(primary), *alternative);
}

ShardPlanner::Decision ShardPlanner::continue_change(ShardId shard, const ReplicaReport& primary) {
  ShardEntry& entry = map_.shards[shard];
  const std::optional<ServerId> leaving = entry.change->leaving;
  const ServerId joining = entry.change->joining;
  // Both conditions need the primary's report, so that controllers with different views agree.
  const bool is_joining_down =
      contains_server(primary.silent_backups, joining) && monitor_.is_confirmed_down(joining);
  const bool is_leaving_back = leaving && !contains_server(primary.silent_backups, *leaving) &&
                               monitor_.is_up(*leaving) && !is_drained(*leaving) &&
                               contains_server(entry.preferred_members, *leaving);
  const bool is_joining_full = monitor_.is_up(joining) &&
                               !monitor_.has_capacity(joining, CapacityLevel::kShedding) &&
                               !is_late_initial_voter(entry, joining);
  const bool is_leaving_needed = leaving && entry.members.size() < kMaxMemberCount;
  if (is_joining_down || is_leaving_back || is_leaving_needed || is_joining_full ||
      is_drained(joining)) {
    entry.change.reset();
    return fmt::format("server {} no longer joins", joining);
  }
  // A controller that hears the joining server gives it its vote long before the primary reports
  // it.
  const bool awaits_vote =
      contains_server(primary.ready_backups, joining) && !monitor_.is_confirmed_down(joining);
  if (contains_server(primary.stalled_servers, joining) && !awaits_vote) {
    if (!can_cancel_stalled_change(entry, primary)) return plan_handover_for_change(shard, primary);
    entry.change.reset();
    return fmt::format("server {} no longer joins, because it makes no progress", joining);
  }

  // The new epoch must fence a majority of the old members.
  const std::vector<ServerId> ready_members = list_ready_members(entry, primary);
  // The primary's report can precede a restart, in which the joining server discards its replica.
  const ReplicaReport* joining_replica = find_current_replica(joining, shard);
  if (ready_members.size() + 1 < get_majority(entry.members.size()) ||
      !contains_server(primary.ready_backups, joining) || joining_replica == nullptr ||
      !joining_replica->is_eligible || !is_change_logged(shard)) {
    return std::nullopt;
  }
  raise_epoch(entry,
              entry.primary == leaving ? choose_primary(shard, ready_members) : entry.primary);
  entry.change->is_voting = true;
  return fmt::format("the voters are servers {}", fmt::join(list_voters(entry), ", "));
}

std::vector<ServerId> ShardPlanner::list_handover_candidates(ShardId shard,
                                                             const ReplicaReport& primary) const {
  const ShardEntry& entry = map_.shards[shard];
  // A new epoch would restart that member's state transfer.
  const bool is_any_catching_up = absl::c_any_of(entry.members, [&](ServerId member) {
    const ReplicaReport* replica = monitor_.find_replica(member, shard);
    return replica != nullptr && (!replica->is_eligible || replica->has_state_transfer);
  });
  if (is_any_catching_up) return {};
  return filter_servers(list_ready_members(entry, primary), [&](ServerId member) {
    return find_current_replica(member, shard) != nullptr &&
           (is_active(entry.primary) ? accepts_primaries(member) : is_active(member)) &&
           !monitor_.get_primary_policy().is_unresponsive(member);
  });
}

ShardPlanner::Decision ShardPlanner::plan_handover(ShardId shard, const ReplicaReport& primary) {
  ShardEntry& entry = map_.shards[shard];
  const ServerId old_primary = entry.primary;
  const ServerId preferred = entry.preferred_members.front();
  if (old_primary == preferred && accepts_primaries(old_primary)) return std::nullopt;
  if (is_active(old_primary) && monitor_.get_primary_policy().has_failover_storm())
    return std::nullopt;
  const std::vector<ServerId> candidates =
      filter_servers(list_handover_candidates(shard, primary), [&](ServerId member) {
        return member == preferred || !accepts_primaries(old_primary) ||
               primary_counts_[member] + 1 < primary_counts_[old_primary];
      });
  if (candidates.empty()) return std::nullopt;
  raise_epoch(entry, choose_primary(shard, candidates));
  return fmt::format("planned handover from server {}", old_primary);
}

// Log entries are not relayed. Each new primary has the stall timeout to reach the joining server.
ShardPlanner::Decision ShardPlanner::plan_handover_for_change(ShardId shard,
                                                              const ReplicaReport& primary) {
  ShardEntry& entry = map_.shards[shard];
  const ServerId joining = entry.change->joining;
  const std::vector<ServerId> candidates = list_handover_candidates(shard, primary);
  if (candidates.empty() || !contains_server(primary.silent_backups, joining))
    return plan_handover(shard, primary);
  const ServerId old_primary = entry.primary;
  // The candidates take turns, in the cyclic order of their ids.
  raise_epoch(entry, choose_cheapest(candidates, [&](ServerId member) {
                return std::pair(member < old_primary, member);
              }));
  return fmt::format("handover from server {}, which does not reach server {}", old_primary,
                     joining);
}

}  // namespace canopy
