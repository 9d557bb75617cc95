// The unit from which workloads are composed.
#pragma once

#include <random>
#include <string>
#include <vector>

#include "bench/trace_format.h"

namespace canopy {

inline constexpr uint64_t kFilesPerDirectory = 10;

using RandomEngine = std::mt19937_64;

// Uniform in [0, bound). Unlike the standard distributions, the same with every library.
inline uint64_t draw_index(RandomEngine& random, uint64_t bound) { return random() % bound; }
// Uniform in [0, 1).
inline double draw_fraction(RandomEngine& random) { return (random() >> 11) * 0x1p-53; }

struct TaskStep {
  TraceCall call = TraceCall::kStat;
  std::string path;
  std::string argument = "-";
  std::string_view expected = "OK";
};

struct SetupEntry {
  char type = 'f';
  std::string path;
};

// Operations that one client runs in order. Their results are independent of timing if they use
// only setup entries that nobody changes, and names that no other task uses.
struct WorkloadTask {
  std::vector<TaskStep> steps;
  std::vector<SetupEntry> setup;  // Entries that only this task uses.
};

}  // namespace canopy
