// Random faults within the fault model.
#pragma once

#include "simulation/simulated_cluster.h"

namespace canopy::simulation {

// Each instance enables a random subset of the fault kinds. At most one disk is bad at a time, and
// no server crashes while a lost server is still a member of a shard.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, uint64_t seed);
  ~FaultInjector();

  // Schedules faults at random times within `duration_ns`, and at the next trace points.
  void start_round(Nanoseconds duration_ns);
  // Repairs everything but a lost server and shifted clocks, and injects no further fault.
  void stop_faults();

  const TracePointCounts& get_fault_counts() const { return fault_counts_; }

 private:
  // Returns false if the fault is not applicable now. `node` is ignored by cluster-wide faults.
  using InjectFunction = bool (FaultInjector::*)(NodeId node);
  struct FaultKind {
    const char* name;
    InjectFunction inject;
    uint32_t weight;
  };

  void inject_fault(NodeId node);
  void handle_trace_point(NodeId node, std::string_view name);
  NodeId draw_node();
  CrashKind draw_crash_kind();
  // Runs `action` after `delay_ns`, unless this instance has been destroyed by then.
  void schedule_action(Nanoseconds delay_ns, std::function<void()> action);
  // Runs `repair` after a random delay, or in `stop_faults`.
  void schedule_repair(std::function<void()> repair);
  bool can_crash_servers() const;
  bool can_damage_disk(NodeId node);
  // Whether the map proves that `old_disks_` are old, and they are copies of the present members.
  bool can_detect_old_disks() const;
  std::vector<SimulatedDisk::Image> copy_disks();
  // Crashes all servers, and leaves them stopped on `disks`. Returns their previous disks.
  std::vector<SimulatedDisk::Image> swap_disks(const std::vector<SimulatedDisk::Image>& disks);
  // Crashes the server, applies `damage` to its disk and schedules its restart.
  bool damage_disk(NodeId node, const std::function<void(SimulatedDisk&)>& damage);

  bool crash_node(NodeId node);
  bool pause_node(NodeId node);
  bool slow_down_server(NodeId node);
  bool suspend_node(NodeId node);
  bool skew_clock(NodeId node);
  bool isolate_node(NodeId node);
  bool isolate_with_client(NodeId node);
  bool block_random_links(NodeId node);
  bool split_network(NodeId node);
  bool reset_connections(NodeId node);
  bool delay_connection(NodeId node);
  bool drop_replies(NodeId node);
  bool stall_disk(NodeId node);
  bool fill_disk(NodeId node);
  bool corrupt_disk(NodeId node);
  bool wipe_disk(NodeId node);
  bool roll_back_disk(NodeId node);
  bool roll_back_all_disks(NodeId node);
  bool lose_server(NodeId node);
  bool add_server(NodeId node);
  bool add_shards(NodeId node);
  bool change_server_mode(NodeId node);
  bool limit_memory(NodeId node);
  bool cut_all_power(NodeId node);
  bool shift_wall_clock(NodeId node);
  bool crash_all_controllers(NodeId node);
  bool disrupt_etcd(NodeId node);

  SimulatedCluster& cluster_;
  Random random_;
  int64_t max_fault_count_;  // Per round.
  Nanoseconds max_repair_delay_ns_;
  std::vector<FaultKind> weighted_kinds_;
  bool is_stopped_ = false;
  uint32_t armed_count_ = 0;  // Faults that wait for a trace point.
  std::map<uint64_t, std::function<void()>> pending_repairs_;
  uint64_t next_repair_id_ = 0;
  std::map<ServerId, SimulatedDisk::Image> disk_images_;
  std::vector<SimulatedDisk::Image> old_disks_;  // Of a healthy cluster, with `old_map_`.
  ClusterMap old_map_;
  bool runs_on_old_disks_ = false;
  std::optional<ServerId> damaged_server_;  // Until it has caught up.
  uint32_t requested_shards_per_server_ = 0;
  bool has_new_replicas_ = false;  // Until they have caught up, they are like empty disks.
  std::optional<ServerId> lost_server_;
  uint32_t full_disk_count_ = 0;
  TracePointCounts fault_counts_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace canopy::simulation
