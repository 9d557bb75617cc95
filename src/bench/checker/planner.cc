#include "bench/checker/planner.h"

#include <absl/algorithm/container.h>

namespace canopy::checker {
namespace {

// The cost of a plan grows with the number of pending calls to this power.
constexpr int kMaxDepth = 3;

class Planner {
 public:
  Planner(Linearization& linearization, std::vector<Rank> excluded)
      : linearization_(linearization), excluded_(std::move(excluded)) {}

  bool append_goal(Rank goal, int depth) {
    if (depth == kMaxDepth) return linearization_.append_call(goal);
    const Footprint footprint = linearization_.get_footprint(goal);
    const size_t step_count = get_step_count();
    excluded_.push_back(goal);
    std::vector<Rank> readers = linearization_.list_pending_readers(footprint.writes);
    std::erase_if(readers, [&](Rank reader) {
      return !is_available(reader) || !linearization_.has_known_outcome(reader);
    });
    bool has_appended = readers.empty() && linearization_.append_call(goal);
    if (!has_appended && append_prerequisites(goal, footprint, depth)) {
      append_invalidated_calls(goal, readers, depth);
      has_appended = linearization_.append_call(goal);
    }
    excluded_.pop_back();
    if (!has_appended) linearization_.truncate_prefix(step_count);
    return has_appended;
  }

 private:
  size_t get_step_count() const { return linearization_.get_steps().size(); }

  bool is_available(Rank rank) const {
    return linearization_.is_pending(rank) && !absl::c_linear_search(excluded_, rank);
  }

  // Returns UINT64_MAX if the model disagrees with `predecessor`.
  uint64_t measure_distance_after(Rank predecessor, Rank rank) {
    uint64_t distance = UINT64_MAX;
    linearization_.run_speculatively(predecessor,
                                     [&] { distance = linearization_.measure_distance(rank); });
    return distance;
  }

  // Appends writes that each reduce the distance of `goal`. Returns whether it reached 0.
  bool append_prerequisites(Rank goal, const Footprint& footprint, int depth) {
    uint64_t distance = linearization_.measure_distance(goal);
    for (uint64_t previous = UINT64_MAX; distance != 0 && distance < previous;) {
      previous = distance;
      for (const Rank writer : linearization_.list_pending_writers(footprint.reads)) {
        if (!is_available(writer) || measure_distance_after(writer, goal) >= distance) continue;
        append_goal(writer, depth + 1);
        distance = linearization_.measure_distance(goal);
        if (distance == 0) break;
      }
    }
    return distance == 0;
  }

  // Appends those `readers` whose distance `goal` would increase, nearest first, as far as the
  // model still agrees with `goal` afterwards.
  void append_invalidated_calls(Rank goal, const std::vector<Rank>& readers, int depth) {
    std::vector<std::pair<uint64_t, Rank>> candidates;
    for (const Rank reader : readers) {
      if (is_available(reader)) {
        candidates.emplace_back(linearization_.measure_distance(reader), reader);
      }
    }
    linearization_.run_speculatively(goal, [&] {
      std::erase_if(candidates, [&](const auto& candidate) {
        return linearization_.measure_distance(candidate.second) <= candidate.first;
      });
    });
    absl::c_sort(candidates);
    for (const auto& [distance, reader] : candidates) {
      if (!is_available(reader)) continue;
      if (distance == 0 && measure_distance_after(reader, goal) != 0) continue;
      const size_t step_count = get_step_count();
      if (append_goal(reader, depth + 1) && linearization_.measure_distance(goal) != 0) {
        linearization_.truncate_prefix(step_count);
      }
    }
  }

  Linearization& linearization_;
  std::vector<Rank> excluded_;  // Includes the goals in progress.
};

}  // namespace

bool append_planned_calls(Linearization& linearization, Rank goal, std::vector<Rank> excluded) {
  return Planner(linearization, std::move(excluded)).append_goal(goal, 0);
}

}  // namespace canopy::checker
