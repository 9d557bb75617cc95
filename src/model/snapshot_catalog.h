// The record that lists the snapshots, and the mount calls on it. See docs/snapshots.md.
#pragma once

#include <optional>

#include "base/ids.h"
#include "model/record_version.h"

namespace canopy {

// In the root directory, while a snapshot exists and no entry has this name.
inline constexpr std::string_view kSnapshotDirectoryName = ".snapshots";
inline constexpr size_t kMaxSnapshotCount = 512;
inline constexpr size_t kMaxSnapshotNameSize = 64;
inline constexpr uint32_t kMaxSnapshotIntervalSeconds = 366 * 24 * 3600;

struct Snapshot {
  Era id = 0;      // The number of the first attempt.
  Era number = 0;  // Each attempt has a new one.
  std::string name;
  Nanoseconds time_ns = 0;
  bool is_scheduled = false;
  // False for those of release 0.4, which keep the inode numbers that they have reported.
  bool repeats_low_inode_bits = false;

  uint64_t export_inode_number(uint64_t inode_number) const {
    return repeats_low_inode_bits ? make_snapshot_inode_number(number, inode_number)
                                  : toggle_snapshot_inode_number(number, inode_number);
  }
};
CANOPY_EXTENSIBLE_FIELDS(Snapshot, id, number, name, time_ns, is_scheduled, repeats_low_inode_bits)

struct SnapshotFailure {
  Snapshot snapshot;
  int error = 0;  // ENOSPC or EAGAIN.
  std::string cause;
};
CANOPY_EXTENSIBLE_FIELDS(SnapshotFailure, snapshot, error, cause)

struct SnapshotSchedule {
  uint32_t interval_seconds = 0;  // 0 without a schedule.
  uint32_t keep_count = 0;
  Nanoseconds next_time_ns = 0;

  // A time that is over an interval away stems from a wrong clock.
  bool is_due(Nanoseconds time_ns) const {
    return interval_seconds != 0 &&
           (next_time_ns <= time_ns || next_time_ns - time_ns > 2 * kSecond * interval_seconds);
  }
};
CANOPY_EXTENSIBLE_FIELDS(SnapshotSchedule, interval_seconds, keep_count, next_time_ns)

// A restore or a salvage has taken the inodes back, but not their objects. A snapshot would freeze
// outdated generations and sizes, so none is taken until `fsck --settle` has compared them.
struct UnsettledRecovery {
  uint64_t id = 0;                 // Differs from that of an earlier one.
  uint64_t last_inode_number = 0;  // No recovered inode has a higher one.
  Nanoseconds backup_time_ns = 0;  // 0 for a salvage.
};
CANOPY_EXTENSIBLE_FIELDS(UnsettledRecovery, id, last_inode_number, backup_time_ns)

inline constexpr const char* kUnsettledRecoveryCause =
    "after a restore or a salvage, snapshots need `canopy fsck --data-directory DIR --settle`";

// The payload of the SessionRecord at get_snapshot_catalog_key().
struct SnapshotCatalog {
  Era last_number = 0;
  Nanoseconds change_time_ns = 0;   // Of `snapshots`.
  std::vector<Snapshot> snapshots;  // Oldest first.
  std::optional<Snapshot> pending;
  uint32_t failed_attempt_count = 0;      // Of `pending`.
  std::vector<SnapshotFailure> failures;  // The last few, oldest first.
  SnapshotSchedule schedule;
  std::optional<UnsettledRecovery> recovery;  // Then there is no snapshot.

  template <typename Value, typename Field>
  const Snapshot* find_snapshot(Field Snapshot::*field, const Value& value) const {
    const auto found = std::ranges::find(snapshots, value, field);
    return found == snapshots.end() ? nullptr : &*found;
  }
};
CANOPY_RECORD_FIELDS(SnapshotCatalog, last_number, change_time_ns, snapshots, pending,
                     failed_attempt_count, failures, schedule, recovery)

inline const std::string& get_snapshot_catalog_key() {
  static const std::string& key =
      *new std::string(make_inode_key(make_record_key({.hash = uint64_t{9} << 32}), 0));
  return key;
}

inline bool is_valid_snapshot_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxSnapshotNameSize && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

// The calls fail with EPERM for a client key. Unless stated otherwise, each returns the resulting
// SnapshotCatalog.

struct GetSnapshotCatalog {};

// Makes the snapshot pending; the catalog's owner then takes it. Fails with EINVAL, with EEXIST,
// with EMLINK at kMaxSnapshotCount, with EINPROGRESS while another one is pending, and with EUCLEAN
// during an UnsettledRecovery.
struct CreateSnapshot {
  std::string name;
};
CANOPY_EXTENSIBLE_FIELDS(CreateSnapshot, name)

// Fails with ENOENT.
struct DeleteSnapshot {
  std::string name;
};
CANOPY_EXTENSIBLE_FIELDS(DeleteSnapshot, name)

// Fails with EINVAL. The interval 0 ends the schedule, and keeps its snapshots.
struct SetSnapshotSchedule {
  uint32_t interval_seconds = 0;
  uint32_t keep_count = 0;
};
CANOPY_EXTENSIBLE_FIELDS(SetSnapshotSchedule, interval_seconds, keep_count)

// Ends the UnsettledRecovery with `id`, if that is the current one.
struct FinishRecovery {
  uint64_t id = 0;
};
CANOPY_EXTENSIBLE_FIELDS(FinishRecovery, id)

// The remaining calls are for shards, and idempotent.

// Returns the ascending numbers of the snapshots, the pending one included, as a std::vector<Era>.
struct ListSnapshotNumbers {};

// Like CreateSnapshot, if the schedule is due.
struct StartScheduledSnapshot {};

// Ends the attempt with `number`, if that is pending.
struct FinishSnapshot {
  Era number = 0;
  int error = 0;
  std::string cause;
  bool may_retry = false;
  Era highest_era = 0;          // Of all shards. A salvage can make it exceed `last_number`.
  bool is_interrupted = false;  // By another attempt, or a move. It then hardly delayed anybody.
};
CANOPY_EXTENSIBLE_FIELDS(FinishSnapshot, number, error, cause, may_retry, highest_era,
                         is_interrupted)

}  // namespace canopy
