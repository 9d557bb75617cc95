// The range rows that any of a thread's logical clients has received, each stored once.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/packed_rows.h"

namespace canopy {

// Shares storage between RangeCaches, not knowledge. Not thread-safe.
// See journal/client-range-cache.md.
class RangeCatalog {
 public:
  // Superseded rows stay until the catalog is full. The balancer keeps about 128 rows per shard.
  static constexpr size_t kMinRowLimit = 1 << 16;
  static constexpr size_t kRowLimitPerShard = 512;

  // One row that covers an interval.
  struct Version {
    uint64_t generation = 0;
    ShardId shard = 0;
    uint32_t row_id = 0;
  };

  // A part of a bit set of row ids.
  struct RowWord {
    static constexpr uint32_t kBitCount = 64;

    uint32_t index = 0;
    uint64_t bits = 0;
  };

  RangeCatalog() { intervals_[""]; }

  // Row ids are valid until this changes.
  uint64_t get_reset_count() const { return reset_count_; }
  // Discards all rows if a limit is exceeded.
  void reset_if_full();
  // Returns the ids of `rows`, which are valid until the next call; ids count from 0. Throws
  // DecodeError if a range is invalid.
  std::span<const RowWord> intern_rows(const PackedRows& rows);
  // The rows that contain `key`, from the highest generation to the lowest.
  std::span<const Version> find_versions(std::string_view key) const {
    return std::prev(intervals_.upper_bound(key))->second;
  }

 private:
  using Versions = absl::InlinedVector<Version, 2>;

  uint32_t intern_row(const RangeRowView& row);
  void add_boundary(std::string_view key);

  absl::btree_map<std::string, Versions, std::less<>> intervals_;  // Keyed by their first key.
  // Keyed by a hash. A collision makes a client learn another row, which is a valid hint too.
  absl::flat_hash_map<uint64_t, uint32_t> row_ids_;
  // By a hash of the packed rows: a push or a cold start brings each cache the same ones.
  absl::flat_hash_map<uint64_t, std::vector<RowWord>> row_sets_;
  size_t version_count_ = 0;
  size_t row_limit_ = kMinRowLimit;
  uint64_t reset_count_ = 0;
};

}  // namespace canopy
