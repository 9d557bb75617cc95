// Where to put a range boundary between two slots.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "balancer/access_sampler.h"

namespace canopy {

// The placement of the deepest directory whose subtree contains both keys.
std::string_view find_common_placement(std::string_view left, std::string_view right);

// The boundary in (left, right] that divides the fewest subtrees: halfway between the two children
// of the common directory that lead to the slots. Requires left < right.
std::string make_cut(std::string_view left, std::string_view right);

// The index in [first_index, last_index] for which a cut between samples[index - 1] and
// samples[index] is shallowest and, among those, nearest to `preferred_index`. Returns std::nullopt
// if all those samples are one slot. Requires 0 < first_index and last_index < samples.size().
std::optional<size_t> find_shallowest_cut(SampleSpan samples, size_t first_index, size_t last_index,
                                          double preferred_index);

}  // namespace canopy
