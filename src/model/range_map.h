// The map from key ranges to shards: a server's routing table and a client's location cache.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "model/key.h"

namespace canopy {

// A key has one owner per generation, and each handoff raises its generation.
struct Ownership {
  ShardId shard = 0;
  uint64_t generation = 0;  // 0: the owner is unknown.

  bool operator==(const Ownership&) const = default;
};
CANOPY_FIELDS(Ownership, shard, generation)

struct RangeRow {
  KeyRange range;
  Ownership ownership;

  bool operator==(const RangeRow&) const = default;
};
CANOPY_FIELDS(RangeRow, range, ownership)

// Valid until the map changes.
struct RangeRowView {
  std::string_view begin;
  std::string_view end;
  Ownership ownership;

  RangeRow copy_row() const { return {{std::string(begin), std::string(end)}, ownership}; }
};
CANOPY_FIELDS(RangeRowView, begin, end, ownership)  // Same encoding as RangeRow.

inline RangeRowView make_row_view(const RangeRow& row) {
  return {row.range.begin, row.range.end, row.ownership};
}

// Partitions the whole key space into rows. Adjacent rows with equal ownership are merged.
class RangeMap {
 public:
  // visit_shard_rows skips the rows of other shards at no cost for `indexed_shard`.
  explicit RangeMap(Ownership initial = {}, std::optional<ShardId> indexed_shard = {})
      : indexed_shard_(indexed_shard) {
    append_row("", initial);
  }

  Ownership find_owner(std::string_view key) const { return find_iterator(key)->second; }
  RangeRowView find_row(std::string_view key) const { return make_view(find_iterator(key)); }
  size_t get_row_count() const { return rows_.size(); }
  // Rises with each change of a row.
  uint64_t get_change_count() const { return change_count_; }

  // Visits the rows that overlap [begin, end), unclipped and in order, until `visit` returns false.
  void visit_rows(std::string_view begin, std::string_view end,
                  absl::FunctionRef<bool(const RangeRowView&)> visit) const;
  // The same, but only the rows of `shard`.
  void visit_shard_rows(ShardId shard, std::string_view begin, std::string_view end,
                        absl::FunctionRef<bool(const RangeRowView&)> visit) const;
  // The row of `key` and up to `radius` rows on each side, in order.
  std::vector<RangeRowView> list_rows_around(std::string_view key, size_t radius) const;

  // Overwrites `row.range` unconditionally.
  void assign_row(const RangeRow& row);
  // Like assign_row up to the end of the key space, but faster. `begin` must be empty for the only
  // row, or above the beginning of the last row.
  void append_row(std::string_view begin, Ownership ownership);
  // The parts of `hint` whose generation is higher than the one in this map, except for those in
  // rows of `excluded_shard`.
  std::vector<RangeRow> find_newer_parts(const RangeRowView& hint,
                                         std::optional<ShardId> excluded_shard = {}) const;

 private:
  using Rows = absl::btree_map<std::string, Ownership, std::less<>>;  // Keyed by `begin`.

  Rows::const_iterator find_iterator(std::string_view key) const {
    return std::prev(rows_.upper_bound(key));
  }
  RangeRowView make_view(Rows::const_iterator row) const;
  void insert_row(Rows::const_iterator next, std::string_view begin, Ownership ownership);

  Rows rows_;
  uint64_t change_count_ = 0;
  std::optional<ShardId> indexed_shard_;
  absl::btree_set<std::string, std::less<>> indexed_begins_;  // Of the rows of `indexed_shard_`.
};

}  // namespace canopy
