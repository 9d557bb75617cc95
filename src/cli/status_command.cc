// canopy status.
#include <fmt/format.h>

#include "cli/client_session.h"
#include "client/admin/cluster_health.h"
#include "client/admin/replica_checker.h"

namespace canopy {
namespace {

constexpr Nanoseconds kClusterMapTimeout = 10 * kSecond;
constexpr Nanoseconds kServerStatusTimeout = 2 * kSecond;

struct StatusArguments {
  bool is_json = false;
};

struct ClusterStatus {
  std::vector<std::optional<ServerStatus>> servers;
  ClusterMap map;
  std::vector<HealthFinding> findings;
};

const char* get_health_name(const ClusterStatus& status) {
  const Health health = status.findings.empty() ? Health::kHealthy : status.findings[0].severity;
  return std::array{"healthy", "degraded", "unavailable"}.at(static_cast<size_t>(health));
}

const char* get_state_name(const ReplicaStatus* replica) {
  if (replica == nullptr) return "unreachable";
  return std::array{"catching_up", "backup", "recovering", "serving"}.at(
      static_cast<size_t>(replica->state));
}

const char* get_server_state_name(const ClusterStatus& cluster, ServerId server) {
  const ServerMode mode = cluster.map.servers[server].mode;
  if (mode != ServerMode::kActive) return get_mode_name(mode);
  return cluster.servers[server] ? "up" : "down";
}

ReportJson make_server_json(const ClusterStatus& cluster, ServerId server) {
  const ServerEntry& entry = cluster.map.servers[server];
  const std::optional<ServerStatus>& status = cluster.servers[server];
  ReportJson object = {{"id", server},
                       {"address", entry.address},
                       {"failure_domain", entry.failure_domain},
                       {"is_up", status.has_value()},
                       {"mode", get_mode_name(entry.mode)},
                       {"replicas", ReportJson::array()}};
  if (!status) return object;
  object.update({{"resident_bytes", status->resident_bytes},
                 {"memory_bytes", status->capacity.memory.used_bytes},
                 {"memory_limit_bytes", status->capacity.memory.limit_bytes},
                 {"disk_bytes", status->capacity.disk.used_bytes},
                 {"disk_limit_bytes", status->capacity.disk.limit_bytes},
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

ReportJson make_status_json(const ClusterStatus& status) {
  ReportJson report = {{"health", get_health_name(status)},
                       {"findings", ReportJson::array()},
                       {"map_version", status.map.version}};
  for (const HealthFinding& finding : status.findings) {
    report["findings"].push_back({{"cause", finding.cause}, {"next_step", finding.next_step}});
  }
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
  }
  return report;
}

void print_status_text(ClientSession& session, const ClusterStatus& cluster) {
  session.print_line(fmt::format("health: {}", get_health_name(cluster)));
  for (const HealthFinding& finding : cluster.findings) {
    session.print_line(
        fmt::format("  {}\n    next step: {}", format_name(finding.cause), finding.next_step));
  }
  static constexpr std::string_view kRowFormat = "{:>6}  {:10}  {:21}  {:>11}  {:>10}  {:10}  {}";
  session.print_line("\n" + fmt::format(kRowFormat, "SERVER", "STATE", "ADDRESS", "ENTRIES",
                                        "MEMORY MiB", "PRIMARY OF", "BACKUP OF"));
  for (ServerId server = 0; server < cluster.servers.size(); ++server) {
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

void run_status(ClientSession& session, const StatusArguments& arguments) {
  session.get_runtime().wait_for_cluster_map(kClusterMapTimeout);
  BlockingClient& client = session.get_client();
  ClusterStatus status{client.fetch_server_statuses(kServerStatusTimeout),
                       client.wait_for_cluster_map()};
  status.findings = assess_health(status.map, status.servers);
  arguments.is_json ? session.print_json(make_status_json(status))
                    : print_status_text(session, status);
}

void add_status_command(CLI::App& program, const GlobalOptions& global_options) {
  SessionCommands<StatusArguments>{&program, &global_options}.add_report(
      "status", "Show the cluster's health and its servers", run_status);
}

const CommandGroup kStatusCommand(add_status_command);

}  // namespace
}  // namespace canopy
