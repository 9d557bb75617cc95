// The administration request of a frozen shard, which also answers DumpRecords. See
// docs/salvage.md.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"

namespace canopy {

struct RepairCounters {
  uint64_t logical_time_ms = 0;
  uint64_t allocated_inode_count = 0;
  uint32_t retention_bound_seconds = 0;
};
CANOPY_EXTENSIBLE_FIELDS(RepairCounters, logical_time_ms, allocated_inode_count,
                         retention_bound_seconds)

// In Table::kAdministration, from a shard's freeze until the repair erases it with its last
// request. A shard that has it does not serve, even if the cluster map has lost the freeze.
inline constexpr std::string_view kUnfinishedRepairKey = "repair_unfinished";
// In Table::kAdministration, with the text of ShardOutput::report_conflict. A shard that has it
// does not serve until a salvage and its repair.
inline constexpr std::string_view kConflictKey = "conflict";

// In Table::kCounters, with the shard's RetainedSnapshots.
inline constexpr std::string_view kRetainedSnapshotsKey = "snapshots";

// Takes effect once, only after the previous `sequence`, and only while ShardEntry::repair_id is
// `repair_id`. Returns RepairStatus.
struct RepairShard {
  uint64_t repair_id = 0;
  uint64_t sequence = 0;
  std::string records;  // A MutationBatch. It never lowers a directory's time.
  // Raises the counters, expires all earlier requests, ends all mount sessions, and erases a
  // bounded number of locks, sharer sets, retry records, outbox batches, parked records and
  // exports.
  std::optional<RepairCounters> reset;
  bool is_continued = false;  // The next request has the rest of `records`, and applies them.
};
CANOPY_EXTENSIBLE_FIELDS(RepairShard, repair_id, sequence, records, reset, is_continued)

struct RepairStatus {
  RepairCounters counters;
  bool has_protocol_records = false;  // Of those that RepairShard::reset erases.
  bool keeps_versions = false;        // In release 0.4, it also erases Table::kVersion.
};
CANOPY_EXTENSIBLE_FIELDS(RepairStatus, counters, has_protocol_records, keeps_versions)

}  // namespace canopy
