// The rows that a shard sends to a client whose location cache has none for a routing key.
#pragma once

#include <vector>

#include "model/packed_rows.h"

namespace canopy {

// Packing them costs ten times as much as a request, and all clients of a cold start need the same
// ones. See journal/cold-caches.md.
class RegionHints {
 public:
  // Enough for a whole split, and for a cold cache to learn a large map in few forwards.
  static constexpr size_t kMaxRowCount = 1025;

  // The rows around `key`; all rows if `map` has at most kMaxRowCount. Every call must pass the
  // same map. The result is valid until the next call.
  const PackedRows& find_rows(const RangeMap& map, std::string_view key);

 private:
  struct Region {
    KeyRange range;
    PackedRows rows;
  };

  uint64_t map_change_count_ = 0;  // From when `regions_` were packed.
  std::vector<Region> regions_;
};

}  // namespace canopy
