#include "controller/planner.h"

#include <fmt/core.h>

#include "controller/placement.h"
#include "controller/server_planner.h"
#include "controller/shard_planner.h"
#include "replication/membership.h"

namespace canopy {
namespace {

// Admits the servers with the next ids, if enough are up for the replicas of their shards.
void add_servers(ClusterMap& map, const ServerMonitor& monitor) {
  size_t up_count = absl::c_count_if(monitor.get_reports(), [&](const auto& report) {
    return report.first < map.servers.size() && !map.servers[report.first].is_drained();
  });
  while (monitor.is_up(map.servers.size()) &&
         ++up_count >= std::min(kMaxMemberCount, map.servers.size() + 1)) {
    map.servers.emplace_back();
  }
}

// A registration can let a restarted shard recover, so the same plan must decide on its suspension.
// That takes the reports of its other members, which a controller may lack just after its start.
bool needs_more_reports(const ClusterMap& map, const ServerMonitor& monitor) {
  if (monitor.has_waited_for_reports()) return false;
  const auto is_unregistered = [&](ServerId member) {
    const ServerReport* report = monitor.find_report(member);
    return report != nullptr && report->incarnation != map.servers[member].incarnation;
  };
  const auto is_report_pending = [&](ServerId member) {
    return map.servers[member].is_up && !monitor.is_up(member) && !monitor.is_down(member);
  };
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const auto is_eligible = [&](ServerId member) {
      const ReplicaReport* replica = monitor.find_replica(member, shard);
      return replica != nullptr && replica->is_eligible;
    };
    const std::vector<ServerId>& members = map.shards[shard].members;
    if (absl::c_any_of(members, is_unregistered) && absl::c_any_of(members, is_report_pending) &&
        absl::c_none_of(members, is_eligible)) {
      return true;
    }
  }
  return false;
}

void plan_shards(Plan& plan, const ServerMonitor& monitor) {
  ShardPlanner planner(plan.map, monitor);
  for (ShardId shard = 0; shard < plan.map.shards.size(); ++shard) {
    const std::optional<std::string> reason = planner.plan_shard(shard);
    if (!reason) continue;
    ShardEntry& entry = plan.map.shards[shard];
    entry.changed_version = plan.map.version;
    plan.events.push_back(fmt::format("shard {}, epoch {}, primary {}: {}", shard, entry.epoch,
                                      entry.primary, *reason));
    plan.justifies_takeover = true;
  }
  while (plan.map.shards.size() < plan.map.servers.size()) planner.add_shard();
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
        *primary->sessions ==
            SessionSummary{entry.data_directory_id, entry.max_session_timeout_ms}) {
      continue;
    }
    entry.data_directory_id = primary->sessions->data_directory_id;
    entry.max_session_timeout_ms = primary->sessions->max_timeout_ms;
    entry.changed_version = plan.map.version;
    plan.events.push_back(
        fmt::format("shard {}: recorded data_directory_id={} max_session_timeout_ms={}", shard,
                    entry.data_directory_id, entry.max_session_timeout_ms));
    plan.justifies_takeover = true;
  }
}

// Returns whether the plan has changed.
bool record_commits(Plan& plan, const ServerMonitor& monitor, bool records_all_commits) {
  bool is_changed = false;
  for (ShardId shard = 0; shard < plan.map.shards.size(); ++shard) {
    ShardEntry& entry = plan.map.shards[shard];
    const LogPosition committed = monitor.get_committed_position(shard);
    if (committed <= LogPosition{entry.committed_epoch, entry.committed_index} ||
        committed.epoch > entry.epoch) {
      continue;
    }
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

std::optional<Plan> plan_next_map(const ClusterMap& map, const ServerMonitor& monitor,
                                  const ControllerSettings& settings, bool records_all_commits) {
  if (needs_more_reports(map, monitor)) return std::nullopt;
  const bool is_new_cluster = map.version == 0;
  Plan plan{.map = map};
  ++plan.map.version;
  if (is_new_cluster) plan.map.servers.resize(settings.initial_server_count);
  add_servers(plan.map, monitor);

  for (ServerId server = 0; server < plan.map.servers.size(); ++server) {
    // Placement needs every failure domain, and any one server may hold data that etcd has lost.
    if (is_new_cluster && monitor.find_report(server) == nullptr) return std::nullopt;
    plan_server(plan, server, monitor);
  }
  if (is_new_cluster) {
    for (std::vector<ServerId>& members : place_initial_shards(plan.map.servers)) {
      plan.map.shards.push_back(make_new_shard(plan.map, std::move(members)));
    }
  } else {
    plan_slow_servers(plan, monitor, settings.is_failover_adaptive);
    plan_shards(plan, monitor);
    restore_freeze(plan, monitor);
    record_sessions(plan, monitor);
  }
  const bool has_new_commits =
      !is_new_cluster && record_commits(plan, monitor, records_all_commits);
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
