// A union of key ranges, each with the time of its last extension.
#pragma once

#include <absl/container/btree_map.h>

#include <limits>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "model/key.h"

namespace canopy {

class RangeSet {
 public:
  static constexpr Nanoseconds kAnyTime = std::numeric_limits<Nanoseconds>::min();

  explicit RangeSet(const std::vector<KeyRange>& ranges = {});

  // Joins `range` with the members that it overlaps or continues. The result has `time_ns`.
  void add_range(const KeyRange& range, Nanoseconds time_ns = 0);
  void erase_before(Nanoseconds min_time_ns);

  // The first member that overlaps `range`, and has at least `min_time_ns`.
  std::optional<KeyRange> find_first_overlap(const KeyRange& range,
                                             Nanoseconds min_time_ns = kAnyTime) const;
  bool overlaps_range(const KeyRange& range, Nanoseconds min_time_ns = kAnyTime) const {
    return find_first_overlap(range, min_time_ns).has_value();
  }
  // The parts of `range` that are not in this set, in order.
  std::vector<KeyRange> subtract_from(KeyRange range) const;
  bool contains_key(std::string_view key) const;

 private:
  struct Member {
    std::string begin;
    Nanoseconds time_ns = 0;
  };

  absl::btree_map<std::string, Member, std::less<>> members_;  // By their ends. Disjoint.
};

}  // namespace canopy
