// Decides whether a salvage can keep the snapshots. Performs no I/O. See
// journal/bug-salvage-deletes-intact-snapshots.md.
#pragma once

#include "client/admin/tree_repair.h"
#include "model/cluster_map.h"
#include "model/snapshot_catalog.h"

namespace canopy {

// Whether `owner`, the shard with the catalog, is known to have lost no write. A lost deletion can
// leave no trace on any shard, although the objects of that snapshot have changed since.
bool is_catalog_current(const ClusterMap& map, ShardId owner);

// Whether `catalog` has snapshots, and the lost writes follow the last cut and delete none.
// `shards` has an element for each shard.
bool have_snapshots_survived(const SnapshotCatalog& catalog,
                             const std::vector<RetainedSnapshots>& shards);

// Takes the deletion of the snapshots of `catalog` out of `repair`.
void cancel_snapshot_deletion(const SnapshotCatalog& catalog, TreeRepair& repair);

}  // namespace canopy
