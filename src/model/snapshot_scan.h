// Reads the records of a snapshot by key, for `snapshot diff` and fsck.
#pragma once

#include "model/record_version.h"

namespace canopy {

// Request::value of a kAccess with kIsTreeQuery. Returns a SnapshotPage. Fails with EPERM for a
// client key, and with ESTALE unless both snapshots exist.
struct ScanSnapshot {
  Era number = 0;  // With 0, the result sums the stored versions instead.
  // If not 0, the result has only the records that are in exactly one of the two snapshots.
  Era base_number = 0;
  KeyRange range;
};
CANOPY_EXTENSIBLE_FIELDS(ScanSnapshot, number, base_number, range)

struct SnapshotRecord {
  std::string key;
  std::string value;  // An Inode, a Reference or a Link.
  bool is_in_base = false;
};
CANOPY_FIELDS(SnapshotRecord, key, value, is_in_base)

// The versions that the snapshots in (begin_era, end_era] have.
struct VersionSum {
  Era begin_era = 0;
  Era end_era = 0;
  uint64_t record_count = 0;
  uint64_t byte_count = 0;  // Of the keys and values.
};
CANOPY_EXTENSIBLE_FIELDS(VersionSum, begin_era, end_era, record_count, byte_count)

struct SnapshotPage {
  std::vector<SnapshotRecord> records;
  std::vector<KeyRange> remainders;  // The rest of the range, divided by owner.
  std::vector<VersionSum> sums;
};
CANOPY_EXTENSIBLE_FIELDS(SnapshotPage, records, remainders, sums)

}  // namespace canopy
