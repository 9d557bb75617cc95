// Replays a `canopy bench generate` workload in simulated time.
#pragma once

#include "bench/report/report.h"
#include "simulation/machine_profile.h"
#include "simulation/server_faults.h"

namespace canopy::simulation {

// Conditions that decide the tail of a burst, and that a seed rarely draws. The owner is the
// primary of the shard that owns the key of the first burst's first operation.
struct AdverseCases {
  bool has_slow_owner = false;   // It runs on the slowest machine of the profile.
  uint32_t starved_percent = 0;  // The first client machine stalls for this share of the time.
  // The size limit of a cluster with 2 billion files, so each burst's tree stays on one shard.
  bool has_full_size_limit = false;
  bool has_false_failover = false;  // Before time 0.
  std::optional<ServerFault> owner_fault;
  bool has_rack_fault = false;  // The fault hits every server in the rack of the owner.
  int64_t owner_fault_ms = 0;   // After the start of the first burst.
};

struct SimulatedReplayOptions {
  MachineProfile profile;
  uint32_t server_count = 3;
  uint32_t shards_per_server = 1;
  uint32_t server_machine_count = 0;  // 0: one per server. Their servers share a packet queue.
  uint32_t rack_count = 0;            // Machine N is in rack N modulo this. 0: no failure domains.
  uint32_t process_count = 0;         // 0: one per logical client.
  uint32_t client_machine_count = 0;  // 0: one per process.
  bool opens_connections = true;      // From each process to each server, before time 0.
  double max_seconds = INFINITY;      // Later operations are not replayed.
  uint64_t seed = 1;
  std::optional<bool> relays_reads;
  std::optional<uint64_t> inode_limit;  // Of a quota on the root directory.
  uint32_t snapshot_count = 0;          // Taken at equal intervals while the tree is loaded.
  AdverseCases adverse;
};

class SimulatedReplay {
 public:
  // Loads the workload's tree. Throws TraceError and SimulationFailure.
  SimulatedReplay(const SimulatedReplayOptions& options, const std::filesystem::path& workload);

  SimulatedCluster& get_cluster() { return cluster_; }
  // The writes that finish from `time_ms` until the next fault are reported under `name`.
  void schedule_fault(const std::string& name, int64_t time_ms,
                      const std::function<void(SimulatedCluster&)>& inject_fault);
  // The three methods below throw SimulationFailure after an unexpected result.
  using SecondListener = std::function<void(int64_t second)>;
  // Runs the operations until shortly before the first burst.
  void run_warmup(const SecondListener& report_second);
  // Runs the others. Each `trial` has other stalls, and above 0 another machine for the owner.
  void run_trial(uint32_t trial, const SecondListener& report_second);
  void run_operations(const SecondListener& report_second) {
    run_warmup(report_second);
    run_trial(0, report_second);
  }
  // The sections of `canopy bench replay`, with the simulator's counters, "burst_call_times"
  // and "faults".
  Report make_report(size_t slowest_count) const;
  // The main figures of the worst burst. Its latencies omit the starved client machine.
  Report make_trial_row() const;

 private:
  struct SampledCounter {
    uint64_t total = 0;
    CounterSeries series;
  };

  uint32_t get_machine_index(ServerId server) const { return server % server_kinds_.size(); }
  void apply_server_kind(ServerId server);  // To its whole machine.
  void swap_server_kinds(ServerId first, ServerId second);
  void swap_random_server_kinds();
  void add_client_processes();
  void load_tree(std::vector<TreeEntry> entries);
  void load_tree_at_full_size(std::vector<TreeEntry> entries);
  void inject_owner_fault(ServerId owner);
  void cause_false_failover();
  void wait_until_restored();
  // Calls `handle_owner` from the simulation, a round trip later.
  void find_burst_owner(const std::function<void(ServerId)>& handle_owner);
  void run_until_time(int64_t end_us, const SecondListener& report_second);
  void record_burst_write(const TraceOperation& operation, int64_t end_us);
  uint32_t get_client_machine(const TraceOperation& operation) const {
    return operation.client % options_.process_count % client_machines_.size();
  }
  void wait_for_replies();
  int64_t get_time_us() const { return (cluster_.get_now_ns() - start_ns_) / kMicrosecond; }
  void submit_request(const TraceOperation& operation, int64_t start_us, uint64_t cookie = 0);
  void finish_operation(const TraceOperation& operation, int64_t start_us, int result);
  void sample_counters();
  Report make_cost_figures(int64_t begin_us, int64_t end_us) const;

  SimulatedReplayOptions options_;
  Random random_;
  SimulatedCluster cluster_;
  std::vector<MachineKind> server_kinds_;  // By machine.
  std::vector<std::shared_ptr<PacketQueue>> client_machines_;
  std::optional<ServerId> burst_owner_;  // Keeps its kind of machine.
  const OperationTrace trace_;
  const TraceOperation* first_burst_operation_ = nullptr;
  size_t next_index_ = 0;  // Of `trace_.operations`.
  int64_t second_ = 0;
  SummaryRecorder recorder_;
  Nanoseconds start_ns_ = 0;
  size_t outstanding_count_ = 0;
  uint64_t finished_count_ = 0;
  // By logical client. The first operation is running.
  absl::flat_hash_map<uint32_t, std::vector<const TraceOperation*>> queues_;
  std::vector<std::pair<std::string, LatencyHistogram>> writes_by_fault_;
  std::map<TraceCall, LatencyHistogram> burst_call_times_;  // From the call, not the schedule.
  std::map<std::string, SampledCounter> counters_;
  // Of the client machines that are not starved.
  std::map<uint32_t, LatencyHistogram> onset_writes_;  // By tag index.
  LatencyHistogram writes_from_first_burst_;
  std::map<uint32_t, int64_t> first_reply_us_;  // By client machine, after the first burst's start.
};

}  // namespace canopy::simulation
