// The greedy strategy of the search. It affects speed only: every step that it takes is checked
// against the model, and the search can revise each of them.
#pragma once

#include "bench/checker/linearization.h"

namespace canopy::checker {

// Appends the pending call `goal`. Before it, appends the pending writes that `goal` depends on and
// the pending calls that `goal` would invalidate.
// No call in `excluded` precedes `goal`. Returns false, with no effect, if it finds no such
// sequence, which cannot happen if the model already agrees with `goal`.
bool append_planned_calls(Linearization& linearization, Rank goal, std::vector<Rank> excluded = {});

}  // namespace canopy::checker
