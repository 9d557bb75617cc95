#include "bench/checker/counter_bounds.h"

#include <absl/algorithm/container.h>

namespace canopy::checker {

CounterBounds::CounterBounds(const std::vector<CounterChange>& changes) {
  for (const CounterChange& change : changes) {
    Direction& direction = change.is_increment ? increments_ : decrements_;
    direction.starts.emplace_back(change.counter, change.interval.start);
    (change.is_certain ? direction.certain_ends : direction.uncertain_ends)
        .emplace_back(change.counter, change.interval.end);
  }
  for (Direction* direction : {&increments_, &decrements_}) {
    absl::c_sort(direction->starts);
    absl::c_sort(direction->certain_ends);
    absl::c_sort(direction->uncertain_ends);
  }
}

CounterBounds::Bounds CounterBounds::get_bounds(Variable counter, const Interval& read) const {
  const auto count_before = [&](const Events& events, int64_t time) {
    return absl::c_lower_bound(events, std::pair(counter, time)) -
           absl::c_lower_bound(events, std::pair(counter, INT64_MIN));
  };
  const int64_t started_increments = count_before(increments_.starts, read.end + 1);
  const int64_t started_decrements = count_before(decrements_.starts, read.end + 1);
  const int64_t minimum = count_before(increments_.certain_ends, read.start) - started_decrements;
  const int64_t maximum = started_increments - count_before(decrements_.certain_ends, read.start);
  return {minimum, maximum,
          maximum - minimum - count_before(increments_.uncertain_ends, read.start) -
              count_before(decrements_.uncertain_ends, read.start)};
}

}  // namespace canopy::checker
