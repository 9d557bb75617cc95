// Runs several continuations of one simulation, each in a child process.
#pragma once

#include <functional>

#include "bench/report/report.h"

namespace canopy::simulation {

// Calls `run_trial` for each index below `trial_count`, in up to `job_count` processes at a time.
// It returns one row of figures. The result has those rows as "trials", and the median and the
// maximum of each figure, where null counts as infinite. Throws SimulationFailure if a trial fails.
// The caller must have no other thread and no other child process.
Report run_trials(uint32_t trial_count, uint32_t job_count,
                  const std::function<Report(uint32_t trial)>& run_trial);

}  // namespace canopy::simulation
