#include "bench/checker/prefix_repair.h"

#include <absl/algorithm/container.h>

#include "bench/checker/planner.h"

namespace canopy::checker {
namespace {

// Only this many of the last steps are replayed, which bounds the cost of one candidate.
constexpr size_t kMaxStepCount = 10'000;

// Returns, for each step, whether it has changed something that the due call reads.
std::vector<bool> mark_related_steps(Linearization& linearization) {
  ReadSet reads;
  linearization.collect_reads(linearization.get_due_rank(), reads);
  const std::vector<Rank> order = linearization.list_suffix(0);
  std::vector<bool> is_related(order.size());
  const size_t first_index = order.size() - std::min(order.size(), kMaxStepCount);
  for (size_t index = order.size(); index-- > first_index;) {
    linearization.truncate_prefix(index);
    is_related[index] = linearization.would_change(order[index], reads);
  }
  linearization.replace_suffix(first_index, std::span(order).subspan(first_index));
  return is_related;
}

// Returns the step indexes of the writes to the due call's variables that were appended furthest
// ahead of their deadline, furthest first. A variable may stand for all state, so the writes that
// have changed what the due call reads come first, and have a limit of their own.
std::vector<size_t> list_early_writes(Linearization& linearization) {
  constexpr size_t kMaxWriteCount = 16;
  const std::vector<bool> is_related = mark_related_steps(linearization);
  Rank due_rank = linearization.get_due_rank();
  const Footprint blocked = linearization.get_footprint(due_rank);
  std::vector<std::pair<Rank, size_t>> writes;  // Distance in ranks, and step index.
  for (size_t index = linearization.get_steps().size(); index-- > 0;) {
    const Rank rank = linearization.get_steps()[index].rank;
    due_rank = std::min(due_rank, rank);
    if (rank == due_rank) continue;
    const Footprint footprint = linearization.get_footprint(rank);
    if (absl::c_find_first_of(footprint.writes, blocked.reads) != footprint.writes.end()) {
      writes.emplace_back(rank - due_rank, index);
    }
  }
  absl::c_sort(writes, std::greater());
  std::vector<size_t> indexes;
  for (const bool selects_related : {true, false}) {
    const size_t max_count = indexes.size() + kMaxWriteCount;
    for (const auto& [distance, index] : writes) {
      if (is_related[index] == selects_related && indexes.size() < max_count)
        indexes.push_back(index);
    }
  }
  return indexes;
}

// Keeps `step_count` steps, calls `prepare`, and repeats the greedy strategy, which appends the
// calls in `postponed` only when they are due or required. Returns whether that got past the
// blocked call, and restores the prefix otherwise.
bool rebuild_suffix(Linearization& linearization, size_t step_count,
                    absl::FunctionRef<bool()> prepare, const std::vector<Rank>& postponed,
                    const std::function<bool()>& backtrack) {
  const Rank blocked_rank = linearization.get_due_rank();
  const std::vector<Rank> order = linearization.list_suffix(0);
  linearization.replace_suffix(step_count, {});
  for (bool has_advanced = prepare(); has_advanced;) {
    linearization.update_frontier();
    const Rank due_rank = linearization.get_due_rank();
    if (due_rank > blocked_rank) return true;
    has_advanced =
        (!postponed.empty() && append_planned_calls(linearization, due_rank, postponed)) ||
        append_planned_calls(linearization, due_rank) || (due_rank < blocked_rank && backtrack());
  }
  // Backtracking may have revised steps before `step_count`.
  const std::vector<Rank> failed_order = linearization.list_suffix(0);
  const size_t common_count = absl::c_mismatch(order, failed_order).first - order.begin();
  linearization.replace_suffix(common_count, std::span(order).subspan(common_count));
  return false;
}

// Inserts the due call after `step_count` steps, and keeps the order of all other calls. Restores
// the prefix if the model disagrees with that.
bool insert_due_call(Linearization& linearization, size_t step_count) {
  std::vector<Rank> suffix = linearization.list_suffix(step_count);
  suffix.insert(suffix.begin(), linearization.get_due_rank());
  if (linearization.replace_suffix(step_count, suffix)) return true;
  linearization.replace_suffix(step_count, std::span(suffix).subspan(1));
  return false;
}

// The pending writes with an unknown outcome that would change what `reader` reads.
std::vector<Rank> list_unknown_writes(Linearization& linearization, Rank reader,
                                      const ReadSet& reads) {
  std::vector<Rank> writers =
      linearization.list_pending_writers(linearization.get_footprint(reader).reads);
  std::erase_if(writers, [&](Rank writer) {
    return linearization.has_known_outcome(writer) || !linearization.would_change(writer, reads);
  });
  return writers;
}

// Appends `goal`, if necessary after a write with an unknown outcome that increases its distance,
// as a create does whose file is then renamed.
bool append_after_unknown_write(Linearization& linearization, Rank goal) {
  if (append_planned_calls(linearization, goal)) return true;
  ReadSet reads;
  linearization.collect_reads(goal, reads);
  const size_t step_count = linearization.get_steps().size();
  return absl::c_any_of(list_unknown_writes(linearization, goal, reads), [&](Rank writer) {
    if (append_planned_calls(linearization, writer, {goal}) &&
        append_planned_calls(linearization, goal))
      return true;
    linearization.truncate_prefix(step_count);
    return false;
  });
}

// Hill climbing on the *score* of an order: the least distance of the blocked call at any step at
// which it is pending. Each candidate differs from the best order in the position of one call.
class OrderOptimizer {
 public:
  OrderOptimizer(Linearization& linearization, uint64_t work_limit)
      : linearization_(linearization),
        blocked_rank_(linearization.get_due_rank()),
        max_work_count_(linearization.get_work_count() + work_limit),
        order_(linearization.list_suffix(0)),
        first_index_(order_.size() - std::min(order_.size(), kMaxStepCount)) {}

