#include "controller/server_planner.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kServersPerSlowServer = 8;
// More have a common cause, to which their handovers would add.
constexpr size_t kMaxSlowServerCount = 16;

}  // namespace

void plan_server(Plan& plan, ServerId server, const ServerMonitor& monitor) {
  ServerEntry& entry = plan.map.servers[server];
  const ServerReport* report = monitor.find_report(server);
  if (report != nullptr &&
      (entry.changed_version == 0 || report->incarnation != entry.incarnation)) {
    entry = {.address = report->address,
             .failure_domain = report->failure_domain,
             .is_up = true,
             .incarnation = report->incarnation,
             .mode = entry.is_drained() ? ServerMode::kDrained : ServerMode::kActive};
    plan.events.push_back(fmt::format("server {}: registered at {}", server, entry.address));
    plan.justifies_takeover = true;
  } else if (entry.is_up && monitor.is_confirmed_down(server)) {
    entry.is_up = false;
    plan.events.push_back(fmt::format("server {}: down", server));
  } else if (report != nullptr && refutes_down_mark(*report, entry)) {
    entry.is_up = true;
    plan.events.push_back(fmt::format("server {}: up", server));
    plan.justifies_takeover = true;
  } else {
    return;
  }
  entry.changed_version = plan.map.version;
}

// The servers that take over the shards of slow ones must be able to carry them.
void plan_slow_servers(Plan& plan, const ServerMonitor& monitor, bool is_enabled) {
  const PrimaryPolicy& policy = monitor.get_primary_policy();
  std::vector<ServerEntry>& servers = plan.map.servers;
  const size_t max_slow_count =
      std::clamp<size_t>(servers.size() / kServersPerSlowServer, 1, kMaxSlowServerCount);
  size_t slow_count = absl::c_count_if(
      servers, [](const ServerEntry& entry) { return entry.is_slow && entry.is_up; });
  for (ServerId server = 0; server < servers.size(); ++server) {
    ServerEntry& entry = servers[server];
    const std::optional<std::string>& fault = policy.find_fault(server);
    if (entry.is_slow && policy.has_recovered(server)) {
      plan.events.push_back(fmt::format("server {}: no longer slow", server));
    } else if (!entry.is_slow && fault && is_enabled && !policy.has_failover_storm() &&
               slow_count < max_slow_count && entry.changed_version != plan.map.version) {
      mark_trace_point("controller.mark_slow_server");
      ++slow_count;
      plan.events.push_back(fmt::format("server {}: slow, because {}", server, *fault));
    } else {
      continue;
    }
    entry.is_slow = !entry.is_slow;
    entry.changed_version = plan.map.version;
    plan.justifies_takeover = true;
  }
}

}  // namespace canopy
