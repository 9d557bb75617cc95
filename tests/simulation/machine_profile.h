// The costs and delays of the machines that a simulated replay stands for. See
// journal/simulator-costs.md for the measurements behind them.
#pragma once

#include <map>

#include "simulation/simulated_host.h"

namespace canopy::simulation {

struct MachineProfile {
  CpuSettings server_cpu;
  Nanoseconds packet_ns = 0;  // In a machine's PacketQueue.
  NetworkSettings network;
};

// By name.
const std::map<std::string, MachineProfile>& list_machine_profiles();

}  // namespace canopy::simulation
