#include "controller/planner.h"

#include <fmt/core.h>

#include "controller/cold_start_barrier.h"
#include "controller/placement.h"
#include "controller/server_planner.h"
#include "controller/shard_planner.h"
#include "replication/log_history.h"
#include "replication/membership.h"

namespace canopy {
namespace {

// Admits the servers with the next ids, if enough are up for the replicas of their shards.
void add_servers(ClusterMap& map, uint32_t shards_per_server, const ServerMonitor& monitor) {
  if (has_waiting_shard(map)) return;  // A new shard could start on disks that will be replaced.
  size_t up_count = absl::c_count_if(monitor.get_reports(), [&](const auto& report) {
    return report.first < map.servers.size() && !map.servers[report.first].is_drained();
  });
  while (monitor.is_up(map.servers.size()) &&
         (map.servers.size() + 1) * shards_per_server <= kMaxClusterShardCount &&
         ++up_count >= std::min(kMaxMemberCount, map.servers.size() + 1)) {
    map.servers.emplace_back();
  }
}

void plan_shards(Plan& plan, uint32_t shards_per_server, const ServerMonitor& monitor) {
  ShardPlanner planner(plan.map, shards_per_server, monitor);
  for (ShardId shard = 0; shard < plan.map.shards.size(); ++shard) {
    const std::optional<std::string> reason = planner.plan_shard(shard);
    if (!reason) continue;
    ShardEntry& entry = plan.map.shards[shard];
    entry.changed_version = plan.map.version;
    plan.events.push_back(fmt::format("shard {}, epoch {}, primary {}: {}", shard, entry.epoch,
                                      entry.primary, *reason));
    plan.justifies_takeover = true;
  }
  planner.add_missing_shards();
}

// A rebuilt map lacks the freeze of an interrupted repair, which may have followed a salvage.
void restore_freeze(Plan& plan, const ServerMonitor& monitor) {
  for (ShardId shard = 0; shard < plan.map.shards.size(); ++shard) {
    ShardEntry& entry = plan.map.shards[shard];
    const ReplicaReport* primary = monitor.find_replica(entry.primary, shard);
    if (primary == nullptr || !primary->needs_freeze ||
        primary->entry_version != entry.changed_version) {
      continue;
    }
    entry.salvaged_epoch = entry.epoch - 1;
    freeze_shards(plan.map, /*repair_id=*/0);
    plan.events.push_back(
        fmt::format("all shards are frozen, because shard {} has an unfinished repair", shard));
    plan.justifies_takeover = true;
    return;
  }
}

// A salvaged shard is frozen until its repair has used these values, and reports none meanwhile.
void record_sessions(Plan& plan, const ServerMonitor& monitor) {
  for (ShardId shard = 0; shard < plan.map.shards.size(); ++shard) {
    ShardEntry& entry = plan.map.shards[shard];
    const ReplicaReport* primary = monitor.find_replica(entry.primary, shard);
    if (primary == nullptr || !primary->sessions || primary->epoch != entry.epoch ||
        primary->entry_version != entry.changed_version || entry.is_frozen ||
        *primary->sessions == SessionSummary{entry.data_directory_id}) {
      continue;
    }
    entry.data_directory_id = primary->sessions->data_directory_id;
    entry.changed_version = plan.map.version;
    plan.events.push_back(
        fmt::format("shard {}: recorded data_directory_id={}", shard, entry.data_directory_id));
    plan.justifies_takeover = true;
  }
}

// Returns whether the plan has changed.
bool record_commits(Plan& plan, const ServerMonitor& monitor, bool records_all_commits) {
  bool is_changed = false;
  for (ShardId shard = 0; shard < plan.map.shards.size(); ++shard) {
    ShardEntry& entry = plan.map.shards[shard];
    const LogPosition committed = get_known_commit(shard, entry, monitor);
    if (committed == get_recorded_commit(entry)) continue;
    // The controllers may be stopped next, and forget the last position of a stopped primary.
    const bool is_urgent = committed.epoch > entry.committed_epoch ||
                           monitor.is_down(entry.primary) ||
                           monitor.is_commit_record_overdue(shard);
    if (!is_urgent && !records_all_commits && entry.changed_version != plan.map.version) continue;
    entry.committed_epoch = committed.epoch;
    entry.committed_index = committed.index;
    plan.justifies_takeover |= is_urgent;
    is_changed = true;
  }
  return is_changed;
}

}  // namespace

void freeze_shards(ClusterMap& map, uint64_t repair_id) {
  for (ShardEntry& entry : map.shards) {
    entry.is_frozen = true;
    entry.repair_id = repair_id;
    entry.changed_version = map.version;
  }
}

Plan plan_first_map(uint32_t server_count, uint32_t shards_per_server,
                    const ServerMonitor& monitor) {
  Plan plan{.map = {.version = 1, .servers = std::vector<ServerEntry>(server_count)}};
  add_servers(plan.map, shards_per_server, monitor);
  for (ServerId server = 0; server < plan.map.servers.size(); ++server)
    plan_server(plan, server, monitor);
  for (std::vector<ServerId>& members : place_initial_shards(plan.map.servers))
    plan.map.shards.push_back(make_new_shard(plan.map, std::move(members)));
  ShardPlanner(plan.map, shards_per_server, monitor).add_missing_shards();
  return plan;
}

std::optional<Plan> plan_next_map(const ClusterMap& map, const ServerMonitor& monitor,
                                  const ControllerSettings& settings, bool records_all_commits) {
  if (map.version == 0) return std::nullopt;
  const uint32_t shards_per_server = get_shards_per_server(map);
  Plan plan{.map = map};
  ++plan.map.version;
  add_servers(plan.map, shards_per_server, monitor);
  for (ServerId server = 0; server < plan.map.servers.size(); ++server)
    plan_server(plan, server, monitor);
  plan_slow_servers(plan, monitor, settings.is_failover_adaptive);
  plan_shards(plan, shards_per_server, monitor);
  plan_cold_starts(plan, monitor);
  restore_freeze(plan, monitor);
  record_sessions(plan, monitor);
  const bool has_new_commits = record_commits(plan, monitor, records_all_commits);
  if (plan.events.empty() && !has_new_commits) return std::nullopt;
  return plan;
}

std::optional<Plan> plan_commit_record(const ClusterMap& map, const ServerMonitor& monitor) {
  Plan plan{.map = map, .events = {"recorded the committed positions"}};
  ++plan.map.version;
  if (!record_commits(plan, monitor, /*records_all_commits=*/true)) return std::nullopt;
  return plan;
}

}  // namespace canopy
