// The core of a controller process.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "model/cluster_map.h"
#include "replication/settings.h"
#include "runtime/consensus_store.h"
#include "runtime/environment.h"

namespace canopy {

// Any positive durations are safe.
struct ControllerSettings {
  uint32_t index = 0;
  uint32_t controller_count = 3;
  std::string dashboard_address;  // Only reported.
  // CreateCluster succeeds once servers [0, initial_server_count) have reported.
  // After that, a server with the next id joins by reporting, and gets new shards.
  uint32_t initial_server_count = 0;
  uint64_t cluster_id = 0;

  // A standby controller takes over when a necessary change has been pending for this long, times
  // its distance from the active controller's index.
  Nanoseconds takeover_delay_ns = 40 * kMillisecond;
  // A server without a report for this long is down. Must exceed twice its `report_interval_ns`.
  Nanoseconds report_timeout_ns = 2 * kSecond;
  // The replicas of a server that has been down for this long are rebuilt on other servers.
  Nanoseconds replacement_delay_ns = 30 * kSecond;
  // Between records of the shards' committed positions, which reveal old disks. The first commit of
  // each epoch is recorded at once. A standby waits `report_timeout_ns` longer.
  Nanoseconds commit_record_interval_ns = 55 * kSecond;
  Nanoseconds retry_interval_ns = 100 * kMillisecond;  // After an etcd error.
  // Allows failovers before the servers' `failure_timeout_ns`, and marks servers as slow.
  bool is_failover_adaptive = true;
  // A slow server gets its shards back after this long without a fault. Doubles with each relapse.
  Nanoseconds slow_backoff_ns = 30 * kSecond;

  EventLogger log_event = [](std::string_view) {};
};

struct PrimaryChange {
  Nanoseconds time_ns = 0;  // Wall time at which this controller learned of it.
  ShardId shard = 0;
  ServerId previous_primary = 0;
  ServerId primary = 0;
  bool is_failover = false;  // The previous primary was suspected or restarted; else a handover.
  // The shard had several epochs that this controller did not see, so this may be several changes.
  bool is_combined = false;
  Nanoseconds earliest_time_ns = 0;  // Wall time of this controller's previous answer from etcd.
};

// The changes and counts are those that this process has seen.
struct ControllerStatus {
  std::string problem;           // Why this controller could not perform a failover, or empty.
  bool hears_no_server = false;  // No witness remains, so the map may call dead servers up.
  uint64_t failover_count = 0;
  uint64_t false_failover_count = 0;  // Servers that answered just after a failover from them.
  uint64_t handover_count = 0;
  std::deque<PrimaryChange> primary_changes;  // The most recent ones, newest first.
  bool has_dropped_changes = false;           // Older ones existed.
};

// The etcd key whose value is the encoded ClusterMap.
std::string make_cluster_map_key(uint64_t cluster_id);

// Derives changes of the cluster map from the servers' reports, and writes them by
// compare-and-swap, so any number of controllers may act at once. Controllers do not talk to each
// other, and learn the servers' addresses from the reports. Performs no I/O. Not thread-safe.
class Controller : public Process {
 public:
  // No callback of `store` may run after the destructor.
  Controller(const ControllerSettings& settings, const Clock& clock, Network& network,
             ConsensusStore& store);
  ~Controller() override;

  void handle_message(const Peer& sender, std::string_view message) override;
  void handle_disconnect(NodeId node, std::string_view cause) override;
  Nanoseconds finish_turn() override;

  // Call it before the process exits, because only this controller may know the last commits.
  // Calls `on_completion` in a later turn, once etcd has them or a request to etcd has failed.
  void record_commits(std::function<void()> on_completion);

  // The latest map that this controller has read or written; version 0 before that.
  const ClusterMap& get_cluster_map() const;
  // Whether this controller wrote that map.
  bool is_active() const;
  ControllerStatus get_status() const;

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace canopy
