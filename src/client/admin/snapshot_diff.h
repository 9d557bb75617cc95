// The differences between two snapshots. See docs/snapshots.md.
#pragma once

#include "client/blocking_client.h"
#include "model/record_version.h"

namespace canopy {

enum class ChangeKind : uint8_t { kRemoved, kRenamed, kCreated, kModified };

struct SnapshotChange {
  std::string path;  // In the new snapshot, except for kRemoved.
  ChangeKind kind = ChangeKind::kModified;
  std::string old_path;    // For kRenamed.
  uint32_t file_type = 0;  // The S_IFMT bits.

  auto operator<=>(const SnapshotChange&) const = default;
};

// Reduces all `changes` to those at or below the normalized `top`, and the renames of its
// ancestors. A change below a renamed directory lies under both of that directory's paths.
void select_changes(std::vector<SnapshotChange>& changes, std::string_view top);

// Returns the sorted changes. Reads only the changed records and their ancestors. Throws as
// SnapshotPaths does.
std::vector<SnapshotChange> compare_snapshots(BlockingClient& client, Era old_number,
                                              Era new_number);

}  // namespace canopy
