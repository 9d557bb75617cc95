#include "simulation/server_faults.h"

namespace canopy::simulation {
namespace {

void toggle_pause(Scheduler& scheduler, SimulatedHost& host,
                  const std::shared_ptr<bool>& is_repaired, bool is_paused) {
  if (*is_repaired) return;
  host.set_paused(is_paused);
  scheduler.schedule_after((is_paused ? 600 : 1400) * kMillisecond, [=, &scheduler, &host] {
    toggle_pause(scheduler, host, is_repaired, !is_paused);
  });
}

}  // namespace

const std::map<std::string, ServerFault>& list_server_faults() {
  static const std::map<std::string, ServerFault> kFaults = {
      {"kill", ServerFault::kKill},
      {"power-loss", ServerFault::kPowerLoss},
      {"pause", ServerFault::kPause},
      {"repeated-pauses", ServerFault::kRepeatedPauses},
      {"slow-cpu", ServerFault::kSlowCpu},
      {"slow-disk", ServerFault::kSlowDisk},
      {"slow-network", ServerFault::kSlowNetwork},
      {"broken-link", ServerFault::kBrokenLink}};
  return kFaults;
}

std::function<void()> inject_server_fault(SimulatedCluster& cluster, ServerId server,
                                          ServerFault fault) {
  const NodeId node = make_server_node(server);
  SimulatedHost& host = cluster.get_host(node);
  switch (fault) {
    case ServerFault::kKill:
    case ServerFault::kPowerLoss:
      cluster.crash_server(server,
                           fault == ServerFault::kKill ? CrashKind::kKill : CrashKind::kPowerLoss);
      return [&cluster, server] { cluster.restart_server(server); };
    case ServerFault::kPause:
      host.set_paused(true);
      return [&host] { host.set_paused(false); };
    case ServerFault::kRepeatedPauses: {
      const auto is_repaired = std::make_shared<bool>(false);
      toggle_pause(cluster.get_scheduler(), host, is_repaired, true);
      return [&host, is_repaired] {
        *is_repaired = true;
        host.set_paused(false);
      };
    }
    case ServerFault::kSlowCpu:
      host.set_cpu_cost_factor(5);
      return [&host] { host.set_cpu_cost_factor(1); };
    case ServerFault::kSlowDisk:
      cluster.get_disk(server).set_extra_latency(100 * kMillisecond);
      return [&cluster, server] { cluster.get_disk(server).set_extra_latency(0); };
    case ServerFault::kSlowNetwork:
      host.get_network().set_extra_delay(20 * kMillisecond);
      return [&host] { host.get_network().set_extra_delay(0); };
    case ServerFault::kBrokenLink:
      cluster.get_network().block_link(make_server_node((server + 1) % cluster.get_server_count()),
                                       node);
      return [&cluster] { cluster.get_network().heal_partitions(); };
  }
  throw SimulationFailure("unknown ServerFault");
}

}  // namespace canopy::simulation
