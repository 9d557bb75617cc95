// A shard's durable range map.
#pragma once

#include <vector>

#include "channel/shard_context.h"

namespace canopy {

// Rows that name this shard are exact and change only by handoff. The others are hints.
class RangeOwnership {
 public:
  // In a new cluster, shard 0 owns the whole key space.
  explicit RangeOwnership(ShardContext& context);

  const RangeMap& get_map() const { return map_; }
  bool owns_key(std::string_view key) const;
  bool owns_part_of(const KeyRange& range) const;
  // The first owned part of [begin, end), if any.
  std::optional<RangeRow> find_owned_part(std::string_view begin, std::string_view end) const;
  // The end of the run of slots of directory `placement` that starts at `first_slot` and has one
  // owner, at most `end_slot`. Delegated child subtrees between the slots do not end the run.
  uint64_t find_segment_end(std::string_view placement, uint64_t first_slot,
                            uint64_t end_slot) const;

  void record_export(const RangeRow& row);
  // Merges `row` with adjacent owned rows, under the highest of their generations.
  void record_import(RangeRow row);
  // Returns the parts of `hint` that were news. A hint never grants or removes ownership.
  std::vector<RangeRow> learn_hint(const RangeRowView& hint);

 private:
  void assign_row(const RangeRow& row);

  ShardContext& context_;
  RangeMap map_;
  mutable RangeRowView last_owned_row_;  // Consecutive lookups usually hit the same row.
};

}  // namespace canopy
