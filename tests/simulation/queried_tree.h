// Reads a tree with the queries of `fs find` and `fs du`.
#pragma once

#include "base/result.h"
#include "simulation/simulated_script.h"

namespace canopy::simulation {

// By the path relative to the top, which starts with a slash. Omits the top.
using QueriedTree = std::map<std::string, Attributes>;

// Returns an error of either query. Throws SimulationFailure unless their results agree, so no name
// may change meanwhile. Compares the sizes only in a snapshot.
Result<QueriedTree> query_tree(BlockingClient& client, const std::string& top);

}  // namespace canopy::simulation
