// The search appends each due call greedily. When that fails, it backtracks, with backjumping and
// memoization, until it gets past that call or has refuted every order.
#include "bench/checker/search.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include "bench/checker/explanation.h"
#include "bench/checker/planner.h"
#include "bench/checker/prefix_repair.h"

namespace canopy::checker {
namespace {

// Which calls to reorder. The narrow scopes find most linearizations much sooner, but only the last
// one can prove a violation.
enum class Scope : uint8_t {
  kRelatedWrites,  // Those that change what a failed call did read.
  kNeighbors,      // Also the calls with a known outcome that may precede, and so redirect, such a
                   // write.
  kExhaustive,
};

// Resolves one failure of the greedy strategy.
//
// The *conflict* is a set of calls together with all variables that they read. A prefix is
// *refuted* if no continuation satisfies even the conflict's calls and the writers of its
// variables, with all other calls ignored. The conflict only grows, which preserves refutations.
// A step that does not change the conflict's variables has no alternative worth trying.
class Backtracker {
 public:
  Backtracker(Linearization& linearization, Scope scope, uint64_t work_limit)
      : linearization_(linearization),
        scope_(scope),
        blocked_rank_(linearization.get_due_rank()),
        original_step_count_(linearization.get_steps().size()),
        max_work_count_(linearization.get_work_count() + work_limit) {}

  // kLinearizable means that the prefix now holds the blocked call.
  Verdict resolve_conflict() {
    while (linearization_.get_work_count() < max_work_count_) {
      if (!refuted_prefixes_.contains(linearization_.get_fingerprint()) && append_alternative()) {
        if (advance_greedily()) return Verdict::kLinearizable;
      } else if (!jump_back()) {
        return Verdict::kViolation;
      }
    }
    return Verdict::kInconclusive;
  }

  // Returns to the prefix at which the call was blocked.
  void restore_prefix() {
    linearization_.replace_suffix(original_step_count_ - removed_calls_.size(),
                                  std::vector(removed_calls_.rbegin(), removed_calls_.rend()));
  }

  const absl::btree_set<Rank>& get_conflict_calls() const { return calls_; }

 private:
  struct ChoicePoint {
    size_t step_count = 0;
    std::vector<Rank> tried_calls;
  };

  void add_to_conflict(Rank rank) {
    if (!calls_.insert(rank).second) return;
    for (const Variable variable : linearization_.get_footprint(rank).reads) {
      if (variable_set_.insert(variable).second) variables_.push_back(variable);
    }
  }

  std::vector<Rank>& get_tried_calls() {
    const size_t step_count = linearization_.get_steps().size();
    if (choice_points_.empty() || choice_points_.back().step_count != step_count) {
      choice_points_.push_back({step_count});
    }
    return choice_points_.back().tried_calls;
  }

  // The pending calls that can be the next one of the conflict.
  std::vector<Rank> list_candidates() {
    add_to_conflict(linearization_.get_due_rank());
    std::vector<Rank> candidates = linearization_.list_pending_writers(variables_);
    candidates.push_back(linearization_.get_due_rank());
    for (const Rank reader : linearization_.list_pending_readers(variables_)) {
      if (calls_.contains(reader)) candidates.push_back(reader);
    }
    absl::c_sort(candidates);
    if (scope_ != Scope::kExhaustive) remove_unrelated_calls(candidates);
    return candidates;
  }

  void remove_unrelated_calls(std::vector<Rank>& candidates) {
    const auto is_related = [&](Rank rank) {
      return linearization_.would_change(rank, failed_reads_);
    };
    const std::vector<Rank>& tried_calls = get_tried_calls();
    if (tried_calls.empty())
      linearization_.collect_reads(linearization_.get_due_rank(), failed_reads_);
    const bool keeps_neighbors =
        scope_ == Scope::kNeighbors && !tried_calls.empty() && is_related(tried_calls.front());
    std::erase_if(candidates, [&](Rank rank) {
      return !(keeps_neighbors && linearization_.has_known_outcome(rank)) && !is_related(rank);
    });
  }

  // Returns false if no alternative is left, which refutes the prefix.
  bool append_alternative() {
    std::vector<Rank>& tried_calls = get_tried_calls();
    for (size_t call_count = SIZE_MAX; call_count != calls_.size();) {
      const std::vector<Rank> candidates = list_candidates();
      call_count = calls_.size();
      for (const Rank candidate : candidates) {
        if (absl::c_linear_search(tried_calls, candidate)) continue;
        add_to_conflict(candidate);
        if (linearization_.measure_distance(candidate) == 0) {
          return append_planned_calls(linearization_, candidate, tried_calls);
        }
      }
    }
    return false;
  }

  // Returns whether the prefix got past the blocked call.
  bool advance_greedily() {
    do {
      linearization_.update_frontier();
      if (linearization_.get_due_rank() > blocked_rank_) return true;
    } while (!refuted_prefixes_.contains(linearization_.get_fingerprint()) &&
             append_planned_calls(linearization_, linearization_.get_due_rank()));
    return false;
  }

