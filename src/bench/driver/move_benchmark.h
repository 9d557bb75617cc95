// Moves a subtree between two shards under open-loop creates.
#pragma once

#include "bench/driver/bench_client.h"
#include "bench/report/report.h"

namespace canopy {

struct MoveOptions {
  std::string root;              // A child of "/" that does not exist.
  uint64_t file_count = 10'000;  // When the move starts.
  double create_rate = 20'000;   // Into the subtree, per second.
  double background_rate = 0;    // On the exporter's other files.
  uint32_t client_count = 2000;
  double seconds = 0;  // Of creates; 0 chooses a duration from `file_count`.
  ShardId exporter = 0;
  ShardId importer = 1;
  uint32_t process_count = 0;  // See ReplayOptions.
};

// Returns the report of the replay with a section "move".
Report run_move_benchmark(const ClusterAccess& access, const MoveOptions& options);

}  // namespace canopy
