// The part of ShardPlanner that moves backups between working servers. See
// journal/replica-placement.md.
#include <fmt/format.h>

#include <tuple>

#include "controller/server_selection.h"
#include "controller/shard_planner.h"
#include "model/failure_domains.h"

namespace canopy {

size_t ShardPlanner::get_normal_replica_count() const {
  return kMaxMemberCount * shards_per_server_;
}

void ShardPlanner::group_destinations() {
  std::vector<ServerId> servers;
  for (ServerId server = map_.servers.size(); server-- > 0;) {
    if (is_active(server) && accepts_replicas(server)) servers.push_back(server);
  }
  if (servers.empty()) return;
  // The order stays valid for this plan, because a change excludes its servers from further ones.
  absl::c_stable_sort(servers, [&](ServerId left, ServerId right) {
    return replica_counts_[left] < replica_counts_[right];
  });
  min_destination_replica_count_ = replica_counts_[servers.front()];
  destination_domain_count_ = count_domains(map_.servers, servers);
  destinations_ = group_by_domain(map_.servers, servers);
  std::ranges::stable_sort(destinations_, {}, [&](const std::vector<ServerId>& domain) {
    return replica_counts_[domain.front()];
  });
}

bool ShardPlanner::should_shed_replica(ServerId server, ShardId shard) const {
  return replica_counts_[server] > get_normal_replica_count() && monitor_.is_up(server) &&
         !monitor_.has_capacity(server, CapacityLevel::kDeclining) &&
         monitor_.get_namespace_bytes(shard) * replica_counts_[server] >=
             capacity_.get_member_bytes(server);
}

std::optional<ServerId> ShardPlanner::choose_destination(
    const std::vector<ServerId>& domain, ShardId shard, ServerId leaving,
    int removed_conflict_count, const std::vector<ServerId>& avoided_servers) const {
  // A server may carry twice its share so that its domain has a replica of every shard. Unless the
  // domain can separate all shards, an outage stops some, so it is not worth an overload.
  const size_t normal_count = get_normal_replica_count();
  const size_t max_replica_count =
      domain.size() * 2 * normal_count >= map_.shards.size() ? 2 * normal_count : normal_count;
  for (const ServerId joining : domain) {
    if (is_excluded_from_rebalancing_[joining]) continue;
    const bool evens_counts = replica_counts_[joining] + 2 <= replica_counts_[leaving];
    if (!evens_counts &&
        (removed_conflict_count <= 0 || replica_counts_[joining] >= max_replica_count))
      return std::nullopt;
    // A move that trades capacity against a domain leaves a margin, so that none reverses it.
    const CapacityLevel max_level = evens_counts && removed_conflict_count >= 0
                                        ? CapacityLevel::kDeclining
                                        : CapacityLevel::kNormal;
    if (capacity_.predict_level(joining, shard) <= max_level &&
        !contains_server(avoided_servers, joining) &&
        !contains_server(map_.shards[shard].members, joining)) {
      return joining;
    }
  }
  return std::nullopt;
}

ShardPlanner::Decision ShardPlanner::start_rebalancing(ShardId shard,
                                                       const ReplicaReport& primary) {
  ShardEntry& entry = map_.shards[shard];
  if (destinations_.empty() || is_excluded_from_rebalancing_[entry.primary]) return std::nullopt;
  const std::vector<ServerId> backups = list_ready_members(entry, primary);
  if (backups.size() + 1 < entry.members.size()) return std::nullopt;
  const bool lacks_domain = count_domains(map_.servers, entry.members) <
                            std::min(entry.members.size(), destination_domain_count_);

  // Domain conflicts removed, difference of the replica counts, leaving server, joining server.
  std::vector<std::tuple<int, int, ServerId, ServerId>> candidates;
  for (const ServerId leaving : backups) {
    if (leaving == entry.preferred_members.front() || is_excluded_from_rebalancing_[leaving] ||
        (!lacks_domain && replica_counts_[leaving] < min_destination_replica_count_ + 2)) {
      continue;
    }
    const std::vector<ServerId> avoided_servers = list_avoided_servers(primary);
    const std::vector<ServerId> remaining = exclude_servers(entry.members, {leaving});
    const int old_conflict_count = count_domain_conflicts(map_.servers, leaving, remaining);
    const bool may_add_conflict = should_shed_replica(leaving, shard);
    for (const std::vector<ServerId>& domain : destinations_) {
      if (old_conflict_count == 0 &&
          replica_counts_[domain.front()] + 2 > replica_counts_[leaving] &&
          !is_excluded_from_rebalancing_[domain.front()])
        break;  // Neither this domain nor a later one evens the counts.
      const int removed_count = old_conflict_count - static_cast<int>(count_domain_conflicts(
                                                         map_.servers, domain.front(), remaining));
      if (removed_count < 0 && !may_add_conflict) continue;
      if (const auto joining =
              choose_destination(domain, shard, leaving, removed_count, avoided_servers)) {
        candidates.emplace_back(
            removed_count, static_cast<int>(replica_counts_[leaving] - replica_counts_[*joining]),
            leaving, *joining);
      }
    }
  }
  if (candidates.empty()) return std::nullopt;
  const auto [removed_conflict_count, difference, leaving, joining] =
      *absl::c_max_element(candidates);
  absl::c_replace(entry.preferred_members, leaving, joining);
  entry.preferred_members = remove_duplicate_servers(entry.preferred_members);
  set_change(entry, leaving, joining);
  return fmt::format("server {} catches up to take over the replica of server {}", joining,
                     leaving);
}

}  // namespace canopy