  // The length of the longest prefix after which the blocked call has its least distance.
  size_t find_best_step_count() {
    seek_step(first_index_);
    std::vector<Rank> suffix(order_.begin() + first_index_, order_.end());
    score_ = measure_score(suffix);
    seek_step(order_.size());
    return score_.step_count;
  }

  bool reduce_score() {
    find_best_step_count();
    const uint64_t original_distance = score_.distance;
    insert_unknown_writes();
    for (size_t step_index = order_.size(); step_index-- > first_index_ && may_continue();) {
      if (step_index < order_.size() && !remove_call(step_index)) advance_call(step_index);
    }
    for (size_t step_index = order_.size(); step_index-- > first_index_ && may_continue();) {
      if (step_index < order_.size()) delay_call(step_index);
    }
    insert_redirecting_writes();
    seek_step(order_.size());
    return score_.distance < original_distance;
  }

 private:
  struct Score {
    uint64_t distance = UINT64_MAX;
    size_t step_count = 0;  // Of the longest prefix with that distance.
  };

  bool may_continue() const {
    return score_.distance > 0 && linearization_.get_work_count() < max_work_count_;
  }

  std::span<const Rank> get_suffix(size_t step_index) const {
    return std::span(order_).subspan(step_index);
  }

  // Makes the prefix the first `step_count` calls of `order_`. Requires that it is such a prefix.
  void seek_step(size_t step_count) {
    const size_t kept_count = std::min(step_count, linearization_.get_steps().size());
    linearization_.replace_suffix(kept_count,
                                  get_suffix(kept_count).first(step_count - kept_count));
  }

  // Appends `suffix` and removes it again. Erases from it the writes with an unknown outcome that
  // fail. The distance is UINT64_MAX if the model disagrees with another call.
  Score measure_score(std::vector<Rank>& suffix) {
    const size_t step_count = linearization_.get_steps().size();
    Score score;
    for (size_t index = 0;;) {
      if (linearization_.is_pending(blocked_rank_)) {
        const uint64_t distance = linearization_.measure_distance(blocked_rank_);
        if (distance <= score.distance) score = {distance, step_count + index};
      }
      if (index == suffix.size()) break;
      if (linearization_.replace_suffix(step_count + index, {&suffix[index], 1})) {
        ++index;
      } else if (!linearization_.has_known_outcome(suffix[index])) {
        suffix.erase(suffix.begin() + index);
      } else {
        score = {};
        break;
      }
    }
    linearization_.replace_suffix(step_count, {});
    return score;
  }

  // Adopts `suffix` as the order after the current prefix if that reduces the score.
  bool adopt_suffix(std::vector<Rank> suffix) {
    const Score score = measure_score(suffix);
    if (score.distance >= score_.distance) return false;
    score_ = score;
    order_.resize(linearization_.get_steps().size());
    order_.insert(order_.end(), suffix.begin(), suffix.end());
    return true;
  }

  // Tries each write with an unknown outcome at each step at which it changes what the blocked call
  // reads, because its path may name another inode later.
  void insert_unknown_writes() {
    seek_step(score_.step_count);
    ReadSet reads;
    linearization_.collect_reads(blocked_rank_, reads);
    for (size_t step_index = score_.step_count; step_index-- > first_index_ && may_continue();) {
      seek_step(step_index);
      for (const Rank writer : list_unknown_writes(linearization_, blocked_rank_, reads))
        insert_call(step_index, writer);
    }
  }

