#include "client/admin/cluster_health.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "client/admin/replica_checker.h"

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
    return fmt::format("restart servers {}", fmt::join(silent_members, ", "));
  }
  const ReplicaStatus* primary = find_replica_status(statuses, entry.primary, shard);
  return primary != nullptr && !primary->problem.empty()
             ? "follow that instruction, and delete no data directory (see docs/guarantees.md)"
             : "a failover takes under a second; if this persists, check the controllers and etcd";
}

void assess_shard(ShardId shard, const ShardEntry& entry, const Statuses& statuses,
                  std::vector<HealthFinding>& findings) {
  const ReplicaStatus* primary = find_replica_status(statuses, entry.primary, shard);
  if (primary != nullptr && primary->state == ReplicaState::kServing) return;
  const std::string cause = primary != nullptr && !primary->problem.empty()
                                ? primary->problem
                                : fmt::format("its primary, server {}, is {}", entry.primary,
                                              primary == nullptr ? "not reachable" : "recovering");
  findings.push_back({Health::kUnavailable,
                      fmt::format("shard {} does not serve: {}", shard, cause),
                      choose_next_step(shard, entry, statuses)});
}

void assess_server(ServerId server, const ServerEntry& entry,
                   const std::optional<ServerStatus>& status,
                   std::vector<HealthFinding>& findings) {
  const auto add_finding = [&](const std::string& cause, std::string next_step) {
    findings.push_back(
        {Health::kDegraded, fmt::format("server {} {}", server, cause), std::move(next_step)});
  };
  if (!status) {
    return add_finding(
        fmt::format("({}) {}", entry.address, entry.is_up ? "does not answer" : "is down"),
        fmt::format("check its log and its network, and restart it (in a local cluster: "
                    "canopy cluster start DIR --server {})",
                    server));
  }
  if (!status->problem.empty()) add_finding("is blocked: " + status->problem, "read its log");
  for (const auto& [name, usage] :
       {std::pair("memory", status->capacity.memory), std::pair("disk", status->capacity.disk)}) {
    if (usage.get_level() < CapacityLevel::kShedding) continue;
    add_finding(
        fmt::format("uses {} MiB of its {} limit of {} MiB, so its shards {}",
                    usage.used_bytes >> 20, name, usage.limit_bytes >> 20,
                    usage.get_level() == CapacityLevel::kFull ? "refuse creates" : "shed ranges"),
        "delete files, add servers, unpin subtrees or raise the limit");
  }
  for (const ReplicaStatus& replica : status->replicas) {
    if (!replica.problem.empty() && replica.state != ReplicaState::kRecovering) {
      add_finding(fmt::format("reports for shard {}: {}", replica.shard, replica.problem),
                  "read its log");
    } else if (replica.state == ReplicaState::kCatchingUp) {
      add_finding(fmt::format("is catching up on shard {}", replica.shard),
                  "wait, and stop no other member of that shard meanwhile");
    }
  }
}

}  // namespace

std::vector<HealthFinding> assess_health(const ClusterMap& map, const Statuses& statuses) {
  std::vector<HealthFinding> findings;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    assess_shard(shard, map.shards[shard], statuses, findings);
  }
  for (ServerId server = 0; server < statuses.size(); ++server) {
    const auto is_member = [&](const ShardEntry& entry) {
      return absl::c_linear_search(entry.members, server);
    };
    if (map.servers[server].is_drained() && absl::c_none_of(map.shards, is_member)) continue;
    assess_server(server, map.servers[server], statuses[server], findings);
  }
  return findings;
}

const char* get_health_name(const std::vector<HealthFinding>& findings) {
  const Health health = findings.empty() ? Health::kHealthy : findings[0].severity;
  return std::array{"healthy", "degraded", "unavailable"}.at(static_cast<size_t>(health));
}

}  // namespace canopy
