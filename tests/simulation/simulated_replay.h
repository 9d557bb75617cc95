// Replays a `canopy bench generate` workload in simulated time.
#pragma once

#include "bench/report/report.h"
#include "simulation/machine_profile.h"
#include "simulation/simulated_cluster.h"

namespace canopy::simulation {

struct SimulatedReplayOptions {
  MachineProfile profile;
  uint32_t server_count = 3;
  uint32_t process_count = 0;         // 0: one per logical client.
  uint32_t client_machine_count = 0;  // 0: one per process.
  bool opens_connections = true;      // From each process to each server, before time 0.
  double max_seconds = INFINITY;      // Later operations are not replayed.
  uint64_t seed = 1;
  bool relays_reads = true;
  std::optional<uint64_t> inode_limit;  // Of a quota on the root directory.
};

class SimulatedReplay {
 public:
  // Loads the workload's tree. Throws TraceError and SimulationFailure.
  SimulatedReplay(const SimulatedReplayOptions& options, const std::filesystem::path& workload);

  SimulatedCluster& get_cluster() { return cluster_; }
  // The writes that finish from `time_ms` until the next fault are reported under `name`.
  void schedule_fault(const std::string& name, int64_t time_ms,
                      const std::function<void(SimulatedCluster&)>& inject_fault);
  // Throws SimulationFailure after an unexpected result. Calls `report_second` once per second.
  void run_operations(const std::function<void(int64_t second)>& report_second);
  // The sections of `canopy bench replay`, with the simulator's counters, "burst_call_times"
  // and "faults".
  Report make_report(size_t slowest_count) const;

 private:
  struct SampledCounter {
    uint64_t total = 0;
    CounterSeries series;
  };

  void apply_server_kind(ServerId server);
  void swap_server_kinds();
  void add_client_processes();
  void load_tree(std::vector<TreeEntry> entries);
  void wait_for_replies();
  int64_t get_time_us() const { return (cluster_.get_now_ns() - start_ns_) / kMicrosecond; }
  void submit_request(const TraceOperation& operation, int64_t start_us, uint64_t cookie = 0);
  void finish_operation(const TraceOperation& operation, int64_t start_us, int result);
  void sample_counters();
  Report make_cost_figures(int64_t begin_us, int64_t end_us) const;

  SimulatedReplayOptions options_;
  Random random_;
  SimulatedCluster cluster_;
  std::vector<MachineKind> server_kinds_;
  const OperationTrace trace_;
  SummaryRecorder recorder_;
  Nanoseconds start_ns_ = 0;
  size_t outstanding_count_ = 0;
  uint64_t finished_count_ = 0;
  // By logical client. The first operation is running.
  absl::flat_hash_map<uint32_t, std::vector<const TraceOperation*>> queues_;
  std::vector<std::pair<std::string, LatencyHistogram>> writes_by_fault_;
  std::map<TraceCall, LatencyHistogram> burst_call_times_;  // From the call, not the schedule.
  std::map<std::string, SampledCounter> counters_;
};

}  // namespace canopy::simulation
