#include "balancer/cut_point.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "model/key.h"

namespace canopy {
namespace {

uint32_t load_child_hash(std::string_view slot, std::string_view placement) {
  return load_big_endian32(slot.data() + placement.size());
}

// The size of the placement of the deepest directory that a cut between two different slots
// divides. A cut between a directory's entry and its subtree counts as dividing that directory.
size_t get_cut_depth(std::string_view left, std::string_view right) {
  const std::string_view placement = find_common_placement(left, right);
  const bool is_same_child = load_child_hash(left, placement) == load_child_hash(right, placement);
  return placement.size() + (is_same_child ? get_step_size(right, placement.size()) : 0);
}

}  // namespace

std::string_view find_common_placement(std::string_view left, std::string_view right) {
  const auto difference = std::mismatch(left.begin(), left.end(), right.begin(), right.end());
  return get_placement(left.substr(0, difference.first - left.begin()));
}

std::string make_cut(std::string_view left, std::string_view right) {
  const std::string_view placement = find_common_placement(left, right);
  const uint32_t left_hash = load_child_hash(left, placement);
  const uint32_t right_hash = load_child_hash(right, placement);
  if (left_hash == right_hash) return std::string(right.substr(0, get_cut_depth(left, right)));
  return make_slot(placement, std::midpoint(right_hash, left_hash));  // Rounds up.
}

std::optional<size_t> find_shallowest_cut(SampleSpan samples, size_t first_index, size_t last_index,
                                          double preferred_index) {
  std::optional<size_t> best_index;
  std::pair<size_t, double> best_cost;
  for (size_t index = first_index; index <= last_index; ++index) {
    if (samples[index - 1] == samples[index]) continue;
    const std::pair cost(get_cut_depth(samples[index - 1], samples[index]),
                         std::abs(index - preferred_index));
    if (!best_index || cost < best_cost) {
      best_index = index;
      best_cost = cost;
    }
  }
  return best_index;
}

}  // namespace canopy
