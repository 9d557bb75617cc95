// A logical client's copy of the range map.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/range_map.h"

namespace canopy {

// Two flat arrays instead of a RangeMap: a process has thousands of these, so each is out of the
// CPU caches when a reply updates it. See journal/client-range-cache.md.
class RangeCache {
 public:
  Ownership find_owner(std::string_view key) const { return get_ownership(find_row_index(key)); }
  size_t get_row_count() const { return rows_.size(); }

  // Keeps the higher generation of each key. Merges each run of adjacent hints in one pass.
  void apply_hints(std::span<const RangeRowView> hints);

 private:
  struct Row {
    uint32_t key_offset = 0;  // Of its first key in `keys_`.
    ShardId shard = 0;
    uint64_t generation = 0;
  };

  size_t get_key_offset(size_t index) const {
    return index < rows_.size() ? rows_[index].key_offset : keys_.size();
  }
  Ownership get_ownership(size_t index) const {
    return {rows_[index].shard, rows_[index].generation};
  }
  // Returns kKeySpaceEnd for the index after the last row.
  std::string_view get_first_key(size_t index) const;
  size_t find_row_index(std::string_view key) const;
  void merge_adjacent_hints(std::span<const RangeRowView> hints);
  // Ignores the `end` of each replacement.
  void replace_rows(size_t begin_index, size_t end_index,
                    std::span<const RangeRowView> replacements);

  std::vector<Row> rows_{Row()};
  std::string keys_;
};

}  // namespace canopy
