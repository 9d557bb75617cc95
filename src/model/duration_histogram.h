// A histogram with fixed buckets, as Prometheus needs.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/ids.h"

namespace canopy {

struct DurationHistogram {
  static constexpr size_t kBucketCount = 18;  // The last one has no upper bound.
  static constexpr Nanoseconds kFirstBoundNs = 125 * kMicrosecond;

  static constexpr Nanoseconds get_upper_bound_ns(size_t index) { return kFirstBoundNs << index; }

  void add_values(Nanoseconds duration_ns, uint64_t count) {
    const size_t index = std::bit_width(static_cast<uint64_t>((duration_ns - 1) / kFirstBoundNs));
    counts[std::min(index, kBucketCount - 1)] += count;
    sum_us += duration_ns / kMicrosecond * count;
  }

  std::vector<uint64_t> counts = std::vector<uint64_t>(kBucketCount);
  uint64_t sum_us = 0;
};
CANOPY_FIELDS(DurationHistogram, counts, sum_us)

}  // namespace canopy
