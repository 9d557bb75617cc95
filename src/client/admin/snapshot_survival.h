// Decides whether a salvage can keep the snapshots. Performs no I/O. See
// journal/bug-salvage-deletes-intact-snapshots.md.
#pragma once

#include "client/admin/tree_repair.h"
#include "model/snapshot_catalog.h"

namespace canopy {

// Whether `catalog` has snapshots, and the lost writes follow the last cut and delete none.
// `shards` has an element for each shard.
bool have_snapshots_survived(const SnapshotCatalog& catalog,
                             const std::vector<RetainedSnapshots>& shards);

// Takes the deletion of the snapshots of `catalog` out of `repair`.
void cancel_snapshot_deletion(const SnapshotCatalog& catalog, TreeRepair& repair);

}  // namespace canopy
