// The order in which the search visits a history.
#pragma once

#include "bench/checker/history.h"

namespace canopy::checker {

// The position of an observation in the order of deadlines.
using Rank = uint32_t;

// Splits a history into partitions, and schedules each after the previous one has ended. A
// partition reads a variable of another only after the last write to it, and only of an earlier
// partition, so the history is linearizable exactly if the rescheduled one is. Backtracking then
// seldom has to undo the calls of an unrelated file or directory.
struct Timeline {
  explicit Timeline(const History& history);

  // Whether every write to `variable` ended before `time`.
  bool is_settled(Variable variable, int64_t time) const {
    return last_write_ends[variable] < time;
  }

  std::vector<int64_t> last_write_ends;  // By variable.
  std::vector<uint32_t> indexes;         // By rank. Unknown outcomes come last.
  std::vector<Rank> start_order;
  // For each rank with a known outcome, the size of the prefix of `start_order` that starts no
  // later than that rank ends.
  std::vector<uint32_t> started_counts;
};

}  // namespace canopy::checker
