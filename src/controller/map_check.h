// The invariants of the cluster map, which a controller checks before it stores one.
#pragma once

#include <string>

#include "model/cluster_map.h"

namespace canopy {

// Describes an invariant that `next` violates as the successor of `previous`, or returns the empty
// string. An entry may keep a defect that an earlier release has stored, so that its shard can fail
// over until the planner has corrected it.
std::string find_map_defect(const ClusterMap& previous, const ClusterMap& next);

}  // namespace canopy
