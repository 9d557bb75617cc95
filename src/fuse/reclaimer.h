// Deletes the contents of files that have no link and are open nowhere, and superseded objects.
// Settles the separate inodes whose writers' sessions have ended, and finishes pending generations.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <map>

#include "fuse/mount_services.h"

namespace canopy::fuse {

// Of the mounts that can write the data directory, only that with the oldest session of the first
// partition scans, preferably with an administrator key, but concurrent scans are safe too. If none
// can, the oldest of all scans, and only settles. A scan reclaims the unregistered orphans that the
// previous scan found as well. Between the two, every session has acknowledged a new sequence
// number of its partition (see open_file_table.h). After the expiry of a session, the same mount
// also scans all entries, and has those with writers made separate. A scan for orphans omits the
// shards that do not answer. Not thread-safe.
class Reclaimer {
 public:
  explicit Reclaimer(const MountServices& services) : services_(services) {}

  // Processes one page, if a scan is due or in progress. Returns whether another page follows.
  Result<bool> scan_page(Caller& caller);

 private:
  Status scan_orphan_page(Caller& caller);
  // Returns the first page from `cursor_` on an available shard, or an empty one if none follows.
  Result<OrphanPage> fetch_orphan_page(Caller& caller);
  Status scan_entry_page(Caller& caller);
  // Fails with ETIMEDOUT, and leaves `pending` valid, if the shard appears to be unavailable.
  Result<Response> wait_for_page(Caller& caller, PendingResponse& pending);
  Result<PartitionStatus> inspect_partition(Caller& caller, uint32_t partition);
  // Returns whether this mount may start a scan. Also ends the overdue sessions of the partitions
  // in which no mount renews, and adds their `unregistered_files`.
  Result<bool> inspect_partitions(Caller& caller, const SessionStatus& session, bool can_delete,
                                  InodeFilter& unregistered_files);
  Status finish_takeover(Caller& caller, const WrittenFile& file);
  Status remove_superseded_objects(Caller& caller, const WrittenFile& file) const;
  Status finish_scan(Caller& caller);
  Status reclaim_orphans(Caller& caller, const std::vector<Orphan>& orphans);

  const MountServices services_;
  Handle cursor_;                                     // Empty between scans.
  Handle entry_cursor_;                               // Likewise.
  std::vector<ShardCursor> shard_cursors_;            // Of the page before `cursor_`.
  std::map<ShardId, PendingResponse> overdue_pages_;  // Each shard is omitted until it answers.
  PendingResponse pending_entry_page_;                // For `entry_cursor_`.
  bool is_entry_scan_due_ = false;
  std::array<uint64_t, kSessionPartitionCount> expiry_counts_{};  // When the previous scan ended.
  // By inode number: when a copy that has exceeded a quota of the storage may be repeated.
  std::map<uint64_t, Nanoseconds> copy_retry_times_ns_;
  InodeFilter unregistered_files_;  // Of the acknowledgements that have started this scan.
  absl::flat_hash_set<uint64_t> previous_orphans_;
  absl::flat_hash_set<uint64_t> current_orphans_;
  // The last one that each partition had issued when the previous scan ended.
  std::array<uint64_t, kSessionPartitionCount> scan_end_sequences_{};
  // Of the partitions that take precedence over this one, at their last inspection.
  std::array<uint64_t, kSessionPartitionCount> inspected_sequences_{};
  uint64_t inspected_sequence_ = 0;  // Of the renewal before the last inspect_partitions.
};

}  // namespace canopy::fuse
