// The first pass of recovery: verifies the log and locates each replica's entries.
#pragma once

#include <deque>
#include <map>

#include "storage/log_records.h"

namespace canopy {

struct EntryLocation {
  Epoch epoch = 0;
  size_t segment_index = 0;  // In LogLayout::used.
  uint64_t redo_offset = 0;  // In the segment's file.
  uint64_t redo_size = 0;
  uint64_t redo_checksum = 0;
};

struct ScannedReplica {
  CatalogRow row;
  LoggedMembers members;
  uint64_t first_index = 0;  // Of `entries`, which may start before the checkpoint.
  std::deque<EntryLocation> entries;
};

struct LogScan {
  LogLayout layout;
  std::map<ShardId, ScannedReplica> replicas;
  uint64_t last_checkpoint_number = 0;  // The highest in any catalog.
  bool has_records = false;
  std::map<ShardId, LogPosition> witnessed_commits;
};

// Ignores a torn last frame. Throws DamageError if any other required frame is missing or corrupt.
LogScan scan_log(const StorageDirectory& directory);

}  // namespace canopy