  // Whether `rank` is due and independent of every call that could precede it.
  bool is_forced(Rank rank, const Footprint& footprint) const {
    const auto is_self = [&](Rank other) { return other == rank; };
    return rank == linearization_.get_due_rank() &&
           absl::c_all_of(linearization_.list_pending_writers(footprint.reads), is_self) &&
           absl::c_all_of(linearization_.list_pending_readers(footprint.writes), is_self);
  }

  // Truncates the refuted prefix to the last step with alternatives. Returns false if none has any.
  bool jump_back() {
    while (!linearization_.get_steps().empty()) {
      refuted_prefixes_.insert(linearization_.get_fingerprint());
      const size_t step_count = linearization_.get_steps().size();
      if (!choice_points_.empty() && choice_points_.back().step_count == step_count) {
        choice_points_.pop_back();
      }
      const Rank rank = linearization_.get_steps().back().rank;
      if (step_count + removed_calls_.size() == original_step_count_)
        removed_calls_.push_back(rank);
      const bool has_changed_state = linearization_.has_last_step_changed_state();
      linearization_.truncate_prefix(step_count - 1);
      linearization_.update_frontier();
      const Footprint footprint = linearization_.get_footprint(rank);
      const auto is_in_conflict = [&](Variable variable) {
        return variable_set_.contains(variable);
      };
      const bool may_have_bound =
          has_changed_state && footprint.binding && is_in_conflict(*footprint.binding);
      if (!may_have_bound && absl::c_none_of(footprint.writes, is_in_conflict)) continue;
      add_to_conflict(rank);
      if (!may_have_bound && is_forced(rank, footprint)) continue;
      get_tried_calls().push_back(rank);
      return true;
    }
    return false;
  }

  Linearization& linearization_;
  const Scope scope_;
  const Rank blocked_rank_;
  const size_t original_step_count_;
  const uint64_t max_work_count_;
  std::vector<Rank> removed_calls_;  // Of the original prefix, last first.
  ReadSet failed_reads_;
  absl::btree_set<Rank> calls_;
  std::vector<Variable> variables_;
  absl::flat_hash_set<Variable> variable_set_;
  absl::flat_hash_set<Fingerprint> refuted_prefixes_;
  std::vector<ChoicePoint> choice_points_;  // By increasing step count.
};

// Returns whether the prefix now holds the due call, and leaves it unchanged otherwise.
bool backtrack_in_narrow_scopes(Linearization& linearization, uint64_t work_limit) {
  for (const Scope scope : {Scope::kRelatedWrites, Scope::kNeighbors}) {
    Backtracker backtracker(linearization, scope, work_limit);
    if (backtracker.resolve_conflict() == Verdict::kLinearizable) return true;
    backtracker.restore_prefix();
  }
  return false;
}

// The passes that cannot prove a violation. Returns whether the prefix now holds the due call.
bool run_incomplete_passes(Linearization& linearization, uint64_t work_limit) {
  // The attempts of revise_old_step share `work_limit`.
  const auto backtrack = [&] { return backtrack_in_narrow_scopes(linearization, work_limit / 32); };
  return backtrack_in_narrow_scopes(linearization, work_limit) ||
         revise_old_step(linearization, work_limit, backtrack) ||
         (reduce_due_distance(linearization, work_limit) &&
          backtrack_in_narrow_scopes(linearization, work_limit));
}

CheckResult resolve_failure(const History& history, Linearization& linearization,
                            uint64_t work_limit) {
  // The pass that succeeds usually needs little work, so no other may use its whole limit first.
  for (const uint64_t divisor : {256, 8}) {
    if (run_incomplete_passes(linearization, work_limit / divisor)) return {};
  }
  const Rank blocked_rank = linearization.get_due_rank();
  // A refutation walks back through the whole prefix, which the limit must not prevent.
  constexpr uint64_t kWorkPerCall = 100;
  Failure failure{linearization.get_index(blocked_rank),
                  linearization.predict_response(blocked_rank)};
  Backtracker backtracker(linearization, Scope::kExhaustive,
                          work_limit + kWorkPerCall * blocked_rank);
  failure.verdict = backtracker.resolve_conflict();
  if (failure.verdict == Verdict::kLinearizable) return {};
  for (const Rank rank : backtracker.get_conflict_calls()) {
    if (rank != blocked_rank) failure.conflict_indexes.push_back(linearization.get_index(rank));
  }
  return {failure.verdict, explain_failure(history, failure)};
}

}  // namespace

CheckResult search_linearization(const History& history, FileSystemState initial_state,
                                 uint64_t work_limit) {
  Linearization linearization(history, std::move(initial_state));
  while (true) {
    linearization.update_frontier();
    if (linearization.is_complete()) return {};
    if (append_planned_calls(linearization, linearization.get_due_rank())) continue;
    CheckResult result = resolve_failure(history, linearization, work_limit);
    if (result.verdict != Verdict::kLinearizable) return result;
  }
}

}  // namespace canopy::checker
