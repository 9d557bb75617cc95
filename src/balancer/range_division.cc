#include "balancer/range_division.h"

#include <algorithm>
#include <cmath>

#include "balancer/cut_point.h"

namespace canopy {
namespace {

constexpr double kQuotaTolerance = 0.5;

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

}  // namespace

std::vector<PlannedExport> divide_ranges(const std::vector<SampledRange>& ranges,
                                         const std::vector<ImporterShare>& shares) {
  std::vector<SampledRange> unassigned(ranges.rbegin(), ranges.rend());
  size_t unassigned_count = 0;
  for (const SampledRange& range : ranges) unassigned_count += range.samples.size();
  double unassigned_rate = 0;
  for (const ImporterShare& share : shares) unassigned_rate += share.access_rate;
  std::vector<PlannedExport> exports;
  for (const ImporterShare& share : shares) {
    const bool is_last = &share == &shares.back();
    const double quota =
        std::max<double>(kMinSampleCount, unassigned_count * share.access_rate / unassigned_rate);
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
    unassigned_count -= assigned_count;
    unassigned_rate -= share.access_rate;
  }
  return exports;
}

}  // namespace canopy
