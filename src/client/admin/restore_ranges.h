// Divides the records of a backup among the shards of a new cluster.
#pragma once

#include <string>
#include <vector>

#include "model/record.h"
#include "model/table.h"

namespace canopy {

// The balancer does not run during a restore, and a shard evicts the trash beyond its limit. So
// each shard gets about the same share both of all bytes and of the trash's.
class RestoreRangePlanner {
 public:
  void add_record(Table table, std::string_view key, std::string_view value);
  // Disjoint ranges that cover the key space, by shard. A shard can have none.
  std::vector<std::vector<KeyRange>> compute_ranges(size_t shard_count);

 private:
  // A bounded sample of keys, each of which stands for `stride` bytes.
  struct KeySample {
    void add_key(std::string_view key, uint64_t byte_count);
    // These two require sorted `keys`.
    std::vector<std::string> list_quantiles(size_t count) const;
    uint64_t count_bytes(const KeyRange& range) const;

    std::vector<std::string> keys;
    uint64_t stride = 1;
    uint64_t total_bytes = 0;
  };

  std::vector<std::vector<KeyRange>> interleave_ranges(size_t shard_count) const;

  KeySample records_;
  KeySample trash_;
};

}  // namespace canopy
