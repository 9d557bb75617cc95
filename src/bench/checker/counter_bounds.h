// Bounds on link counts and entry counts that need no search.
#pragma once

#include "bench/checker/history.h"

namespace canopy::checker {

// An increment or decrement by one.
struct CounterChange {
  Variable counter = 0;
  bool is_increment = false;
  bool is_certain = false;  // Otherwise it may not have happened.
  Interval interval;
};

// Counters start at 0.
class CounterBounds {
 public:
  struct Bounds {
    int64_t minimum = 0;
    int64_t maximum = 0;
    int64_t concurrent_change_count = 0;
  };

  explicit CounterBounds(const std::vector<CounterChange>& changes);

  // The bounds also hold for a count of entries that are each read at an instant of their own.
  Bounds get_bounds(Variable counter, const Interval& read) const;

 private:
  using Events = std::vector<std::pair<Variable, int64_t>>;  // Sorted.

  struct Direction {
    Events starts;
    Events certain_ends;
    Events uncertain_ends;
  };

  Direction increments_;
  Direction decrements_;
};

}  // namespace canopy::checker
