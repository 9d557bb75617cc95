// The sets of servers and the quorum sizes that a ShardEntry implies.
#pragma once

#include <absl/algorithm/container.h>

#include <vector>

#include "model/cluster_map.h"

namespace canopy {

inline constexpr size_t kMaxMemberCount = 3;

// The replicas that a commit needs.
constexpr size_t get_majority(size_t member_count) { return member_count / 2 + 1; }

// The fewest replicas that intersect every majority.
constexpr size_t get_fence_quorum(size_t member_count) { return (member_count + 1) / 2; }

inline bool contains_server(const std::vector<ServerId>& servers, ServerId server) {
  return absl::c_linear_search(servers, server);
}

// Whether the voters are the set that the next primary must fence. Until then, a commit needs a
// majority of the members too. A new shard, which has none, commits nothing.
inline bool is_activated(const ShardEntry& entry) {
  return !entry.members.empty() && !(entry.change && entry.change->is_voting);
}

// The replicas whose syncs count toward a commit in the entry's epoch.
inline std::vector<ServerId> list_voters(const ShardEntry& entry) {
  if (entry.members.empty()) return entry.preferred_members;
  std::vector<ServerId> voters = entry.members;
  if (!is_activated(entry)) {
    std::erase(voters, entry.change->leaving);
    voters.push_back(entry.change->joining);
  }
  return voters;
}

// Whether a shard has been salvaged since the last repair that has finished.
inline bool has_unrepaired_salvage(const ClusterMap& map) {
  return absl::c_any_of(map.shards,
                        [](const ShardEntry& entry) { return entry.salvaged_epoch != 0; });
}

// Null unless the cold-start barrier has admitted the entry's epoch.
inline const ColdStart* find_admission(const ShardEntry& entry) {
  const bool is_admitted =
      !entry.cold_starts.empty() && entry.cold_starts.back().epoch == entry.epoch;
  return is_admitted ? &entry.cold_starts.back() : nullptr;
}

inline bool waits_at_barrier(const ShardEntry& entry) {
  return entry.barrier_epoch == entry.epoch && entry.epoch != 0 && find_admission(entry) == nullptr;
}

inline bool has_waiting_shard(const ClusterMap& map) {
  return absl::c_any_of(map.shards, waits_at_barrier);
}

// The servers that hold a replica.
inline std::vector<ServerId> list_hosts(const ShardEntry& entry) {
  std::vector<ServerId> hosts = entry.members.empty() ? entry.preferred_members : entry.members;
  if (entry.change) hosts.push_back(entry.change->joining);
  return hosts;
}

// Whether `server` is drained, and no shard needs it any more.
inline bool has_finished_drain(const ClusterMap& map, ServerId server) {
  return map.servers[server].is_drained() &&
         absl::c_none_of(map.shards, [&](const ShardEntry& entry) {
           return contains_server(list_hosts(entry), server);
         });
}

}  // namespace canopy
