#include "bench/report/latency_histogram.h"

#include <algorithm>
#include <bit>

namespace canopy {
namespace {

constexpr int kSignificantBitCount = 8;

void add_bucket(std::vector<LatencyBucket>& buckets, const LatencyBucket& added) {
  const auto bucket = std::partition_point(buckets.begin(), buckets.end(), [&](const auto& other) {
    return other.upper_bound_us < added.upper_bound_us;
  });
  if (bucket != buckets.end() && bucket->upper_bound_us == added.upper_bound_us) {
    bucket->count += added.count;
  } else {
    buckets.insert(bucket, added);
  }
}

}  // namespace

void LatencyHistogram::add_value(int64_t value_us) {
  const auto value = static_cast<uint64_t>(std::max<int64_t>(value_us, 0));
  const uint64_t low_bits = (uint64_t{1} << std::bit_width(value >> kSignificantBitCount)) - 1;
  add_bucket(buckets, {static_cast<int64_t>(value | low_bits), 1});
  ++count;
  maximum_us = std::max(maximum_us, value_us);
}

void LatencyHistogram::merge_from(const LatencyHistogram& other) {
  for (const LatencyBucket& bucket : other.buckets) add_bucket(buckets, bucket);
  count += other.count;
  maximum_us = std::max(maximum_us, other.maximum_us);
}

int64_t LatencyHistogram::get_quantile_us(uint64_t permille) const {
  uint64_t cumulative_count = 0;
  for (const LatencyBucket& bucket : buckets) {
    cumulative_count += bucket.count;
    if (cumulative_count * 1000 >= count * permille) {
      return std::min(bucket.upper_bound_us, maximum_us);
    }
  }
  return 0;
}

}  // namespace canopy
