// The AdminRequests that read a consistent cut of the cluster, and that restore a backup.
// See docs/backup.md.
#pragma once

#include <array>
#include <string>

#include "base/ids.h"
#include "model/table.h"

namespace canopy {

// The tables of a cut, in the order in which they must be read: first the protocol state,
// then the namespace.
inline constexpr std::array kCutTables{Table::kChannel, Table::kOutbox,       Table::kParked,
                                       Table::kLock,    Table::kRange,        Table::kEntry,
                                       Table::kInode,   Table::kDirectoryTime};
inline constexpr uint32_t kProtocolTableCount = 5;

struct CutCursor {
  uint32_t table_index = 0;  // In kCutTables.
  std::string key;

  auto operator<=>(const CutCursor&) const = default;
};
CANOPY_FIELDS(CutCursor, table_index, key)

// Takes the shard's cut, unless it has seen `number` or a higher one. Returns CutStatus,
// without waiting for a commit: it is valid only if a later ReadCut succeeds.
struct OpenCut {
  uint64_t number = 0;
  bool holds_replies = false;  // To clients, from the cut until the first ReadCut.
};
CANOPY_EXTENSIBLE_FIELDS(OpenCut, number, holds_replies)

struct CutStatus {
  Epoch epoch = 0;
  uint64_t highest_number = 0;  // In this epoch.
  uint32_t shard_count = 0;
  Nanoseconds hybrid_time_ns = 0;
  uint64_t allocated_inode_count = 0;
  Nanoseconds trash_delay_ns = 0;  // TrashClockState::delay_ns, unless it has run out.
  uint32_t retention_bound_seconds = 0;
};
CANOPY_EXTENSIBLE_FIELDS(CutStatus, epoch, highest_number, shard_count, hybrid_time_ns,
                         allocated_inode_count, trash_delay_ns, retention_bound_seconds)

// Returns a RecordPage of one table as it was at the cut, or CutLost. Everything before
// `cursor` becomes unreadable. Must not be sent before every shard has answered OpenCut.
// Fails if a restore had loaded only a part of the namespace at the cut.
struct ReadCut {
  uint64_t number = 0;
  Epoch epoch = 0;  // The shard's epoch before any shard saw `number`.
  CutCursor cursor;
};
CANOPY_EXTENSIBLE_FIELDS(ReadCut, number, epoch, cursor)

struct CutLost {
  std::string cause;
};
CANOPY_EXTENSIBLE_FIELDS(CutLost, cause)

// Returns CutStatus.
struct CloseCut {
  uint64_t number = 0;
};
CANOPY_EXTENSIBLE_FIELDS(CloseCut, number)

// Every operation fails with EBUSY in kFenced, kLoading and kErasing. A restore passes through the
// first four phases; an abort leads from kLoading through kErasing and kFenced to kNone.
enum class RestorePhase : uint8_t {
  kNone = 0,
  kFenced = 1,
  kLoading = 2,
  kFinished = 3,
  kErasing = 4
};

struct RestoreState {
  RestorePhase phase = RestorePhase::kNone;
  uint64_t backup_id = 0;  // 0 with kNone.

  bool has_partial_namespace() const {
    return phase == RestorePhase::kLoading || phase == RestorePhase::kErasing;
  }
  bool is_unfinished() const {
    return phase != RestorePhase::kNone && phase != RestorePhase::kFinished;
  }
  bool operator==(const RestoreState&) const = default;
};
CANOPY_RECORD_FIELDS(RestoreState, phase, backup_id)

inline constexpr std::string_view kRestoreStateKey = "restore";  // In Table::kCounters.

inline constexpr const char* kUnfinishedRestoreCause =
    "a restore is unfinished, so every operation fails with EBUSY";
inline constexpr const char* kUnfinishedRestoreAdvice =
    "wait for it; if it was interrupted, repeat `canopy backup restore` or run `canopy backup "
    "abort-restore`";

inline std::string describe_unfinished_restore() {
  return std::string(kUnfinishedRestoreCause) + "; " + kUnfinishedRestoreAdvice;
}

// A durable compare-and-swap. Returns the resulting RestoreState.
struct SwapRestoreState {
  RestoreState expected;
  RestoreState desired;
  // Lower bounds for the shard's counters.
  Nanoseconds hybrid_time_ns = 0;
  uint64_t allocated_inode_count = 0;
  Nanoseconds trash_delay_ns = 0;
  uint32_t retention_bound_seconds = 0;
};
CANOPY_EXTENSIBLE_FIELDS(SwapRestoreState, expected, desired, hybrid_time_ns, allocated_inode_count,
                         trash_delay_ns, retention_bound_seconds)

// Sets a lower bound for the shard's inode counter, in any phase. Returns the RestoreState.
struct RaiseInodeCounter {
  uint64_t allocated_inode_count = 0;
};
CANOPY_EXTENSIBLE_FIELDS(RaiseInodeCounter, allocated_inode_count)

// Stores the records that the shard owns, in kLoading. Returns a RestoreRecords with the others.
struct RestoreRecords {
  uint64_t backup_id = 0;
  std::string records;  // A MutationBatch of entries, inodes and directory times.
};
CANOPY_EXTENSIBLE_FIELDS(RestoreRecords, backup_id, records)

// A part of RestoreRecords::records that exceed one request. Returns the result of the whole
// RestoreRecords, or RestoreProgress with the offset of the next part. A failover resets that to 0.
struct RestoreRecordsPart {
  uint64_t backup_id = 0;
  uint64_t checksum = 0;  // Identifies the whole.
  uint64_t total_size = 0;
  uint64_t offset = 0;
  std::string bytes;
};
CANOPY_EXTENSIBLE_FIELDS(RestoreRecordsPart, backup_id, checksum, total_size, offset, bytes)

// Erases some records of the namespace, in kErasing, and resets the root directory. Returns
// RestoreProgress with the number of the other records that remain.
struct EraseRestoredRecords {};

struct RestoreProgress {
  uint64_t count = 0;
};
CANOPY_EXTENSIBLE_FIELDS(RestoreProgress, count)

// Throws DecodeError unless this is a well-formed entry, inode or directory time.
void validate_backup_record(Table table, std::string_view key, std::string_view value);

// The key whose owner stores a restored record.
inline std::string make_routing_key(Table table, std::string_view key) {
  return table == Table::kDirectoryTime ? make_slot(key, 0) : std::string(key);
}

}  // namespace canopy
