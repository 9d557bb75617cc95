// Makes the shards consistent with each other after some have lost writes. See docs/salvage.md.
#pragma once

#include "client/admin/fsck_problem.h"
#include "client/blocking_client.h"

namespace canopy {

// Freezes all shards, repairs them and lets them serve again. Returns the problems, each with what
// was done about it. If it throws, the shards stay frozen, and another call completes the repair.
// An unfinished restore is the exception: the call throws, and leaves the shards to that restore.
// Also throws, and changes nothing, if the map lacks a shard, or if it would delete a snapshot
// although no shard is salvaged.
// Calls `report_problem` before the problem's repair is stored, because a repetition would not find
// it again.
std::vector<FsckProblem> repair_cluster(
    BlockingClient& client,
    const std::function<void(const FsckProblem&)>& report_problem = [](const FsckProblem&) {});

// Whether the shards are frozen, or a check finds something for repair_cluster to do. Without that,
// it would only end the sessions, and leave the outcomes of the mutations in flight unknown. Throws
// UnavailableError if the check is impossible, as while a shard is down.
bool needs_repair(BlockingClient& client);

// Throws std::runtime_error if a snapshot exists and the shards are not frozen. This saves the
// freeze after which repair_cluster would refuse.
void check_repair_keeps_snapshots(BlockingClient& client);

}  // namespace canopy
