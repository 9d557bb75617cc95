#include "balancer/indivisible_directories.h"

#include <algorithm>
#include <vector>

#include "balancer/access_sampler.h"

namespace canopy {
namespace {

constexpr double kMaxSubdirectoryFraction = 0.25;

// The parent's placement and the directory's hash32. `placement` is not the root's.
std::string_view get_entry_prefix(std::string_view placement) {
  const auto placements = list_enclosing_placements(placement);
  return placement.substr(0, placements[placements.size() - 2].size() + sizeof(uint32_t));
}

// A listing starts on the slot of hash 0, which practically no name has.
bool is_listed_often(std::string_view placement, SampleSpan samples) {
  const size_t listing_count = std::count(samples.begin(), samples.end(), make_slot(placement, 0));
  return listing_count * kMaxSamplesPerListing >= samples.size();
}

bool is_indivisible(std::string_view placement, const KeyRange& range, SampleSpan samples,
                    const IndivisibleLimits& limits, const StateStore& state) {
  return samples.size() <= limits.max_sample_count ||
         ((samples.size() <= limits.max_small_sample_count ||
           is_listed_often(placement, samples)) &&
          state.skip_entries(range.begin, range.end, UINT64_MAX).record_count <=
              limits.small_record_count);
}

}  // namespace

void collapse_directories(std::span<std::string_view> samples, const IndivisibleLimits& limits,
                          const StateStore& state) {
  const std::vector<std::string_view> slots(samples.begin(), samples.end());
  for (size_t index = 0; index < slots.size(); ++index) {
    const std::string_view placement = get_placement(slots[index]);
    if (placement.empty()) continue;
    const std::string_view prefix = get_entry_prefix(placement);
    if (prefix.find_first_not_of('\xff') == std::string_view::npos) continue;  // Has no successor.
    const KeyRange range = get_prefix_range(prefix);
    const SampleSpan members = find_samples(slots, range.begin, range.end);
    const auto is_deeper = [&](std::string_view slot) { return slot.size() > slots[index].size(); };
    const size_t deeper_count = std::count_if(members.begin(), members.end(), is_deeper);
    if (deeper_count > kMaxSubdirectoryFraction * members.size()) continue;
    const size_t first_index = members.data() - slots.data();
    if (is_indivisible(placement, range, members, limits, state)) {
      std::fill_n(samples.begin() + first_index, members.size(), prefix);
    }
    index = first_index + members.size() - 1;
  }
}

}  // namespace canopy
