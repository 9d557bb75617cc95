// Decides when `cluster up` has finished.
#pragma once

#include "cli/cluster/cluster_layout.h"

namespace canopy {

// Creates the cluster if `layout` has its creation marker. Waits until every shard serves, and
// then, for a limited time, until every replica has caught up and every server has its own shards.
// Throws if a process exits, or after a timeout.
void wait_until_serving(const ClusterLayout& layout);

}  // namespace canopy
