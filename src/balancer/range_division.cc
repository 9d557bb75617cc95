#include "balancer/range_division.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "balancer/cut_point.h"

namespace canopy {
namespace {

constexpr double kQuotaTolerance = 0.5;
constexpr double kMinQuota = 4;  // Samples.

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

// The number of samples of each slot of `ranges`, in descending order.
std::vector<size_t> count_slot_samples(const std::vector<SampledRange>& ranges) {
  std::vector<size_t> counts;
  for (const auto& [range, samples] : ranges) {
    for (size_t index = 0; index < samples.size(); ++index) {
      if (index == 0 || samples[index] != samples[index - 1]) counts.push_back(0);
      ++counts.back();
    }
  }
  std::sort(counts.rbegin(), counts.rend());
  return counts;
}

// The samples per access/s of the `shares`. A slot above the mean quota occupies one importer
// whatever its count, so the other importers divide only the other samples.
double compute_quota_ratio(const std::vector<SampledRange>& ranges,
                           std::span<const ImporterShare> shares) {
  const std::vector<size_t> counts = count_slot_samples(ranges);
  size_t sample_count = std::reduce(counts.begin(), counts.end());
  size_t importer_count = shares.size();
  for (const size_t count : counts) {
    if (importer_count == 1 || count * importer_count <= sample_count) break;
    sample_count -= count;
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
  std::vector<PlannedExport> exports;
  for (const ImporterShare& share : shares) {
    const bool is_last = &share == &shares.back();
    const double quota = std::max(
        kMinQuota, share.access_rate *
                       compute_quota_ratio(unassigned, {&share, std::to_address(shares.end())}));
    size_t assigned_count = 0;
    while (!unassigned.empty() && (is_last || assigned_count < (1 - kQuotaTolerance / 2) * quota)) {
      auto& [range, samples] = unassigned.back();
      const size_t count =
          is_last ? samples.size() : choose_sample_count(samples, quota, assigned_count);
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
  }
  return exports;
}

}  // namespace canopy