  // Tries each write with an unknown outcome before each write whose path it changes.
  void insert_redirecting_writes() {
    for (size_t step_index = order_.size(); step_index-- > first_index_ && may_continue();) {
      if (step_index >= order_.size()) continue;
      seek_step(step_index + 1);
      if (!linearization_.has_last_step_changed_state()) continue;
      seek_step(step_index);
      ReadSet reads;
      linearization_.collect_reads(order_[step_index], reads);
      for (const Rank writer : list_unknown_writes(linearization_, order_[step_index], reads))
        insert_call(step_index, writer);
    }
  }

  // Requires that the prefix has `step_index` steps.
  void insert_call(size_t step_index, Rank rank) {
    std::vector<Rank> suffix = {rank};
    absl::c_remove_copy(get_suffix(step_index), std::back_inserter(suffix), rank);
    adopt_suffix(suffix);
  }

  bool remove_call(size_t step_index) {
    if (linearization_.has_known_outcome(order_[step_index])) return false;
    seek_step(step_index);
    return adopt_suffix({order_.begin() + step_index + 1, order_.end()});
  }

  void advance_call(size_t step_index) {
    seek_step(step_index + 1);
    if (!linearization_.has_last_step_changed_state()) return;
    const Fingerprint original_fingerprint = linearization_.get_fingerprint();
    std::vector<Rank> window = {order_[step_index]};
    for (size_t begin_index = step_index; begin_index-- > first_index_ && may_continue();) {
      seek_step(begin_index);
      if (!linearization_.is_pending(window.front())) return;
      window.insert(window.begin() + 1, order_[begin_index]);
      const bool has_other_state = linearization_.replace_suffix(begin_index, window) &&
                                   linearization_.get_fingerprint() != original_fingerprint;
      linearization_.replace_suffix(begin_index, {});
      if (!has_other_state) continue;
      std::vector<Rank> suffix = window;
      absl::c_copy(get_suffix(step_index + 1), std::back_inserter(suffix));
      if (adopt_suffix(suffix)) return;
    }
  }

  void delay_call(size_t step_index) {
    seek_step(step_index + 1);
    if (!linearization_.has_last_step_changed_state()) return;
    std::vector<Rank> window = {order_[step_index]};
    for (size_t end_index = step_index + 2; end_index <= order_.size() && may_continue();
         ++end_index) {
      seek_step(end_index);
      window.insert(window.end() - 1, order_[end_index - 1]);
      if (!linearization_.has_last_step_changed_state()) continue;
      const Fingerprint original_fingerprint = linearization_.get_fingerprint();
      const bool is_valid = linearization_.replace_suffix(step_index, window);
      const bool is_blocked = linearization_.get_steps().size() + 1 < end_index;
      const bool has_other_state = linearization_.get_fingerprint() != original_fingerprint;
      linearization_.replace_suffix(step_index, {});
      if (is_blocked) return;  // An earlier call of the window needs the delayed one.
      if (!is_valid || !has_other_state) continue;
      std::vector<Rank> suffix = window;
      absl::c_copy(get_suffix(end_index), std::back_inserter(suffix));
      if (adopt_suffix(suffix)) return;
    }
  }

  Linearization& linearization_;
  const Rank blocked_rank_;
  const uint64_t max_work_count_;
  std::vector<Rank> order_;  // The best so far.
  const size_t first_index_;
  Score score_;
};

}  // namespace

bool revise_old_step(Linearization& linearization, uint64_t work_limit,
                     const std::function<bool()>& backtrack) {
  const uint64_t max_work_count = linearization.get_work_count() + work_limit;
  const auto has_work_left = [&] { return linearization.get_work_count() < max_work_count; };
  const auto backtrack_within_limit = [&] { return has_work_left() && backtrack(); };
  const auto postpone_write = [&](size_t step_index) {
    return has_work_left() &&
           rebuild_suffix(
               linearization, step_index, [] { return true; },
               {linearization.get_steps()[step_index].rank}, backtrack_within_limit);
  };
  const auto append_blocked_call = [&, blocked_rank = linearization.get_due_rank()] {
    return append_after_unknown_write(linearization, blocked_rank);
  };
  const size_t best_step_count = OrderOptimizer(linearization, work_limit).find_best_step_count();
  return insert_due_call(linearization, best_step_count) ||
         rebuild_suffix(linearization, best_step_count, append_blocked_call, {},
                        backtrack_within_limit) ||
         absl::c_any_of(list_early_writes(linearization), postpone_write);
}

bool reduce_due_distance(Linearization& linearization, uint64_t work_limit) {
  return OrderOptimizer(linearization, work_limit).reduce_score();
}

}  // namespace canopy::checker
