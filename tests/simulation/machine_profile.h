// The costs and delays of the machines that a simulated replay stands for. See
// journal/simulator-costs.md for the measurements behind them.
#pragma once

#include <map>

#include "simulation/simulated_host.h"

namespace canopy::simulation {

struct MachineKind {
  PacketQueueSettings packets;
  Nanoseconds minimum_sync_ns = 0;
  Nanoseconds maximum_sync_ns = 0;
};

struct MachineProfile {
  CpuSettings server_cpu;
  NetworkSettings network;
  // Each element stands for an equal share of the machines, which the seed selects.
  std::vector<MachineKind> servers;
  std::vector<MachineKind> clients;
};

// By name.
const std::map<std::string, MachineProfile>& list_machine_profiles();

}  // namespace canopy::simulation
