// Runs a Shard on a Replica while that is the serving primary.
#pragma once

#include <memory>
#include <string>

#include "replication/replica.h"
#include "server/cluster_clock.h"
#include "server/frozen_shard.h"
#include "server/input_queue.h"
#include "server/message_router.h"
#include "server/server.h"
#include "server/shard_task.h"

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

// With several shards per server, a turn with much input is *detached*: it runs on the shard's
// thread while the event loop continues. It has the Shard, its output and the state to itself, so
// each method that needs those or the replica first waits for it. The replica cannot tell such a
// turn from one that has blocked the event loop. See journal/several-shards-per-server.md.
class ShardHost {
 public:
  ShardHost(const HostContext& context, RecoveredReplica recovered);
  ~ShardHost();

  Replica& get_replica() {
    attach_turn();
    return replica_;
  }
  const Replica& get_replica() const {
    wait_for_turn();
    return replica_;
  }
  // Afterwards no other thread uses the HostContext, until start_detached_turn.
  void wait_for_turn() const {
    if (task_) task_->interrupt_and_wait();
  }

  // Executes `input`, holds it for a later turn if this one is full or the replica may be about to
  // serve, or refuses it. Throws DecodeError.
  void handle_input(const ShardInput& input);
  // As Replica::handle_message. An acknowledgement does not wait for a detached turn.
  void handle_replication_message(ServerId sender, Epoch epoch, const ReplicationMessage& message);
  // The cluster map has changed, and shows new epochs for `new_epoch_shards`.
  void handle_map_change(const std::vector<ShardId>& new_epoch_shards);
  void handle_disconnect(ServerId server);
  // Messages to the shards of `server` have started or stopped to use a relay.
  void handle_route_change(ServerId server);

  // Turns the shard's turn into a log entry, runs the replica, and releases committed output.
  // Returns the monotonic time by which it must be called again.
  Nanoseconds finish_turn();
  // As in Replica. Does nothing during a detached turn.
  bool run_background_work() { return !task_ && replica_.run_background_work(should_detach_); }
  // Call it last in each turn of the server. Starts the turn that finish_turn has left for it.
  void start_detached_turn();

  // Whether the server must pause its clients. This and the next do not wait.
  bool is_overloaded() const;
  size_t get_held_reply_count() const;
  // See ReplicaReport.
  bool needs_freeze() const;
  // The committed value of kConflictKey, if this replica is the primary.
  std::optional<std::string_view> find_conflict() const;
  std::optional<SessionSummary> find_unrecorded_sessions() const;
  // Of the entries that this host has executed.
  uint64_t get_max_entry_bytes() const { return max_entry_bytes_; }
  // See ShardClock. 0 unless this is the primary.
  Nanoseconds take_thread_busy_ns();
  ReplicaStatus get_status() const;
  // std::nullopt unless the replica runs the shard.
  std::optional<ShardMetrics> get_metrics() const;

 private:
  struct PrimaryState;

  bool has_several_shards() const { return context_.process.shards_per_server > 1; }
  bool may_detach() const { return has_several_shards() && context_.settings.start_shard_task; }
  bool has_input_for_thread() const;
  void run_detached_turn(const std::atomic<bool>& is_awaited);
  // Waits for the detached turn, if any, and logs it.
  void attach_turn();
  bool is_primary_with_majority() const;
  uint64_t get_pending_bytes() const;
  bool is_entry_full() const;
  // Returns whether deferred work can now run.
  bool refill_budget(const Primary& primary);
  void execute_input(const ShardInput& input);
  // Executes and removes the first of `inputs`.
  void execute_queued_input(InputQueue& inputs);
  void start_execution();
  void stop_execution();
  // Each returns a deadline, as finish_turn does.
  Nanoseconds drain_held_inputs();
  Nanoseconds run_shard();
  bool is_shard_idle() const;
  // Follows Shard::finish_turn.
  void log_shard_turn();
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
  InputQueue held_inputs_;
  std::optional<Nanoseconds> hold_deadline_ns_;  // Of the input of this turn.
  uint64_t max_entry_bytes_ = 0;

  bool should_detach_ = false;       // From finish_turn until start_detached_turn.
  std::shared_ptr<ShardTask> task_;  // Of the detached turn, until attach_turn.
  InputQueue detached_inputs_;
  std::vector<std::pair<ServerId, AppendReply>> deferred_replies_;
  // As of the start of the detached turn.
  bool was_overloaded_ = false;
  size_t previous_held_reply_count_ = 0;
};

}  // namespace canopy
