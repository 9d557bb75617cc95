#include "client/admin/cluster_health.h"

#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "client/admin/replica_checker.h"
#include "client/admin/shard_outage.h"
#include "model/backup_messages.h"
#include "model/controller_problem.h"
#include "model/failure_domains.h"
#include "replication/membership.h"

namespace canopy {
namespace {

constexpr Nanoseconds kMaxClockOffsetNs = kSecond;
constexpr size_t kMaxListedFindingCount = 20;
constexpr size_t kListedCountPerKind = 3;

using Statuses = std::vector<std::optional<ServerStatus>>;

// A server's own limit has its finding in `assess_capacity`.
void assess_enforced_capacity(const ReplicaStatus& primary, const ShardEntry& entry,
                              const Statuses& statuses, std::vector<HealthFinding>& findings) {
  const auto is_limited = [&](ServerId server) {
    return server < statuses.size() && statuses[server] &&
           statuses[server]->capacity.get_level() >= CapacityLevel::kShedding;
  };
  if (primary.capacity_level < CapacityLevel::kShedding ||
      absl::c_any_of(entry.members, is_limited))
    return;
  findings.push_back(
      {Health::kDegraded,
       fmt::format(
           "shard {} {}, because a member last reported a lack of memory or disk space",
           primary.shard,
           primary.capacity_level >= CapacityLevel::kFull ? "refuses creates" : "sheds ranges"),
       "wait for that member's next heartbeat"});
}

// With fewer than three failure domains, sharing one is no fault.
void assess_placement(const ClusterMap& map, std::vector<HealthFinding>& findings) {
  std::vector<ServerId> servers;
  for (ServerId server = 0; server < map.servers.size(); ++server) {
    if (!map.servers[server].is_drained()) servers.push_back(server);
  }
  const size_t domain_count = count_domains(map.servers, servers);
  std::vector<ShardId> exposed_shards;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ShardEntry& entry = map.shards[shard];
    if (count_domains(map.servers, entry.members) < std::min(entry.members.size(), domain_count))
      exposed_shards.push_back(shard);
    // A shard that lacks a member has its own finding.
    if (!entry.change || !entry.change->leaving) continue;
    findings.push_back({Health::kDegraded,
                        fmt::format("shard {} is moving a replica from server {} to server {}",
                                    shard, *entry.change->leaving, entry.change->joining),
                        "wait; if it does not end, see the active controller's log"});
  }
  if (exposed_shards.empty()) return;
  findings.push_back(
      {Health::kDegraded,
       fmt::format(
           "shard {} has several replicas in one failure domain, whose outage would stop it",
           fmt::join(exposed_shards, ", ")),
       "wait for the replicas to move; if they do not, start or add servers in the smallest "
       "failure "
       "domain, or free their memory"});
}

void assess_capacity(ServerId server, const Capacity& capacity,
                     std::vector<HealthFinding>& findings) {
  const auto add_finding = [&](const std::string& cause, const std::string& effect,
                               std::string next_step) {
    findings.push_back({Health::kDegraded,
                        fmt::format("server {} {}, so its shards {}", server, cause, effect),
                        std::move(next_step)});
  };
  const auto describe_effect = [](const ResourceUsage& usage) {
    return usage.get_level() == CapacityLevel::kFull ? "refuse creates" : "shed ranges";
  };
  const auto assess_limit = [&](const char* name, const ResourceUsage& usage) {
    if (usage.get_level() < CapacityLevel::kShedding) return;
    add_finding(fmt::format("uses {} MiB of its {} limit of {} MiB", usage.used_bytes >> 20, name,
                            usage.limit_bytes >> 20),
                describe_effect(usage),
                "delete files, add servers, unpin subtrees or raise the limit");
  };
  assess_limit("memory", capacity.memory);
  const char* next_step =
      "free space on the file system of its data directory; no restart is needed";
  if (capacity.is_disk_exhausted()) {
    add_finding("has a full file system",
                "refuse creates, and all changes unless two members have space", next_step);
  } else if (capacity.disk.limit_bytes <
             compute_disk_limit(capacity.disk.used_bytes, capacity.free_disk_bytes)) {
    assess_limit("disk", capacity.disk);
  } else if (capacity.disk.get_level() >= CapacityLevel::kShedding) {
    add_finding(fmt::format("has only {} MiB of free disk space beside its {} MiB of data, too "
                            "little for the next checkpoint",
                            capacity.free_disk_bytes >> 20, capacity.disk.used_bytes >> 20),
                describe_effect(capacity.disk), next_step);
  }
}

// Controllers with the same problem share a finding.
void assess_controllers(const Statuses& controllers, std::vector<HealthFinding>& findings) {
  std::map<std::string, std::vector<size_t>> indexes_by_problem;
  std::vector<size_t> silent_indexes;
  size_t faulty_count = 0;
  for (size_t index = 0; index < controllers.size(); ++index) {
    const std::optional<ServerStatus>& status = controllers[index];
    if (status && status->problem.empty()) continue;
    (status ? indexes_by_problem[status->problem] : silent_indexes).push_back(index);
    ++faulty_count;
  }
  if (faulty_count > 0 && faulty_count == controllers.size() &&
      !indexes_by_problem.contains(kSlowEtcdProblem)) {
    findings.push_back(
        {Health::kDegraded,
         "no controller can change the cluster map, so no failover or restart is possible",
         "stop no server until this is repaired"});
  }
  // With two working controllers, any one machine can still be stopped.
  const Health severity =
      controllers.size() - faulty_count >= 2 ? Health::kHealthy : Health::kDegraded;
  if (!silent_indexes.empty()) {
    findings.push_back(
        {severity, fmt::format("controller {} does not answer", fmt::join(silent_indexes, ", ")),
         "check its log and its network, and restart it"});
  }
  for (const auto& [problem, indexes] : indexes_by_problem) {
    const char* state = problem == kSlowEtcdProblem ? "delayed" : "blocked";
    findings.push_back(
        {severity, fmt::format("controller {} is {}: {}", fmt::join(indexes, ", "), state, problem),
         "see its log"});
  }
}

HealthFinding describe_missing_map(const Statuses& servers, const Statuses& controllers) {
  const auto count_answers = [](const Statuses& statuses) {
    return absl::c_count_if(statuses, [](const auto& status) { return status.has_value(); });
  };
  return {
      Health::kUnavailable,
      fmt::format(
          "{} of {} controllers and {} of {} configured servers answer, but none has a cluster map",
          count_answers(controllers), controllers.size(), count_answers(servers), servers.size()),
      "repair what the next findings name"};
}

const BrokenLink* find_broken_link(const ServerStatus& status, ServerId peer) {
  const auto link = std::ranges::find(status.broken_links, peer, &BrokenLink::peer);
  return link == status.broken_links.end() ? nullptr : &*link;
}

void assess_links(ServerId server, const Statuses& statuses, std::vector<HealthFinding>& findings) {
  const ServerStatus& status = *statuses[server];
  for (const BrokenLink& link : status.broken_links) {
    const ServerId peer = link.peer;
    if (peer < server && statuses[peer] && find_broken_link(*statuses[peer], server)) continue;
    findings.push_back(
        {Health::kDegraded,
         fmt::format("the link between server {} and server {} is broken, so their shards "
                     "communicate through server {}",
                     std::min(server, peer), std::max(server, peer), link.relay),
         "check the network between the two, and stop no server until it is repaired"});
  }
  for (const uint32_t controller : status.relayed_controllers) {
    findings.push_back({Health::kDegraded,
                        fmt::format("controller {} hears server {} only through other servers",
                                    controller, server),
                        "check the network between the two"});
  }
  if (status.request_relay) {
    findings.push_back({Health::kDegraded,
                        fmt::format("this host reaches server {} only through server {}", server,
                                    *status.request_relay),
                        "check the network between this host and that server"});
  }
  if (status.relayed_client_count > 0) {
    findings.push_back(
        {Health::kDegraded,
         fmt::format("{} client processes reach server {} only through other servers",
                     status.relayed_client_count, server),
         "check the network between the clients and that server"});
  }
}

// A replica that is moving has its finding in assess_placement.
void assess_drain(const ClusterMap& map, ServerId server, std::vector<HealthFinding>& findings) {
  std::vector<ShardId> shards;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ShardEntry& entry = map.shards[shard];
    if (!entry.change && contains_server(list_hosts(entry), server)) shards.push_back(shard);
  }
  if (shards.empty()) return;
  findings.push_back(
      {Health::kDegraded,
       fmt::format("server {} is draining, but still a member of shard {}: {}", server,
                   fmt::join(shards, ", "), kNoReplacementCause),
       fmt::format("keep the server; if this persists, add a server, delete files or "
                   "run `canopy server undrain {}`",
                   server)});
}

