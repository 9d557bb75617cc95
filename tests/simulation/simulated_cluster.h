// The production servers, controllers and clients on simulated clocks, networks, disks and etcd.
// A run is a function of its options. See docs/testing.md.
#pragma once

#include <stdexcept>

#include "controller/controller.h"
#include "server/server.h"
#include "simulation/requests.h"
#include "simulation/simulated_client.h"
#include "simulation/simulated_disk.h"
#include "simulation/simulated_etcd.h"

namespace canopy::simulation {

// A failed check, or a step of a script that did not succeed.
class SimulationFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct ClusterOptions {
  uint32_t server_count = 3;
  uint32_t shards_per_server = 1;
  uint32_t controller_count = 1;
  uint64_t seed = 1;
  bool records_history = true;  // Turn off for more calls than the checker can search.
  // Prints events, trace points and calls. So does the variable CANOPY_SIMULATION_VERBOSE.
  bool is_verbose = false;
  // The cluster sets the identities, counts, seeds and loggers in these three.
  ServerSettings server = {.log = {.segment_bytes = 256 << 10}};
  ControllerSettings controller;
  ClientSettings client;
  std::map<ServerId, std::string> failure_domains;  // Any other server has none.
  CpuSettings server_cpu;
  // A detached turn of a shard runs at once, and reports its completion after up to this long.
  Nanoseconds max_shard_task_ns = 200 * kMicrosecond;
  NetworkSettings network;
  EtcdSettings etcd;
};

// What survives a stop of all processes.
struct DurableState {
  std::string cluster_map;                  // The value in etcd; empty in a new cluster.
  std::vector<SimulatedDisk::Image> disks;  // Indexed by ServerId.
};

using TracePointCounts = std::map<std::string, uint64_t, std::less<>>;

// Only one may exist in a thread at a time. Methods that run the simulation must be called from
// outside it, not from a callback. Fault methods may also be called from a Scheduler event.
class SimulatedCluster {
 public:
  static constexpr Nanoseconds kDefaultTimeout = 60 * kSecond;

  // Starts all processes, creates the cluster unless `state` has a map, and runs until every
  // replica has caught up.
  explicit SimulatedCluster(const ClusterOptions& options = {}, const DurableState& state = {});
  ~SimulatedCluster();

  const ClusterOptions& get_options() const { return options_; }
  ServerSettings& get_server_settings() { return options_.server; }  // Of later restarts.
  uint32_t get_server_count() const { return static_cast<uint32_t>(servers_.size()); }
  // Also counts the shards of added servers that the cluster map does not have yet.
  uint32_t get_shard_count() const {
    return get_server_count() * get_shards_per_server(get_cluster_map());
  }
  Scheduler& get_scheduler() { return scheduler_; }
  NetworkFabric& get_network() { return fabric_; }  // Partitions and message filters.
  SimulatedEtcd& get_etcd() { return etcd_; }
  SimulatedHost& get_host(NodeId node);  // Pauses and wall clock jumps.
  SimulatedDisk& get_disk(ServerId server);
  const Server* find_server(ServerId server);  // Null while it is down.
  const std::vector<checker::Call>& get_history() const { return history_.calls; }
  int64_t get_event_count() const { return history_.event_count; }  // The clock of the history.
  // Returns the number of erased calls. No recorded call may be outstanding.
  size_t erase_calls(const std::function<bool(const checker::Call&)>& is_erased);
  std::vector<NodeId> list_nodes() const;
  // Prints `text` in a verbose run.
  void log_event(std::string_view text) const;

  // Time.

  Nanoseconds get_now_ns() const { return scheduler_.get_now_ns(); }
  void run_for(Nanoseconds duration_ns);
  // Evaluates `condition` after each event. Returns false after `timeout_ns`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition,
                               Nanoseconds timeout_ns = kDefaultTimeout);
  // Throws SimulationFailure after kDefaultTimeout.
  Response wait_for_response(const Future<Response>& future);

  // Trace points.

