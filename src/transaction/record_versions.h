// Keeps the values that snapshots need, and reads a shard's records as a snapshot has them.
#pragma once

#include "channel/shard_context.h"
#include "transaction/segment.h"

namespace canopy {

// Whether a write of `key` in `era` would add a record to Table::kVersion.
bool needs_version(const ShardContext& context, std::string_view key, Era era);
// Stores `value`, or erases the record if that is empty, for an operation of `era`.
void write_versioned_record(ShardContext& context, std::string_view key, std::string_view value,
                            Era era);

// The results of these two hold if the snapshot `number` still exists, and no lock stands for an
// earlier write. Only inodes, references and links are in a snapshot.
std::string_view find_snapshot_value(const StateStore& state, std::string_view key, Era number);
// Sets the entries and `next_hash` of `segment`. Its work is bounded, so it may find no entry.
// Returns the number of visited records.
size_t read_snapshot_entries(const StateStore& state, const Query& query, Segment& segment);

}  // namespace canopy
