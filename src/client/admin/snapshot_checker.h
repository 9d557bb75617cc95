// The part of fsck that checks the trees in the snapshots.
#pragma once

#include "client/admin/fsck_problem.h"
#include "client/blocking_client.h"
#include "model/snapshot_catalog.h"

namespace canopy {

// Reads the newest snapshot, and of each other one only what differs from its successor. Skips one
// that is deleted meanwhile. Returns the number of checked snapshots. Throws UnavailableError.
size_t check_snapshots(BlockingClient& client, std::vector<Snapshot> snapshots,
                       std::vector<FsckProblem>& problems);

}  // namespace canopy
