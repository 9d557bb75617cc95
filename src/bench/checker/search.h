#pragma once

#include "bench/checker/history.h"

namespace canopy::checker {

// Searches for a linearization of `history`. `work_limit` is CheckSettings::work_limit.
CheckResult search_linearization(const History& history, FileSystemState initial_state,
                                 uint64_t work_limit);

}  // namespace canopy::checker
