// A sparse histogram of durations.
#pragma once

#include <cstdint>
#include <vector>

#include "base/codec.h"

namespace canopy {

struct LatencyBucket {
  int64_t upper_bound_us = 0;
  uint64_t count = 0;
};
CANOPY_FIELDS(LatencyBucket, upper_bound_us, count)

// Rounds each value up, by less than 1%. The maximum is exact.
struct LatencyHistogram {
  std::vector<LatencyBucket> buckets;  // Ascending.
  uint64_t count = 0;
  int64_t maximum_us = 0;

  void add_value(int64_t value_us);
  void merge_from(const LatencyHistogram& other);
  // The smallest value that `permille` / 1000 of the values do not exceed; 0 if there is none.
  int64_t get_quantile_us(uint64_t permille) const;
};
CANOPY_FIELDS(LatencyHistogram, buckets, count, maximum_us)

}  // namespace canopy
