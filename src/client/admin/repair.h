// Makes the shards consistent with each other after some have lost writes. See docs/salvage.md.
#pragma once

#include "client/admin/fsck_problem.h"
#include "client/blocking_client.h"

namespace canopy {

// Freezes all shards, repairs them and lets them serve again. Returns the problems, each with what
// was done about it. If it throws, the shards stay frozen, and another call completes the repair.
// An unfinished restore is the exception: the call throws, and leaves the shards to that restore.
std::vector<FsckProblem> repair_cluster(BlockingClient& client);

// False only if all shards serve, and a check finds nothing for repair_cluster to do. That would
// only end the sessions, and leave the outcomes of the mutations in flight unknown.
bool needs_repair(BlockingClient& client);

// A repair deletes all snapshots. Throws std::runtime_error if one exists and every shard serves,
// so that the operator can still read them first.
void check_repair_keeps_snapshots(BlockingClient& client);

}  // namespace canopy
