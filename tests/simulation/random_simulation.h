// One random run: settings, workload and faults from a seed, followed by all checks.
#pragma once

#include "simulation/simulated_cluster.h"

namespace canopy::simulation {

struct SimulationResult {
  uint64_t traffic_digest = 0;  // Equal for two runs of one seed and one build.
  // Of trace points, of injected faults ("fault.*") and of calls ("call.*").
  TracePointCounts counts;
};

struct SimulationMode {
  bool is_verbose = false;
  // Selects the slowest servers, the smallest fragments and large records, whatever the seed draws.
  bool is_congested = false;
  // Runs the rounds of random_recovery.h instead of the FaultInjector, on at least three servers.
  bool is_recovery = false;
  // Adds a FeatureWorkload, and a start of all servers to each run that can have one.
  bool has_features = false;
  // Starts with two to four shards per server, and may add more during the faults.
  bool has_several_shards = false;
};

// Throws SimulationFailure. A violated invariant of the production code aborts the process.
SimulationResult run_random_simulation(uint64_t seed, SimulationMode mode = {});

}  // namespace canopy::simulation
