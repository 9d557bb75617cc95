// Tells an event loop how scarce CPU time is, so that it can trade latency for larger batches. See
// journal/adaptive-batching.md.
#pragma once

#include <filesystem>

#include "base/ids.h"

namespace canopy {

// Compares the runnable threads of the whole host with all of its CPUs. Not thread-safe, and keeps
// no descriptor open.
class CpuPressureMeter {
 public:
  static constexpr Nanoseconds kSampleIntervalNs = 20 * kMillisecond;

  // Reads /proc below `root`.
  explicit CpuPressureMeter(const std::filesystem::path& root = "/");

  // Rises from 0 at two runnable threads per CPU to 1 at four, and is 0 if their number is unknown.
  // The first call after kSampleIntervalNs takes a sample, which replaces half of the result.
  double measure_pressure(Nanoseconds now_ns);

 private:
  const std::filesystem::path load_file_;
  uint32_t cpu_count_ = 0;  // 0 until the first sample.
  Nanoseconds next_sample_ns_ = 0;
  double pressure_ = 0;
};

}  // namespace canopy
