// Runs a Shard on a Replica while that is the serving primary.
#pragma once

#include <deque>
#include <memory>
#include <string>

#include "replication/replica.h"
#include "server/cluster_clock.h"
#include "server/frozen_shard.h"
#include "server/message_router.h"
#include "server/server.h"
#include "server/shard_input.h"

namespace canopy {

// What the ShardHosts of a server share.
struct HostContext {
  const ServerSettings& settings;
  const ClusterMap& map;
  ProcessContext& process;
  const ClusterClock& clock;
  MessageRouter& router;
  DurationHistogram& commit_latency;
};

class ShardHost {
 public:
  ShardHost(const HostContext& context, RecoveredReplica recovered);
  ~ShardHost();

  Replica& get_replica() { return replica_; }
  const Replica& get_replica() const { return replica_; }

  // Executes `input`, holds it for a later turn if this one is full or the replica may be about to
  // serve, or refuses it. Throws DecodeError.
  void handle_input(const ShardInput& input);
  // The cluster map has changed, and shows new epochs for `new_epoch_shards`.
  void handle_map_change(const std::vector<ShardId>& new_epoch_shards);
  void handle_disconnect(ServerId server);
  // Messages to the shards of `server` have started or stopped to use a relay.
  void handle_route_change(ServerId server);

  // Turns the shard's turn into a log entry, runs the replica, and releases committed output.
  // Returns the monotonic time by which it must be called again.
  Nanoseconds finish_turn();

  // Whether the server must pause its clients.
  bool is_overloaded() const;
  // See ReplicaReport.
  bool needs_freeze() const;
  // The committed value of kConflictKey, if this replica is the primary.
  std::optional<std::string_view> find_conflict() const;
  std::optional<SessionSummary> find_unrecorded_sessions() const;
  size_t get_held_reply_count() const;
  // Of the entries that this host has executed.
  uint64_t get_max_entry_bytes() const { return max_entry_bytes_; }
  ReplicaStatus get_status() const;
  // std::nullopt unless the replica runs the shard.
  std::optional<ShardMetrics> get_metrics() const;

 private:
  struct PrimaryState;
  struct HeldInput {
    ShardInput input;  // Without its payload.
    std::string payload;
    Nanoseconds deadline_ns = 0;
  };

  bool is_primary_with_majority() const;
  uint64_t get_pending_bytes() const;
  bool is_entry_full() const;
  // Returns whether deferred work can now run.
  bool refill_budget(const Primary& primary);
  void execute_input(const ShardInput& input);
  void start_execution();
  void stop_execution();
  // Each returns a deadline, as finish_turn does.
  Nanoseconds drain_held_inputs();
  Nanoseconds run_shard();
  void log_frozen_turn();
  void start_frozen_shard();
  void stop_after_conflict();

  HostContext context_;
  ShardId shard_;
  Replica replica_;
  std::unique_ptr<PrimaryState> primary_state_;
  std::unique_ptr<FrozenShard> frozen_;  // Instead of `primary_state_`.
  // False also while an PrimaryState is suspended, because its output could only accumulate. Only
  // finish_turn sets it, so no suspension divides a turn.
  bool is_executing_ = false;
  std::deque<HeldInput> held_inputs_;
  uint64_t held_bytes_ = 0;
  uint64_t max_entry_bytes_ = 0;
};

}  // namespace canopy
