// A tree with nested quotas, a trash, hard links, a sealed directory and a written file.
#pragma once

#include "simulation/simulated_cluster.h"

namespace canopy::fuzz {

// Each call yields the same inode numbers and handles. /q/b lies on shard 1, if that exists.
void create_policy_tree(simulation::SimulatedCluster& cluster);

}  // namespace canopy::fuzz
