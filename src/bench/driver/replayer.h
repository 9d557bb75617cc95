// Replays a workload against a cluster.
#pragma once

#include "bench/driver/mount_replay.h"
#include "bench/driver/tree_setup.h"
#include "bench/report/report.h"

namespace canopy {

struct Workload {
  // Throws TraceError.
  explicit Workload(const std::filesystem::path& directory);

  TreeListing setup;
  OperationTrace trace;
  std::optional<TreeListing> final_tree;
};

struct ReplayOptions {
  uint32_t process_count = 0;  // 0: chosen from the workload's peak rate and the core count.
  Partition part;              // Selects the clients whose number modulo `count` is `index`.
  std::optional<Nanoseconds> start_wall_ns;
  // Otherwise each client process behaves like one that starts at time 0.
  bool opens_connections = true;
  MountTargets mounts;
  bool is_live = false;                           // See MonitorOptions.
  std::function<void()> prepare_process = [] {};  // Runs first in each client process.
  // Runs in a process of its own, from shortly before the monotonic time `start_ns` of time 0.
  std::function<std::string(BenchClient&, Nanoseconds start_ns)> concurrent_task;
};

// Whether `process` of the machine `part` runs the logical client `number`.
inline bool is_client_assigned(uint32_t number, Partition part, Partition process) {
  return number % part.count == part.index && number / part.count % process.count == process.index;
}

struct ReplayResult {
  ReplaySummary summary;  // Only part 0 samples the servers.
  std::string task_output;
};

// Runs the timed phase, and afterwards writes the history unless `history_writer` is null.
// `access` may be null with `options.mounts`; no server is then sampled.
ReplayResult replay_trace(const ClusterAccess* access, const OperationTrace& trace,
                          const ReplayOptions& options, TsvWriter* history_writer);

// Adds the sections "final_tree" and "tree_differences", unless the workload has no final.tsv.
void verify_final_tree(const ClusterAccess& access, const Workload& workload,
                       uint32_t process_count, Report& report);
// The same by system calls below `root`.
void verify_local_tree(const std::string& root, const Workload& workload, Report& report);

// Throws WrongResultError or UnavailableError if `report` shows a wrong or an unknown result, or a
// difference from final.tsv.
void require_correct_replay(const Report& report);

}  // namespace canopy
