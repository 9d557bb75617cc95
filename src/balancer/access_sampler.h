// A random sample of the most recently accessed slots.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <random>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/key.h"

namespace canopy {

// Slots in key order, with repetitions.
using SampleSpan = std::span<const std::string_view>;

// Fewer samples are no evidence of heat.
inline constexpr size_t kMinSampleCount = 4;

// Accesses are numbered from 0. Keeps the last kCapacity samples.
class AccessSampler {
 public:
  static constexpr size_t kCapacity = 8192;
  static constexpr size_t kMaxListSize = 1024;

  AccessSampler(uint32_t mean_stride, uint64_t random_seed)
      : mean_stride_(mean_stride), random_(random_seed) {}

  // `key` is a slot or a record key.
  void record_access(std::string_view key) {
    if (access_count_++ == next_sampled_access_) add_sample(key);
  }
  uint64_t get_access_count() const { return access_count_; }

  // At most kMaxListSize evenly spaced samples of the accesses [begin_access, end_access), in key
  // order. The views are valid until the next record_access.
  std::vector<std::string_view> list_samples(
      uint64_t begin_access, uint64_t end_access = std::numeric_limits<uint64_t>::max()) const;
  // The fraction of those samples that lie in `keys`, a KeyRange or a RangeSet; 0 if there is none.
  double compute_share(const auto& keys, uint64_t begin_access,
                       uint64_t end_access = std::numeric_limits<uint64_t>::max()) const {
    const std::vector<std::string_view> slots = list_unsorted_samples(begin_access, end_access);
    const double count = std::ranges::count_if(
        slots, [&](std::string_view slot) { return keys.contains_key(slot); });
    return count / std::max<size_t>(slots.size(), 1);
  }
  // The first access that the retained samples represent.
  uint64_t get_oldest_access() const {
    return sample_count_ <= kCapacity ? 0 : samples_[sample_count_ % kCapacity].access_index;
  }

 private:
  struct Sample {
    uint64_t access_index = 0;
    std::string slot;
  };

  void add_sample(std::string_view key);
  std::vector<std::string_view> list_unsorted_samples(uint64_t begin_access,
                                                      uint64_t end_access) const;
  // Index of the oldest retained sample whose access index is at least `access_index`.
  uint64_t find_sample(uint64_t access_index) const;

  uint64_t access_count_ = 0;
  uint64_t next_sampled_access_ = 0;
  uint64_t sample_count_ = 0;
  uint32_t mean_stride_;
  std::linear_congruential_engine<uint64_t, 6364136223846793005, 1442695040888963407, 0> random_;
  std::vector<Sample> samples_{kCapacity};  // Ring buffer.
};

// The part of `samples` that lies in [begin, end).
SampleSpan find_samples(SampleSpan samples, std::string_view begin, std::string_view end);

// The largest difference between the fractions of `first` and of `second` in any one key range
// (Kuiper's statistic), from 0 to 1. Returns 1 if either is empty.
double compute_sample_distance(SampleSpan first, SampleSpan second);
// Two samples of one distribution, of 128 and 384 slots, are about 0.12 apart.
inline constexpr double kSignificantSampleDistance = 0.4;

}  // namespace canopy
