// A shard's durable range map.
#pragma once

#include <functional>
#include <vector>

#include "channel/missing_slots.h"
#include "channel/shard_context.h"

namespace canopy {

// Rows that name this shard are exact and change only by handoff. The others are hints.
//
// A row may be announced before its export has committed. If a failover undoes the export, that
// hint has the next generation and a wrong shard. So each new primary gives its own rows the
// highest stored generation plus two, which supersedes any such hint. That needs the exported row's
// own generation to be committed. Storing one row suffices, because the highest generation in the
// table never falls, so the other stored rows of this shard can have outdated generations.
class RangeOwnership {
 public:
  // In a new cluster, shard 0 owns the whole key space.
  explicit RangeOwnership(ShardContext& context);

  // `observer` is called after each change of the map, with the range that has changed.
  void set_change_observer(std::function<void(const KeyRange&)> observer) {
    change_observer_ = std::move(observer);
  }

  const RangeMap& get_map() const { return map_; }
  MissingSlots& get_missing_slots() { return missing_slots_; }
  // False in the tree of a missing slot. The methods for ranges below consider only the rows, so a
  // scan of Table::kEntry needs SlotRequester::limit_to_present_slots.
  bool owns_key(std::string_view key) const;
  // The shard whose answer a call for `key` needs: its owner, or the exporter of a missing slot.
  ShardId find_holder(std::string_view key) const {
    return missing_slots_.find_exporter(key).value_or(map_.find_owner(key).shard);
  }
  // Whether one row of this shard contains `range`, which lies in one slot.
  bool owns_range(const KeyRange& range) const {
    return owns_key(range.begin) && range.end <= last_owned_row_.end;
  }
  bool owns_part_of(const KeyRange& range) const;
  // The first owned part of [begin, end), if any.
  std::optional<RangeRow> find_owned_part(std::string_view begin, std::string_view end) const;
  // The last of the name hashes of directory `placement` that follow `first_hash` and have its
  // owner, at most `last_hash`. Delegated child subtrees between the entries do not end the run.
  uint64_t find_segment_last_hash(std::string_view placement, uint64_t first_hash,
                                  uint64_t last_hash) const;

  // Whether no part of `row` is owned, or known under its generation or a later one.
  bool may_import(const RangeRow& row) const;

  // Requires that `row` lies in one owned row, and has the next generation.
  void record_export(const RangeRow& row);
  // Merges `row` with adjacent owned rows, under the highest of their generations.
  void record_import(RangeRow row);
  // Returns the parts of `hint` that were news. A hint never grants or removes ownership.
  std::vector<RangeRow> learn_hint(const RangeRowView& hint);

 private:
  void assign_row(const RangeRow& row);

  ShardContext& context_;
  RangeMap map_;
  MissingSlots missing_slots_{context_.store};
  std::function<void(const KeyRange&)> change_observer_;
  mutable RangeRowView last_owned_row_;  // Consecutive lookups usually hit the same row.
};

}  // namespace canopy
