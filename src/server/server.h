// The core of a metadata server process.
#pragma once

#include <functional>
#include <memory>
#include <stdexcept>
#include <string>

#include "balancer/balancer.h"
#include "channel/shard_context.h"
#include "model/cluster_map.h"
#include "model/server_status.h"
#include "replication/settings.h"
#include "runtime/disk.h"
#include "runtime/environment.h"
#include "shard/shard.h"
#include "storage/log_store.h"

namespace canopy {

struct ServerSettings {
  ServerId server = 0;
  std::string address;         // "host:port" at which other processes reach this server.
  std::string failure_domain;  // Empty: shared with no other server.
  uint64_t cluster_id = 0;
  // The caller has set the Network addresses of the controllers. Those of the servers come from
  // the cluster map.
  uint32_t controller_count = 3;
  // Also identifies this incarnation of the process, so safety requires a new value at each start.
  uint64_t random_seed = 0;
  uint32_t core_count = 1;  // Only reported.

  ShardSettings shard;
  WorkLimits work;
  BalancerSettings balancer;
  ReplicationSettings replication;
  LogStoreSettings log;

  // Between reports to the controllers while nothing changes.
  Nanoseconds report_interval_ns = 500 * kMillisecond;
  // Time after which an unanswered ping makes the server look for a relay. kNoDeadline: never.
  Nanoseconds link_timeout_ns = 50 * kMillisecond;
  // Time for which input waits for a replica that is becoming primary.
  Nanoseconds hold_timeout_ns = 500 * kMillisecond;
  // Clients are paused while a shard's uncommitted entries and output, or the unsynced log, exceed
  // `max_pending_bytes`.
  uint64_t max_pending_bytes = 64 << 20;

  // Unless null, runs `task` on a thread of `shard`, and then `completion` in a turn of the event
  // loop. Used only if the map has several shards per server.
  std::function<void(ShardId shard, std::function<void()> task, std::function<void()> completion)>
      start_shard_task;
  // With less queued input, a shard's turn takes less time than the exchange with its thread.
  uint64_t min_shard_task_bytes = 4 << 10;
  // Replaces `shard.file_system.trash_limit_bytes`. The shards of a server divide it.
  std::optional<uint64_t> shared_trash_limit_bytes;

  // Thread-safe if `start_shard_task` is set.
  EventLogger log_event = [](std::string_view) {};
  // Called at each heartbeat. Must not block.
  std::function<Capacity()> measure_capacity = [] { return Capacity(); };
  // Sets ServerStatus::cpu_ns and ServerStatus::resident_bytes.
  std::function<void(ServerStatus&)> add_process_usage = [](ServerStatus&) {};
};

// This server's id belongs to another process. This one must exit.
class SupersededError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Hosts the replicas that the cluster map assigns to it, and routes all messages. Performs no I/O.
// Not thread-safe.
class Server : public Process {
 public:
  // Blocks while it recovers the replicas from `disk`. Throws DiskError. No completion of `disk`
  // may run after the destructor.
  Server(const ServerSettings& settings, const Clock& clock, Network& network, Disk& disk);
  ~Server() override;

  void handle_message(const Peer& sender, std::string_view message) override;
  void handle_disconnect(NodeId node, std::string_view cause) override;
  Nanoseconds finish_turn() override;  // Throws SupersededError.
  bool has_concurrent_load() const override;
  Nanoseconds get_max_turn_interval_ns() const override;
  Nanoseconds get_poll_deadline_ns() const override;

  ServerStatus get_status() const;
  // Of the shards whose primary this server is.
  std::vector<ShardMetrics> list_shard_metrics() const;
  // Has version 0 until the first map arrives.
  const ClusterMap& get_cluster_map() const;
  // Null without a replica of `shard`. A primary's state includes its uncommitted entries. Valid
  // until the next turn.
  const StateStore* find_replica_state(ShardId shard) const;

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace canopy
