// Closed-loop throughput of one kind of operation.
#pragma once

#include "bench/driver/bench_client.h"
#include "bench/report/report.h"

namespace canopy {

enum class PeakKind : uint8_t { kCreate, kCreateFlat, kStat, kRenameFile, kRenameDirectory };

struct PeakOptions {
  PeakKind kind = PeakKind::kCreate;
  std::string root;  // Must not exist.
  uint32_t process_count = 1;
  uint32_t connection_count = 1;  // From each process to each server.
  uint32_t pipeline_depth = 512;  // Outstanding requests per set of connections.
  double seconds = 5;
  double warmup_seconds = 1;
  uint64_t file_count = 100'000;  // Before the run, for kCreate and kStat.
  std::optional<ShardId> shard;   // Pins the tree there for the run. Not for the renames.
  std::optional<Nanoseconds> start_wall_ns;  // Of the warm-up.
};

// Checks every result, and afterwards the number of entries. Throws WrongResultError.
Report run_peak_benchmark(const ClusterAccess& access, const PeakOptions& options);

}  // namespace canopy
