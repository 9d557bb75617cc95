// The records in the payload of a log frame.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "storage/log_segments.h"
#include "storage/log_store.h"

namespace canopy {

// Replaces the shard's entries from `position.index` on.
struct EntryRecord {
  ShardId shard = 0;
  LogPosition position;
  uint64_t committed_index = 0;
  std::string_view redo;
};
CANOPY_FIELDS(EntryRecord, shard, position, committed_index, redo)

struct CheckpointReference {
  uint64_t file_number = 0;  // 0: the empty state, which has no file.
  uint64_t file_size = 0;
  LogPosition start;
};
CANOPY_FIELDS(CheckpointReference, file_number, file_size, start)

struct CatalogRow {
  ShardId shard = 0;
  bool is_intact = false;
  uint64_t committed_index = 0;
  CheckpointReference checkpoint;
};
CANOPY_FIELDS(CatalogRow, shard, is_intact, committed_index, checkpoint)

// Supersedes all earlier catalogs.
struct CatalogRecord {
  LogOffset log_start = 0;               // Recovery needs every frame from this offset on.
  std::optional<ShardId> cleared_shard;  // All earlier entries of this shard are void.
  std::vector<CatalogRow> rows;
};
CANOPY_FIELDS(CatalogRecord, log_start, cleared_shard, rows)

// Replaces CatalogRecord since format 4.
struct MemberCatalogRecord {
  CatalogRecord catalog;
  std::vector<LoggedMembers> members;  // Of each of `catalog.rows`.
};
CANOPY_FIELDS(MemberCatalogRecord, catalog, members)

// The shard's entries through `committed_index` are committed.
struct CommitRecord {
  ShardId shard = 0;
  uint64_t committed_index = 0;
};
CANOPY_FIELDS(CommitRecord, shard, committed_index)

// The shard, of which this log need have no replica, has committed this entry.
struct WitnessRecord {
  ShardId shard = 0;
  LogPosition committed;
};
CANOPY_FIELDS(WitnessRecord, shard, committed)

using LogRecord = NumberedVariant<Alternative<0, EntryRecord>, Alternative<1, CatalogRecord>,
                                  Alternative<2, MemberCatalogRecord>, Alternative<3, CommitRecord>,
                                  Alternative<4, WitnessRecord>>;

}  // namespace canopy
