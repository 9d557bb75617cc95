// Rounds of a random simulation that combine faults, or need an operator.
#pragma once

#include "simulation/random_workload.h"

namespace canopy::simulation {

// Runs one of: a restart or a drain during a lasting broken link or hung disk, a start of all
// servers on old disks or without one of them, and the loss of etcd's data. The cluster is
// quiescent before and after. Adds the kind of the round to `counts`. Throws SimulationFailure.
void run_recovery_round(SimulatedCluster& cluster, Random& random, RandomWorkload& workload,
                        TracePointCounts& counts);

// The same, but always a start of all servers.
void run_cold_start_round(SimulatedCluster& cluster, Random& random, RandomWorkload& workload,
                          TracePointCounts& counts);

}  // namespace canopy::simulation
