// Runs many seeds in child processes, so that an abort fails only its own seed.
#pragma once

#include "simulation/random_simulation.h"

namespace canopy::simulation {

struct SeedRange {
  uint64_t first = 0;
  uint64_t last = 0;  // Inclusive.
};

struct SeedReport {
  uint64_t passed_count = 0;
  std::map<uint64_t, std::string> failures;  // The first line of the cause, by seed.
  TracePointCounts counts;                   // Summed over the seeds that passed.
};

// Calls `simulate` for each seed, in up to `job_count` processes at a time. A seed fails if the
// call throws, ends the process or exceeds a CPU time limit. Prints each failure, and progress, to
// stderr. The caller must have no other thread and no other child process.
SeedReport run_seeds(SeedRange seeds, uint32_t job_count,
                     const std::function<SimulationResult(uint64_t seed)>& simulate);

}  // namespace canopy::simulation
