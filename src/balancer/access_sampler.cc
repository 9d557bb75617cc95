#include "balancer/access_sampler.h"

#include <algorithm>
#include <numeric>

namespace canopy {

void AccessSampler::add_sample(std::string_view key) {
  Sample& sample = samples_[sample_count_++ % kCapacity];
  sample.access_index = next_sampled_access_;
  sample.slot = key.substr(0, get_placement(key).size() + kStepSize);
  // The stride is random because a constant one aliases with periodic request patterns.
  next_sampled_access_ += 1 + ((random_() >> 32) * (2 * mean_stride_ - 1) >> 32);
}

uint64_t AccessSampler::find_sample(uint64_t access_index) const {
  uint64_t low = sample_count_ - std::min<uint64_t>(sample_count_, kCapacity);
  for (uint64_t high = sample_count_; low < high;) {
    const uint64_t middle = std::midpoint(low, high);
    if (samples_[middle % kCapacity].access_index < access_index) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

std::vector<std::string_view> AccessSampler::list_unsorted_samples(uint64_t begin_access,
                                                                   uint64_t end_access) const {
  const uint64_t first = find_sample(begin_access);
  const uint64_t available_count = find_sample(end_access) - first;
  std::vector<std::string_view> slots(std::min<uint64_t>(available_count, kMaxListSize));
  for (size_t index = 0; index < slots.size(); ++index) {
    slots[index] = samples_[(first + index * available_count / slots.size()) % kCapacity].slot;
    __builtin_prefetch(slots[index].data());
  }
  return slots;
}

std::vector<std::string_view> AccessSampler::list_samples(uint64_t begin_access,
                                                          uint64_t end_access) const {
  std::vector<std::string_view> slots = list_unsorted_samples(begin_access, end_access);
  std::ranges::sort(slots);
  return slots;
}

SampleSpan find_samples(SampleSpan samples, std::string_view begin, std::string_view end) {
  const auto first = std::lower_bound(samples.begin(), samples.end(), begin);
  return {first, std::lower_bound(first, samples.end(), end)};
}

double compute_sample_distance(SampleSpan first, SampleSpan second) {
  if (first.empty() || second.empty()) return 1;
  double min_difference = 0;
  double max_difference = 0;
  size_t first_index = 0;
  size_t second_index = 0;
  while (first_index < first.size() && second_index < second.size()) {
    const std::string_view slot = std::min(first[first_index], second[second_index]);
    while (first_index < first.size() && first[first_index] == slot) ++first_index;
    while (second_index < second.size() && second[second_index] == slot) ++second_index;
    const double difference = static_cast<double>(first_index) / first.size() -
                              static_cast<double>(second_index) / second.size();
    min_difference = std::min(min_difference, difference);
    max_difference = std::max(max_difference, difference);
  }
  return max_difference - min_difference;
}

}  // namespace canopy
