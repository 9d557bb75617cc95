// Decides each shard's primary and members.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/replica_capacity.h"
#include "controller/server_monitor.h"

namespace canopy {

// A shard that has never served, in its first epoch.
ShardEntry make_new_shard(const ClusterMap& map, std::vector<ServerId> preferred_members);

// Edits the shards of one map, whose server entries are current.
class ShardPlanner {
 public:
  // The reason for a change that was made, or std::nullopt if none was.
  using Decision = std::optional<std::string>;

  ShardPlanner(ClusterMap& map, uint32_t shards_per_server, const ServerMonitor& monitor);

  // Creates shards until each server is the preferred primary of `shards_per_server`.
  void add_missing_shards();
  // Makes the most urgent change that the shard needs.
  Decision plan_shard(ShardId shard);

 private:
  // The new shard has those of `model_members` that can host it. The first is its primary.
  void add_shard(const std::vector<ServerId>& model_members);
  // The replicas of a server in a balanced cluster.
  size_t get_normal_replica_count() const;
  bool allows_early_failover(ServerId server, ServerId reporter) const;
  // The members that an administrator has declared absent, and that are not up.
  std::vector<ServerId> list_absent_members(const ShardEntry& entry) const;
  // Begins an epoch whose fence does not wait for those members.
  Decision plan_fence_without_absent_members(ShardId shard);
  // Whether a majority of the members has synced the entry's change, which a rebuild of the map
  // must find if the joining server has ever voted.
  bool is_change_logged(ShardId shard) const;
  Decision plan_failover(ShardId shard);
  // In these, `primary` is the report of the entry's primary.
  Decision record_members(ShardId shard, const ReplicaReport& primary);
  // Release 0.4 could store such an entry.
  Decision remove_duplicate_member(ShardId shard, const ReplicaReport& primary);
  Decision continue_change(ShardId shard, const ReplicaReport& primary);
  Decision start_change(ShardId shard, const ReplicaReport& primary);
  Decision plan_handover(ShardId shard, const ReplicaReport& primary);
  // For a stalled change that cannot be cancelled: another primary may reach the joining server.
  Decision plan_handover_for_change(ShardId shard, const ReplicaReport& primary);
  // The members that can become primary by a planned handover.
  std::vector<ServerId> list_handover_candidates(ShardId shard, const ReplicaReport& primary) const;
  // Moves a backup out of a failure domain that it shares with another member, or to a server with
  // at least two replicas fewer, such as an added one.
  Decision start_rebalancing(ShardId shard, const ReplicaReport& primary);
  void group_destinations();
  // The best server of one element of `destinations_` to replace `leaving`, if any is an
  // improvement.
  std::optional<ServerId> choose_destination(const std::vector<ServerId>& domain, ShardId shard,
                                             ServerId leaving, int removed_conflict_count,
                                             const std::vector<ServerId>& avoided_servers) const;
  // Whether `server` is near a limit, and `shard` is one of the larger of its too many replicas.
  bool should_shed_replica(ServerId server, ShardId shard) const;

  bool is_drained(ServerId server) const { return map_.servers[server].is_drained(); }
  bool is_active(ServerId server) const { return map_.servers[server].mode == ServerMode::kActive; }
  bool accepts_primaries(ServerId server) const {
    return is_active(server) && !map_.servers[server].is_slow;
  }
  // Whether `server` is up, is not drained and has capacity.
  bool accepts_replicas(ServerId server) const;
  // Whether it also stays below CapacityLevel::kShedding with a replica of `shard`.
  bool accepts_replica(ServerId server, ShardId shard) const;
  ShardId get_shard_id(const ShardEntry& entry) const { return &entry - map_.shards.data(); }
  // Null unless the replica has seen the shard's latest entry.
  const ReplicaReport* find_current_replica(ServerId server, ShardId shard) const;
  // `candidates` is not empty.
  ServerId choose_primary(ShardId shard, const std::vector<ServerId>& candidates) const;
  // A server that accepts replicas and holds none of `entry`, if there is one.
  // `avoided_servers` are the last choice.
  std::optional<ServerId> choose_new_member(const ShardEntry& entry,
                                            std::optional<ServerId> leaving,
                                            const std::vector<ServerId>& avoided_servers) const;
  // Whether `member` is drained or lost.
  bool needs_replacement(ServerId member, const ReplicaReport& primary) const;
  // Whether the change of `entry` is optional, or another server can join instead.
  bool can_cancel_stalled_change(const ShardEntry& entry, const ReplicaReport& primary) const;
  std::optional<ServerId> choose_leaving_member(const ShardEntry& entry,
                                                const ReplicaReport& primary) const;
  // The servers that have recently stalled or reached a limit while they joined the shard.
  std::vector<ServerId> list_avoided_servers(const ReplicaReport& primary) const;
  // The preferred members that are not members, but accept this replica again.
  std::vector<ServerId> list_returned_servers(ShardId shard) const;
  // Whether all members are up and active, and no member change is running or due.
  bool is_stable(ShardId shard) const;
  void count_replicas(ShardId shard);
  void exclude_from_rebalancing(const ShardEntry& entry);
  void set_change(ShardEntry& entry, std::optional<ServerId> leaving, ServerId joining);
  void raise_epoch(ShardEntry& entry, ServerId primary);

  ClusterMap& map_;
  uint32_t shards_per_server_;
  const ServerMonitor& monitor_;
  std::vector<uint32_t> primary_counts_;  // Indexed by ServerId, as are the next two.
  std::vector<uint32_t> replica_counts_;
  // The server belongs to an unstable shard, so its replica count may be about to change.
  std::vector<bool> is_excluded_from_rebalancing_;
  std::vector<ServerId> accepting_servers_;  // For which accepts_replicas holds.
  ReplicaCapacity capacity_{map_, monitor_};
  // The active servers that accept replicas, by failure domain, in ascending replica count.
  // The domains are in the order of their first servers.
  std::vector<std::vector<ServerId>> destinations_;
  size_t destination_domain_count_ = 0;
  uint32_t min_destination_replica_count_ = 0;
  std::optional<ServerId> failed_server_;  // Of the last failover in this plan.
};

}  // namespace canopy
