// Revises old steps of a prefix, which backtracking, latest step first, may never reach.
#pragma once

#include <functional>

#include "bench/checker/linearization.h"

namespace canopy::checker {

// Both functions require that the greedy strategy cannot append the due call, and stop after about
// `work_limit` steps. The model checks every step, so neither can accept a wrong history.

// Repeats the greedy strategy from an old step, either with the due call appended where its
// distance was least, or with one write postponed. Returns whether the prefix now holds the due
// call, and leaves it unchanged otherwise. `backtrack` appends an earlier call on which that
// strategy fails, or returns false.
bool revise_old_step(Linearization& linearization, uint64_t work_limit,
                     const std::function<bool()>& backtrack);

// Moves writes to other steps, and inserts and removes writes with an unknown outcome, while that
// reduces the distance of the due call. The due call stays the same. Returns whether the prefix has
// changed.
bool reduce_due_distance(Linearization& linearization, uint64_t work_limit);

}  // namespace canopy::checker