void assess_server(const ClusterMap& map, ServerId server, const Statuses& statuses,
                   std::vector<HealthFinding>& findings) {
  const ServerEntry& entry = map.servers[server];
  const std::optional<ServerStatus>& status = statuses[server];
  const auto add_finding = [&](const std::string& cause, std::string next_step) {
    findings.push_back(
        {Health::kDegraded, fmt::format("server {} {}", server, cause), std::move(next_step)});
  };
  if (!status) {
    return add_finding(
        fmt::format("({}) {}", entry.address, entry.is_up ? "does not answer" : "is down"),
        fmt::format("check its log and its network, and restart it (in a local cluster: kill -9 "
                    "the process in DIR/server-{0}/pid if it still runs, then canopy cluster start "
                    "DIR --server {0})",
                    server));
  }
  if (!status->problem.empty()) add_finding("is blocked: " + status->problem, "read its log");
  if (!entry.is_up) {
    add_finding("answers, but the controllers do not hear it", "check its network to them");
  }
  if (entry.mode == ServerMode::kRestarting) {
    add_finding("is marked for a restart, so other servers run its shards",
                fmt::format("wait for `canopy server restart`; if it was interrupted, restart the "
                            "server or run `canopy server undrain {}`",
                            server));
  }
  if (entry.is_slow) {
    add_finding("is slow or has failed repeatedly, so other servers run its shards",
                "check its CPU, disk and network; the active controller's log has the measurement. "
                "It gets its shards back after a backoff or a restart");
  }
  if (std::abs(status->clock_offset_ns) > kMaxClockOffsetNs) {
    add_finding(fmt::format("has a clock that is {:.1f} s {} those of its peers",
                            static_cast<double>(std::abs(status->clock_offset_ns)) / kSecond,
                            status->clock_offset_ns > 0 ? "ahead of" : "behind"),
                "synchronize the clocks; meanwhile timestamps follow the majority");
  }
  assess_capacity(server, status->capacity, findings);
  assess_links(server, statuses, findings);
  for (ShardId shard = 0; shard < map.shards.size() && status->problem.empty(); ++shard) {
    if (absl::c_linear_search(map.shards[shard].members, server) &&
        find_replica_status(statuses, server, shard) == nullptr) {
      add_finding(fmt::format("has no replica of shard {} yet", shard),
                  "wait, and stop no other member of that shard meanwhile");
    }
  }
  for (const ReplicaStatus& replica : status->replicas) {
    // Its own advice would be to start the primary.
    if (replica.shard < map.shards.size() &&
        find_broken_link(*status, map.shards[replica.shard].primary))
      continue;
    if (!replica.problem.empty() && replica.state != ReplicaState::kRecovering) {
      add_finding(fmt::format("reports for shard {}: {}", replica.shard, replica.problem),
                  "read its log");
    } else if (replica.shard < map.shards.size()
                   ? is_catching_up(map.shards[replica.shard], statuses, server, replica)
                   : replica.state == ReplicaState::kCatchingUp) {
      add_finding(fmt::format("is catching up on shard {}", replica.shard),
                  "wait, and stop no other member of that shard meanwhile");
    }
  }
}

}  // namespace

