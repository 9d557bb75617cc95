// canopy status.
#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "cli/client_session.h"
#include "cli/monitoring/activity_report.h"
#include "client/admin/replica_checker.h"
#include "model/enumerator_name.h"
#include "replication/membership.h"

namespace canopy {
namespace {

struct StatusArguments {
  bool is_json = false;
  bool lists_all = false;
};

struct ClusterStatus : ClusterSample {
  std::vector<HealthFinding> findings;
};

const char* get_state_name(const ReplicaStatus* replica) {
  if (replica == nullptr) return "unreachable";
  return get_enumerator_name(replica->state, {"catching_up", "backup", "recovering", "serving"});
}

const char* get_server_mode_name(const ClusterMap& map, ServerId server) {
  const ServerEntry& entry = map.servers[server];
  return entry.is_drained() && !has_finished_drain(map, server) ? "draining"
                                                                : get_mode_name(entry.mode);
}

const char* get_server_state_name(const ClusterStatus& cluster, ServerId server) {
  if (cluster.map.servers[server].mode != ServerMode::kActive)
    return get_server_mode_name(cluster.map, server);
  return cluster.servers[server] ? "up" : "down";
}

ReportJson make_server_json(const ClusterStatus& cluster, ServerId server) {
  const ServerEntry& entry = cluster.map.servers[server];
  const std::optional<ServerStatus>& status = cluster.servers[server];
  ReportJson object = {{"id", server},
                       {"address", entry.address},
                       {"failure_domain", entry.failure_domain},
                       {"is_up", status.has_value()},
                       {"mode", get_server_mode_name(cluster.map, server)},
                       {"replicas", ReportJson::array()}};
  if (!status) return object;
  object.update({{"resident_bytes", status->resident_bytes},
                 {"memory_bytes", status->capacity.memory.used_bytes},
                 {"memory_limit_bytes", status->capacity.memory.limit_bytes},
                 {"disk_bytes", status->capacity.disk.used_bytes},
                 {"disk_limit_bytes", status->capacity.disk.limit_bytes},
                 {"disk_free_bytes", status->capacity.free_disk_bytes},
                 {"log_bytes", status->log_bytes},
                 {"cpu_ns", status->cpu_ns}});
  for (const ReplicaStatus& replica : status->replicas) {
    object["replicas"].push_back({{"shard", replica.shard},
                                  {"state", get_state_name(&replica)},
                                  {"applied_index", replica.applied_index},
                                  {"entry_count", replica.entry_count}});
  }
  return object;
}

void add_shard_fields(ReportJson& object, const ShardStatus& status) {
  object.update({{"is_balancer_paused", status.is_balancer_paused},
                 {"move_count", status.exports.size()},
                 {"waiting_count", status.waiting_count}});
  if (const auto& migration = status.link_migration) {
    object["link_migration"] = {{"scanned_count", migration->scanned_count},
                                {"recorded_count", migration->recorded_count}};
  }
  for (size_t table = 0; table < kTableCount; ++table) {
    object["record_counts"][kTableNames[table]] = status.record_counts.at(table);
  }
}

ReportJson make_status_json(const ClusterStatus& status) {
  ReportJson report = make_health_json(status.findings);
  report["map_version"] = status.map.version;
  report["servers"] = report["shards"] = ReportJson::array();
  for (ServerId server = 0; server < status.servers.size(); ++server) {
    report["servers"].push_back(make_server_json(status, server));
  }
  for (ShardId shard = 0; shard < status.map.shards.size(); ++shard) {
    const ShardEntry& entry = status.map.shards[shard];
    const ReplicaStatus* primary = find_replica_status(status.servers, entry.primary, shard);
    report["shards"].push_back({{"id", shard},
                                {"state", get_state_name(primary)},
                                {"epoch", entry.epoch},
                                {"primary", entry.primary},
                                {"members", entry.members}});
    if (status.shards[shard].has_answered)
      add_shard_fields(report["shards"].back(), status.shards[shard].status);
  }
  return report;
}

void print_activity(ClientSession& session, const std::vector<ShardSample>& shards) {
  size_t paused_count = 0;
  size_t move_count = 0;
  size_t waiting_count = 0;
  for (const ShardSample& shard : shards) {
    if (const auto& migration = shard.status.link_migration) {
      session.print_line(
          fmt::format("link migration: running, {} records scanned and {} links recorded so far",
                      migration->scanned_count, migration->recorded_count));
    }
    paused_count += shard.status.is_balancer_paused;
    move_count += shard.status.exports.size();
    waiting_count += shard.status.waiting_count;
  }
  if (paused_count > 0) {
    session.print_line(fmt::format("balancer: paused on {} of {} shards (canopy balancer resume)",
                                   paused_count, shards.size()));
  }
  if (move_count > 0) {
    session.print_line(fmt::format("moves in flight: {} (canopy subtree history)", move_count));
  }
  if (waiting_count > 0) {
    session.print_line(fmt::format("waiting requests: {} (canopy blocked)", waiting_count));
  }
}

// Of a large cluster, the first servers that do not run normally, and those with the most memory.
std::vector<ServerId> select_servers(const ClusterStatus& cluster, bool lists_all) {
  std::vector<ServerId> servers(cluster.servers.size());
  absl::c_iota(servers, 0);
  if (lists_all || servers.size() <= kMaxFullyListedServerCount) return servers;
  const auto normal_begin = absl::c_stable_partition(servers, [&](ServerId server) {
    return !cluster.servers[server] || cluster.map.servers[server].is_slow ||
           cluster.map.servers[server].mode != ServerMode::kActive;
  });
  std::ranges::stable_sort(normal_begin, servers.end(), std::greater(), [&](ServerId server) {
    return cluster.servers[server]->resident_bytes;
  });
  servers.erase(
      std::min(normal_begin - servers.begin(), kSelectedServerCount / 2) + servers.begin(),
      normal_begin);
  servers.resize(std::min<size_t>(servers.size(), kSelectedServerCount));
  return servers;
}

void print_server_totals(ClientSession& session, const ClusterStatus& cluster) {
  std::map<std::string_view, size_t> counts;
  for (ServerId server = 0; server < cluster.servers.size(); ++server)
    ++counts[get_server_state_name(cluster, server)];
  std::vector<std::string> parts;
  parts.reserve(counts.size());
  for (const auto& [state, count] : counts) parts.push_back(fmt::format("{} {}", count, state));
  session.print_line(
      fmt::format("\n{} servers: {}. Faulty ones and the largest follow; --all lists every one.",
                  cluster.servers.size(), fmt::join(parts, ", ")));
}

void print_status_text(ClientSession& session, const ClusterStatus& cluster, bool lists_all) {
  session.print_line(fmt::format("health: {}", get_health_name(cluster.findings)));
  for (const HealthFinding& finding :
       lists_all ? cluster.findings : condense_findings(cluster.findings)) {
    session.print_line(
        fmt::format("  {}\n    next step: {}", format_name(finding.cause), finding.next_step));
  }
  if (cluster.servers.empty()) return;
  print_activity(session, cluster.shards);
  const std::vector<ServerId> servers = select_servers(cluster, lists_all);
  if (servers.size() < cluster.servers.size()) print_server_totals(session, cluster);
  static constexpr std::string_view kRowFormat = "{:>6}  {:10}  {:21}  {:>11}  {:>10}  {:10}  {}";
  session.print_line("\n" + fmt::format(kRowFormat, "SERVER", "STATE", "ADDRESS", "ENTRIES",
                                        "MEMORY MiB", "PRIMARY OF", "BACKUP OF"));
  for (const ServerId server : servers) {
    const ServerStatus status = cluster.servers[server].value_or(ServerStatus());
    std::vector<ShardId> primary_shards;
    std::vector<ShardId> backup_shards;
    uint64_t entry_count = 0;
    for (const ReplicaStatus& replica : status.replicas) {
      const bool is_primary = replica.state >= ReplicaState::kRecovering;
      (is_primary ? primary_shards : backup_shards).push_back(replica.shard);
      if (is_primary) entry_count += replica.entry_count;
    }
    session.print_line(
        fmt::format(kRowFormat, server, get_server_state_name(cluster, server),
                    cluster.map.servers[server].address, entry_count, status.resident_bytes >> 20,
                    fmt::to_string(fmt::join(primary_shards, ",")), fmt::join(backup_shards, ",")));
  }
}

ClusterStatus fetch_cluster_status(ClientSession& session) {
  BlockingClient& client = session.get_client();
  const auto has_map = [&] { return client.get_core().get_cluster_map().version != 0; };
  client.wait_until(has_map, client.get_monotonic_ns() + kPollTimeoutNs);
  if (!has_map()) {
    const auto [servers, controllers] = client.fetch_process_statuses(kPollTimeoutNs);
    uint64_t map_version = 0;
    bool has_answer = false;
    for (const auto* statuses : {&servers, &controllers}) {
      for (const std::optional<ServerStatus>& status : *statuses) {
        has_answer |= status.has_value();
        if (status) map_version = std::max(map_version, status->map_version);
      }
    }
    if (has_answer && map_version == 0) return {{}, assess_health({}, servers, controllers)};
  }
  ClusterStatus status{session.take_sample({GetShardStatus{}})};
  status.findings = assess_health(status.map, status.servers, status.controllers);
  return status;
}

void run_status(ClientSession& session, const StatusArguments& arguments) {
  const ClusterStatus status = fetch_cluster_status(session);
  arguments.is_json ? session.print_json(make_status_json(status))
                    : print_status_text(session, status, arguments.lists_all);
}

void add_status_command(CLI::App& program, const GlobalOptions& global_options) {
  const SessionCommands<StatusArguments> commands{&program, &global_options};
  commands.add_report("status", "Show the cluster's health and its servers", run_status)
      ->add_flag("--all", commands.arguments->lists_all, "List every finding and server");
}

const CommandGroup kStatusCommand(add_status_command);

}  // namespace
}  // namespace canopy
