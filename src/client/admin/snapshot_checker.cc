#include "client/admin/snapshot_checker.h"

#include <fmt/core.h>

#include "client/admin/snapshot_scanner.h"
#include "client/admin/snapshot_sums.h"
#include "client/snapshots.h"

namespace canopy {

size_t check_snapshots(BlockingClient& client, std::vector<Snapshot> snapshots,
                       std::vector<FsckProblem>& problems) {
  size_t checked_count = 0;
  SnapshotSums sums;
  for (Era base_number = 0; !snapshots.empty();) {
    const Snapshot& snapshot = snapshots.back();
    std::optional<std::string> defect;
    try {
      scan_snapshot(client, snapshot.number, base_number, {get_prefix_range({})},
                    [&](const SnapshotRecord& record) {
                      try {
                        sums.add_record(record);
                      } catch (const DecodeError& error) {
                        defect = fmt::format("key {}: {}", format_key(record.key), error.what());
                      }
                    });
    } catch (const SnapshotError& error) {
      if (error.get_error() != ESTALE) throw;
      const SnapshotCatalog catalog = fetch_snapshot_catalog(client);
      std::erase_if(snapshots, [&](const Snapshot& other) {
        return catalog.find_snapshot(&Snapshot::number, other.number) == nullptr;
      });
      sums = {};
      base_number = 0;
      continue;
    }
    if (!defect) defect = sums.find_defect();
    if (defect) {
      problems.push_back(
          {ProblemKind::kDamagedSnapshot,
           fmt::format("the snapshot \"{}\" is damaged: {}", snapshot.name, *defect)});
    }
    ++checked_count;
    base_number = snapshot.number;
    snapshots.pop_back();
  }
  return checked_count;
}

}  // namespace canopy
