// Where a location cache has written lately, and which ranges a push has announced as spread.
#pragma once

#include <array>
#include <limits>

#include "model/packed_rows.h"

namespace canopy {

// A burst consists of the first writes of many clients, none of which can see it. See
// journal/entry-shards.md.
class WriteHistory {
 public:
  // Returns whether this write may be one of those: its cache has sent `owner` no write within a
  // second, and `routing_key` is in no spread range.
  bool record_write(std::string_view routing_key, ShardId owner, Nanoseconds now_ns);
  void record_pushed_rows(const PackedRows& rows, Nanoseconds now_ns);

 private:
  static constexpr Nanoseconds kNeverNs = std::numeric_limits<Nanoseconds>::min();

  struct RecentOwner {
    ShardId shard = 0;
    Nanoseconds expiry_ns = kNeverNs;
  };
  struct SpreadRange {
    KeyRange range;
    Nanoseconds expiry_ns = kNeverNs;  // Each write in the range extends it.
  };

  std::array<RecentOwner, 16> owners_;  // Direct-mapped.
  std::vector<SpreadRange> spread_ranges_;
};

}  // namespace canopy
