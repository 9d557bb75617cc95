// Set operations on key ranges.
#pragma once

#include <vector>

#include "model/admin_messages.h"
#include "model/range_map.h"

namespace canopy {

// The rows of `map` that overlap `range`, clipped to it.
std::vector<RangeRow> list_clipped_rows(const RangeMap& map, const KeyRange& range);

std::vector<RangeRow> list_owned_rows(const std::vector<ShardStatus>& statuses);
// The newest owner that `statuses` report for each key. Keys inside a handoff have generation 0.
RangeMap make_owner_map(const std::vector<ShardStatus>& statuses);

class KeyRangeSet {
 public:
  KeyRangeSet() = default;
  explicit KeyRangeSet(const std::vector<RangeRow>& rows);

  void add_range(const KeyRange& range) { map_.assign_row({range, kPresent}); }
  void remove_range(const KeyRange& range) { map_.assign_row({range, {}}); }
  bool contains_key(std::string_view key) const { return map_.find_owner(key) == kPresent; }

  // The maximal parts of `bounds` that are in the set, in order.
  std::vector<KeyRange> list_ranges(const KeyRange& bounds = get_prefix_range("")) const;
  // The maximal parts of `bounds` that are not in the set, in order.
  std::vector<KeyRange> list_gaps(const KeyRange& bounds = get_prefix_range("")) const;

 private:
  static constexpr Ownership kPresent{.generation = 1};

  RangeMap map_;
};

}  // namespace canopy