  // Stops after the next turn that marks `name`, before that turn's output is sent or its log
  // records are written. Returns the process that marked it, or std::nullopt after `timeout_ns`.
  [[nodiscard]] std::optional<NodeId> run_until_trace_point(
      std::string_view name, Nanoseconds timeout_ns = kDefaultTimeout);
  uint64_t get_trace_point_count(std::string_view name) const;
  const TracePointCounts& get_trace_point_counts() const { return trace_point_counts_; }
  // `listener` runs inside the turn, so it must inject faults by Scheduler::schedule_after. With a
  // delay of 0 they precede the turn's output.
  void set_trace_point_listener(std::function<void(NodeId, std::string_view)> listener);

  // Processes. Crashing one that is down, or restarting one that runs, does nothing.

  // Loses or tears unsynced writes, with either `kind`.
  void crash_server(ServerId server, CrashKind kind = CrashKind::kKill);
  void restart_server(ServerId server);
  ServerId add_server(const SimulatedDisk::Image& files = {});
  void crash_controller(uint32_t index, CrashKind kind = CrashKind::kKill);
  void restart_controller(uint32_t index);
  // A stalled disk finishes no operation. A crash ends the stall.
  void set_disk_stalled(ServerId server, bool is_stalled);
  // Also lets the server measure that, unlike SimulatedDisk::set_full.
  void set_disk_full(ServerId server, bool is_full);
  // Sets the server's memory usage, relative to its limit.
  void set_memory_percent(ServerId server, uint64_t percent);
  // Blocks all links from and to `node`, until NetworkFabric::heal_partitions.
  void isolate_node(NodeId node);

  // Cluster state.

  ClusterMap get_cluster_map() const;  // As stored in etcd.
  // Returns std::nullopt if the server is down or has no such replica.
  std::optional<ReplicaStatus> find_replica_status(ServerId server, ShardId shard);
  // Whether every shard's primary serves, and each of its other members is an up-to-date backup.
  bool is_healthy();
  // Runs the simulation. Throws SimulationFailure if the shard is unavailable.
  ShardStatus fetch_shard_status(ShardId shard);

  // Clients. The blocking calls use client 0, which always exists.

  SimulatedClient& get_client(size_t index = 0) { return *clients_.at(index); }
  // `root` is Peer::root, and must outlive the cluster. The checker does not model confinement.
  SimulatedClient& add_client(Role role = Role::kAdministrator, std::string_view root = {});
  Response execute_request(const Request& request) { return get_client().execute_request(request); }
  // Throws SimulationFailure unless the request succeeds, as do the remaining methods.
  Response require_success(const Request& request);
  std::vector<std::string> list_directory(const std::string& path);  // Sorted names.

  // Migration. All of these run the simulation. Shard 0 owns the whole key space at first.

  std::string fetch_placement(const std::string& directory_path);
  // The contents of a directory, without its own entry.
  KeyRange fetch_subtree_range(const std::string& directory_path);
  // The slot of the entry at the absolute `path`, which need not exist, without its subtree.
  KeyRange fetch_entry_range(const std::string& path);
  // The shards that own any part of `range`, in order.
  std::vector<ShardId> fetch_owners(const KeyRange& range);
  // Sends MoveRange to every shard. Does not run the simulation.
  void start_move(const KeyRange& range, ShardId importer);
  // Returns when `importer` owns all of `range`.
  void move_range(const KeyRange& range, ShardId importer);
  void move_subtree(const std::string& path, ShardId importer) {
    move_range(fetch_subtree_range(path), importer);
  }

 private:
  struct ServerMachine;
  struct ControllerMachine;

  void request_creation();
  void record_trace_point(std::string_view name);

  ClusterOptions options_;
  Random random_;
  Scheduler scheduler_;
  NetworkFabric fabric_;
  SimulatedEtcd etcd_;
  History history_;
  TracePointCounts trace_point_counts_;
  NodeId last_trace_point_node_;
  std::function<void(std::string_view)> trace_point_observer_;
  std::function<void(NodeId, std::string_view)> trace_point_listener_;
  std::vector<std::unique_ptr<ServerMachine>> servers_;
  std::vector<std::unique_ptr<ControllerMachine>> controllers_;
  std::vector<std::unique_ptr<SimulatedClient>> clients_;
};

// For message filters.
inline MessageType get_message_type(const MessageView& message) {
  return Decoder(message.bytes).read<MessageType>();
}

}  // namespace canopy::simulation
