#include "balancer/range_division.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "balancer/cut_point.h"

namespace canopy {
namespace {

constexpr double kQuotaTolerance = 0.5;
constexpr double kMinQuota = 4;  // Samples.
// Of the mean quota. Two larger slots would overload one importer.
constexpr double kLargeSlotFraction = 2.0 / 3;

// The number of leading `samples` to give to an importer that has `assigned_count` of its `quota`.
size_t choose_sample_count(SampleSpan samples, double quota, size_t assigned_count) {
  const double preferred_count = quota - assigned_count;
  const auto max_count = static_cast<size_t>(preferred_count + kQuotaTolerance * quota);
  if (samples.size() <= max_count) return samples.size();
  const auto min_count =
      static_cast<size_t>(std::max(1.0, std::ceil(preferred_count - kQuotaTolerance * quota)));
  if (const auto index = find_shallowest_cut(samples, min_count, max_count, preferred_count)) {
    return *index;
  }
  return std::upper_bound(samples.begin(), samples.end(), samples[max_count]) - samples.begin();
}

struct SampledSlot {
  size_t sample_count = 0;
  size_t first_index = 0;  // Among the samples of all ranges, which are assigned in order.
};

// In descending order of `sample_count`.
std::vector<SampledSlot> list_sampled_slots(const std::vector<SampledRange>& ranges) {
  std::vector<SampledSlot> slots;
  size_t range_index = 0;
  for (const auto& [range, samples] : ranges) {
    for (size_t index = 0; index < samples.size(); ++index) {
      if (index == 0 || samples[index] != samples[index - 1]) {
        slots.push_back({.first_index = range_index + index});
      }
      ++slots.back().sample_count;
    }
    range_index += samples.size();
  }
  std::ranges::sort(slots, std::greater(), &SampledSlot::sample_count);
  return slots;
}

bool is_large_slot(const SampledSlot& slot, size_t sample_count, size_t importer_count) {
  return slot.sample_count * importer_count > kLargeSlotFraction * sample_count;
}

// The number of samples in [begin_index, end_index) that precede its second large slot.
size_t count_samples_before_second_large_slot(const std::vector<SampledSlot>& slots,
                                              size_t begin_index, size_t end_index,
                                              size_t importer_count) {
  std::vector<size_t> indexes = {end_index, end_index};
  for (const SampledSlot& slot : slots) {
    if (!is_large_slot(slot, end_index - begin_index, importer_count)) break;
    if (slot.first_index >= begin_index) indexes.push_back(slot.first_index);
  }
  std::ranges::sort(indexes);
  return indexes[1] - begin_index;
}

// The samples per access/s of the `shares`, which divide the samples in [begin_index, end_index). A
// large slot occupies one importer whatever its count, so the other importers divide only the other
// samples.
double compute_quota_ratio(const std::vector<SampledSlot>& slots, size_t begin_index,
                           size_t end_index, std::span<const ImporterShare> shares) {
  size_t sample_count = end_index - begin_index;
  size_t importer_count = shares.size();
  for (const SampledSlot& slot : slots) {
    if (importer_count == 1 || !is_large_slot(slot, sample_count, importer_count)) break;
    if (slot.first_index < begin_index) continue;
    sample_count -= slot.sample_count;
    --importer_count;
  }
  double total_rate = 0;
  for (const ImporterShare& share : shares) total_rate += share.access_rate;
  return static_cast<double>(sample_count) / importer_count * shares.size() / total_rate;
}

}  // namespace

std::vector<PlannedExport> divide_ranges(const std::vector<SampledRange>& ranges,
                                         const std::vector<ImporterShare>& shares) {
  std::vector<SampledRange> unassigned(ranges.rbegin(), ranges.rend());
  const std::vector<SampledSlot> slots = list_sampled_slots(ranges);
  size_t total_count = 0;
  for (const SampledSlot& slot : slots) total_count += slot.sample_count;
  size_t next_index = 0;
  std::vector<PlannedExport> exports;
  for (const ImporterShare& share : shares) {
    const bool is_last = &share == &shares.back();
    const std::span remaining_shares(&share, std::to_address(shares.end()));
    const double quota = std::max(
        kMinQuota,
        share.access_rate * compute_quota_ratio(slots, next_index, total_count, remaining_shares));
    const size_t max_count = count_samples_before_second_large_slot(slots, next_index, total_count,
                                                                    remaining_shares.size());
    size_t assigned_count = 0;
    while (!unassigned.empty() && (is_last || assigned_count < (1 - kQuotaTolerance / 2) * quota)) {
      auto& [range, samples] = unassigned.back();
      const size_t count = is_last ? samples.size()
                                   : std::min(choose_sample_count(samples, quota, assigned_count),
                                              max_count - assigned_count);
      if (count == 0 && !samples.empty()) break;
      // A slot is indivisible, so the quota may be closer without it.
      if (!is_last && assigned_count > 0 && assigned_count + count / 2.0 > quota) break;
      assigned_count += count;
      if (count < samples.size()) {
        const std::string cut = make_cut(samples[count - 1], samples[count]);
        exports.push_back({{std::exchange(range.begin, cut), cut}, share.importer, count});
        samples = samples.subspan(count);
        break;
      }
      exports.push_back({std::move(range), share.importer, count});
      unassigned.pop_back();
    }
    next_index += assigned_count;
  }
  return exports;
}

}  // namespace canopy
