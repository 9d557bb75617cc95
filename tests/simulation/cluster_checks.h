// The checks that end a simulation. A failed one throws SimulationFailure.
#pragma once

#include "simulation/simulated_cluster.h"

namespace canopy::simulation {

// No TreeRead descends into this directory, so calls in it need not be in the history.
inline constexpr std::string_view kUncheckedDirectory = "/unchecked";

struct TreeRead {
  size_t outstanding_count = 0;
  std::string failed_call;  // Empty if every call succeeded.
  std::set<uint64_t> visited_inodes;
};
// Adds to the history a read of every entry, attribute and symlink target, and of the xattrs in
// small directories. Does not run the simulation.
std::shared_ptr<const TreeRead> start_tree_read(SimulatedClient& client);

// Why the cluster is not quiescent, or an empty string. Does not run the simulation.
std::string describe_activity(SimulatedCluster& cluster);

// Runs until the cluster is healthy, no lock, parked transaction, outbox record or export remains,
// and the replicas of each shard are identical in all tables. Every member of a shard must be
// running and reachable, or be replaced within SimulatedCluster::kDefaultTimeout.
void wait_until_quiescent(SimulatedCluster& cluster);

// Waits until the cluster is quiescent. Then requires that fsck finds no problem, and that no
// request waits in a shard.
void verify_records(SimulatedCluster& cluster);

// Also requires that the history, extended by a read of the whole tree, is linearizable, and
// that no inode's ctime decreases or follows the clock of a single server into the future.
void verify_cluster(SimulatedCluster& cluster);

}  // namespace canopy::simulation
