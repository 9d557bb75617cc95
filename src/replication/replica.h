// One replica of one shard.
#pragma once

#include <functional>
#include <memory>

#include "replication/candidate.h"
#include "replication/primary.h"

namespace canopy {

// Changes roles as epochs pass. Takes part in nothing until the first `apply_entry`. Performs no
// I/O. Not thread-safe.
class Replica {
 public:
  // `stop_execution` is called at the end of each epoch. It must drop every reference to the
  // Primary and to the state, and revert the changes that it has not passed to append_turn.
  Replica(ProcessContext& process, RecoveredReplica recovered,
          std::function<void()> stop_execution);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  Epoch get_epoch() const { return context_.epoch; }
  // Only a serving primary may change it.
  StateStore& get_state() { return context_.store.get_state(); }
  const StateStore& get_state() const { return context_.store.get_state(); }
  uint64_t estimate_namespace_bytes() const { return context_.store.estimate_namespace_bytes(); }
  uint64_t get_duplicate_bytes() const { return context_.store.get_duplicate_bytes(); }
  const ReplicaStore& get_store() const { return context_.store; }
  bool is_candidate() const { return candidate_ != nullptr; }
  // Null in other roles.
  Primary* find_primary() const { return primary_; }

  // `entry` is from a map that was written after this process started, so its epoch is at least
  // any that an earlier incarnation promised. The replica has no role if `entry` does not name it.
  void apply_entry(const ShardEntry& entry);
  bool has_diverged() const { return context_.store.has_diverged(); }
  // Call it before apply_entry. Returns whether the replica has committed entries that the shard
  // lacks, and whose loss no salvage has accepted. Its data must then be kept.
  bool check_lost_commits(const ShardEntry& entry);
  // Whether this replica has diverged, or enters an epoch as a joining one without a vote. No
  // commit depends on its data, whose committed entries differ from the shard's if it has missed a
  // salvage.
  bool must_rejoin_empty(const ShardEntry& entry) const;
  // See LoggedMembers::server_count.
  void log_server_count(uint32_t server_count);
  // Deletes the replica's data. Make no further call.
  void remove_data();

  void handle_message(ServerId sender, Epoch epoch, const ReplicationMessage& message);
  void handle_disconnect(ServerId server);
  // See ReplicaRole.
  void handle_transfer_progress(ServerId server, Nanoseconds transfer_ns);
  void handle_waiting_requests(uint32_t request_count) {
    if (role_) role_->handle_waiting_requests(request_count);
  }

  // Advances the commit and sends this turn's messages. Returns the monotonic time by which it must
  // be called again, if that precedes the next heartbeat.
  Nanoseconds finish_turn();
  // Applies committed entries and advances the checkpoint. Call after the turn's sync has been
  // started, which this work then overlaps. Returns whether work remains for an immediate turn.
  // See ReplicaStore::run_checkpoint for `defers_slice`.
  bool run_background_work(bool defers_slice);

  ReplicaReport make_report() const;
  ReplicaStatus get_status() const;

 private:
  void end_epoch();
  void begin_epoch(Epoch epoch);
  void become_backup(Epoch epoch, ServerId primary);
  void become_candidate(Epoch epoch);
  void leave_shard();
  void log_members();
  bool is_salvage_survivor(const ShardEntry& entry) const;
  std::string describe_lost_commits() const;
  template <typename NewRole, typename... Arguments>
  NewRole* assume_role(Arguments&&... arguments);

  ReplicaContext context_;
  std::function<void()> stop_execution_;
  ShardEntry entry_;                   // Its epoch is behind if a message brought a later one.
  uint32_t unserved_epoch_count_ = 0;  // See Backup.
  LogSequence members_sequence_ = 0;   // Of the last LogStore::set_members.
  bool has_lost_commits_ = false;

  std::unique_ptr<ReplicaRole> role_;
  Candidate* candidate_ = nullptr;  // `role_`, or null.
  Primary* primary_ = nullptr;      // `role_`, or null.
};

}  // namespace canopy
