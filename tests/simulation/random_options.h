// Swarm testing: each run changes a random subset of the settings, so that rare branches execute.
#pragma once

#include "simulation/simulated_cluster.h"

namespace canopy::simulation {

// Appends "name=value " to `description` for each setting that it changed.
ClusterOptions draw_cluster_options(Random& random, std::string& description);

}  // namespace canopy::simulation