bool has_unfinished_restore(const Statuses& statuses) {
  return absl::c_any_of(statuses, [](const std::optional<ServerStatus>& status) {
    return status &&
           absl::c_any_of(status->replicas, std::mem_fn(&ReplicaStatus::has_unfinished_restore));
  });
}

bool is_catching_up(const ShardEntry& entry, const Statuses& statuses, ServerId server,
                    const ReplicaStatus& replica) {
  if (replica.state == ReplicaState::kCatchingUp) return true;
  const ReplicaStatus* primary = find_replica_status(statuses, entry.primary, replica.shard);
  return primary != nullptr && contains_server(primary->lagging_backups, server);
}

std::string describe_missing_members(const ShardEntry& entry, size_t server_count) {
  const size_t expected_count = std::min(kMaxMemberCount, server_count);
  if (entry.members.empty() || entry.members.size() >= expected_count) return {};
  return fmt::format("has only {} of {} replicas", entry.members.size(), expected_count);
}

std::vector<HealthFinding> assess_health(const ClusterMap& map, const Statuses& statuses,
                                         const Statuses& controllers) {
  std::vector<HealthFinding> findings;
  if (map.shards.empty()) findings.push_back(describe_missing_map(statuses, controllers));
  if (!map.shards.empty() && map.shards.front().is_frozen) {
    findings.push_back({Health::kUnavailable, "all shards are frozen for a repair",
                        "wait for it, or run `canopy fsck --repair` if it was interrupted"});
  }
  if (has_unfinished_restore(statuses)) {
    findings.push_back({Health::kUnavailable, kUnfinishedRestoreCause, kUnfinishedRestoreAdvice});
  }
  absl::c_move(describe_shard_outages(map, statuses), std::back_inserter(findings));
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ShardEntry& entry = map.shards[shard];
    if (is_shard_serving(map, shard, statuses))
      assess_enforced_capacity(*find_replica_status(statuses, entry.primary, shard), entry,
                               statuses, findings);
    const std::string cause = describe_missing_members(entry, map.servers.size());
    if (cause.empty()) continue;
    findings.push_back({Health::kDegraded, fmt::format("shard {} {}", shard, cause),
                        entry.change
                            ? "wait, and stop no other member of that shard meanwhile"
                            : "start, undrain or add a server, and stop no other one meanwhile"});
  }
  assess_placement(map, findings);
  assess_controllers(controllers, findings);
  for (ServerId server = 0; server < std::min(statuses.size(), map.servers.size()); ++server) {
    if (map.servers[server].is_drained()) assess_drain(map, server, findings);
    // A drained server keeps a replica with lost commits, and reports it.
    const bool has_problem = statuses[server] && absl::c_any_of(statuses[server]->replicas,
                                                                [](const ReplicaStatus& replica) {
                                                                  return !replica.problem.empty();
                                                                });
    if (has_finished_drain(map, server) && !has_problem) continue;
    assess_server(map, server, statuses, findings);
  }
  absl::c_stable_sort(findings, [](const HealthFinding& left, const HealthFinding& right) {
    return left.severity > right.severity;
  });
  return findings;
}

