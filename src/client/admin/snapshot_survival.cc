#include "client/admin/snapshot_survival.h"

#include "model/record.h"

namespace canopy {

// A rebuilt map keeps `accepted_loss_epoch`, but not `salvaged_epoch`. The two differ after a
// conflict or a restored freeze, neither of which tells which shard has lost writes.
bool is_catalog_current(const ClusterMap& map, ShardId owner) {
  return map.shards[owner].accepted_loss_epoch == 0 &&
         std::ranges::all_of(map.shards, [](const ShardEntry& entry) {
           return entry.salvaged_epoch == 0 || entry.salvaged_epoch == entry.accepted_loss_epoch;
         });
}

// A snapshot that only some shards know can have left copies of objects, whose names would recur.
bool have_snapshots_survived(const SnapshotCatalog& catalog,
                             const std::vector<RetainedSnapshots>& shards) {
  const Era era = shards.front().era;
  if (catalog.snapshots.empty() || catalog.pending || era > catalog.last_number) return false;
  return std::ranges::all_of(shards, [&](const RetainedSnapshots& retained) {
    return retained.era == era &&
           std::ranges::all_of(catalog.snapshots, [&](const Snapshot& snapshot) {
             return snapshot.number <= era &&
                    retained.needs_value(snapshot.number - 1, snapshot.number);
           });
  });
}

void cancel_snapshot_deletion(const SnapshotCatalog& catalog, TreeRepair& repair) {
  std::string& value = repair.writes.at(get_snapshot_catalog_key());
  auto repaired = decode_payload_record<SnapshotCatalog>(value);
  repaired.snapshots = catalog.snapshots;
  value = encode_payload_record(repaired);
  std::erase_if(repair.problems, [](const FsckProblem& problem) {
    return problem.kind == ProblemKind::kDamagedSnapshot;
  });
}

}  // namespace canopy
