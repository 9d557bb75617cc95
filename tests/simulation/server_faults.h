// Faults of one server that last until they are repaired.
#pragma once

#include "simulation/simulated_cluster.h"

namespace canopy::simulation {

enum class ServerFault : uint8_t {
  kKill,
  kPowerLoss,
  kPause,
  kRepeatedPauses,  // 600 ms of every 2 s.
  kSlowCpu,         // Each cost in CpuSettings is five times as high.
  kSlowDisk,        // Each sync takes 100 ms longer.
  kSlowNetwork,     // Each packet that it sends takes 20 ms longer.
  kBrokenLink,      // It receives no packet from the next server.
};

inline constexpr std::array kSlowServerFaults = {ServerFault::kRepeatedPauses,
                                                 ServerFault::kSlowCpu, ServerFault::kSlowDisk,
                                                 ServerFault::kSlowNetwork};

// By name.
const std::map<std::string, ServerFault>& list_server_faults();

// Returns the function that repairs the fault. Both may be called from a Scheduler event.
std::function<void()> inject_server_fault(SimulatedCluster& cluster, ServerId server,
                                          ServerFault fault);

}  // namespace canopy::simulation