std::vector<HealthFinding> condense_findings(const std::vector<HealthFinding>& findings) {
  if (findings.size() <= kMaxListedFindingCount) return findings;
  // An address in parentheses differs in more than its digits.
  const auto get_kind = [](const HealthFinding& finding) {
    std::string kind;
    int depth = 0;
    for (const char character : finding.cause) {
      depth += character == '(' ? 1 : character == ')' ? -1 : 0;
      if (depth == 0 && absl::ascii_isalpha(character)) kind += character;
    }
    return kind;
  };
  std::map<std::string, size_t> total_counts;
  for (const HealthFinding& finding : findings) ++total_counts[get_kind(finding)];
  std::map<std::string, size_t> listed_counts;
  std::vector<HealthFinding> condensed;
  for (const HealthFinding& finding : findings) {
    const std::string kind = get_kind(finding);
    if (++listed_counts[kind] > kListedCountPerKind) continue;
    condensed.push_back(finding);
    if (listed_counts[kind] < kListedCountPerKind || total_counts[kind] == kListedCountPerKind)
      continue;
    condensed.push_back(
        {finding.severity,
         fmt::format("{} more like the previous finding", total_counts[kind] - kListedCountPerKind),
         "run `canopy status --all`"});
  }
  return condensed;
}

const char* get_health_name(const std::vector<HealthFinding>& findings) {
  const Health health = findings.empty() ? Health::kHealthy : findings[0].severity;
  return std::array{"healthy", "degraded", "unavailable"}.at(static_cast<size_t>(health));
}

}  // namespace canopy
