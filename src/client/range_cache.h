// A logical client's copy of the range map.
#pragma once

#include <memory>

#include "client/range_catalog.h"
#include "model/packed_rows.h"

namespace canopy {

// One bit per row of the catalog: a process has thousands of these, so each is out of the CPU
// caches when a reply updates it.
class RangeCache {
 public:
  explicit RangeCache(std::shared_ptr<RangeCatalog> catalog) : catalog_(std::move(catalog)) {}

  // The highest generation of `key` among the hints that were applied to this cache.
  Ownership find_owner(std::string_view key) const;
  void apply_hints(const PackedRows& hints);

 private:
  std::shared_ptr<RangeCatalog> catalog_;
  uint64_t reset_count_ = 0;  // Of the catalog, when `known_rows_` last changed.
  absl::InlinedVector<uint64_t, 12> known_rows_;  // A bit set of row ids.
};

}  // namespace canopy
