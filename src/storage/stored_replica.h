// What the log store tracks for one replica.
#pragma once

#include <deque>

#include "storage/log_records.h"

namespace canopy {

inline constexpr LogOffset kNoLogOffset = UINT64_MAX;

class StoredReplica {
 public:
  // The replica starts without entries after `checkpoint`.
  StoredReplica(ShardId shard, bool is_intact, const CheckpointReference& checkpoint)
      : row_{shard, is_intact, checkpoint.start.index, checkpoint} {}

  const CatalogRow& get_row() const { return row_; }
  uint64_t get_last_index() const { return row_.committed_index + uncommitted_entries_.size(); }
  const std::deque<RecoveredEntry>& get_uncommitted_entries() const { return uncommitted_entries_; }
  // The start of the first segment that recovery from a checkpoint at `start_index` needs, or
  // kNoLogOffset if no entry follows that index.
  LogOffset find_replay_start(uint64_t start_index) const;

  void add_entry(const EntryRecord& entry, LogOffset segment_start);
  void commit_entries(uint64_t committed_index);
  void mark_intact() { row_.is_intact = true; }
  void set_checkpoint(const CheckpointReference& checkpoint);

 private:
  CatalogRow row_;
  // Kept so that they can be logged again; otherwise a shard without a quorum would prevent the
  // truncation of the shared log.
  std::deque<RecoveredEntry> uncommitted_entries_;
  // By the index of the replica's first entry in each segment.
  std::map<uint64_t, LogOffset> segment_starts_;
};

}  // namespace canopy
