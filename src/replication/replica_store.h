// The data of one replica, which outlasts its roles.
#pragma once

#include <deque>
#include <optional>

#include "model/server_status.h"
#include "replication/checkpoint_sizer.h"
#include "replication/entry_log.h"
#include "replication/state_applier.h"
#include "storage/log_store.h"

namespace canopy {

// Keeps the state, the log in memory and the LogStore consistent with each other. The state holds
// the entries through the applied index, which exceeds the committed index only on a serving
// primary. Not thread-safe.
class ReplicaStore {
 public:
  // The free disk space that spill files and checkpoints after removals leave for the log.
  static constexpr uint64_t kLogReserveBytes = 256 << 20;

  ReplicaStore(RecoveredReplica recovered, LogStore& log_store,
               const ReplicationSettings& settings = {});

  // Waits for the apply thread, so a backup should not call it in every turn. The reference must
  // not be used after apply_committed has applied another entry.
  StateStore& get_state() { return applier_.get_state(); }
  const StateStore& get_state() const { return applier_.get_state(); }
  uint64_t estimate_entry_count() const { return applier_.estimate_entry_count(); }
  uint64_t estimate_namespace_bytes() const { return applier_.estimate_namespace_bytes(); }
  const EntryLog& get_log() const { return log_; }
  uint64_t get_applied_index() const { return applied_index_; }
  uint64_t get_committed_index() const { return committed_index_; }
  uint64_t get_durable_index() const { return durable_index_; }
  LogPosition get_committed_position() const { return log_.get_position(committed_index_); }
  // The last entry that is both applied and committed.
  uint64_t get_stable_index() const { return std::min(applied_index_, committed_index_); }
  // Whether the disk has held a complete log, as opposed to being empty, damaged, half filled
  // or diverged.
  bool is_intact() const { return is_intact_ && !has_diverged_; }
  // Whether the log is known to hold everything that any incarnation of this replica acknowledged.
  bool is_eligible() const { return is_eligible_ && !has_diverged_; }
  // `position` is from a log that is at least as recent, and so shares all committed entries.
  bool has_entry(LogPosition position) const {
    return position.index < log_.get_base_index() || log_.contains_position(position);
  }
  // After detect_divergence or set_diverged. The replica then accepts no entry and no state
  // transfer.
  bool has_diverged() const { return has_diverged_; }
  void set_diverged(bool has_diverged) { has_diverged_ = has_diverged; }
  // `position` is from a log that is at least as recent. Returns whether that log has replaced
  // entries that this one has committed, which happens if this disk has missed a salvage, or a
  // start on old disks.
  bool detect_divergence(LogPosition position);
  DigestHistory get_executed_digests() const;

  // Appends an empty entry.
  void append_marker(Epoch epoch);
  // Appends changes that were made to the state.
  void append_executed(Epoch epoch, Changes changes);
  // Appends the entries of `excerpt` that the log lacks, in place of conflicting ones, and commits
  // those through `committed_index`. Returns false, with no effect, if the log lacks `previous` or
  // has diverged.
  [[nodiscard]] bool merge_excerpt(const LogExcerpt& excerpt, uint64_t committed_index);
  void commit_through(uint64_t index);
  // Applies committed entries until their size reaches `max_bytes`. Returns whether any remain.
  bool apply_committed(uint64_t max_bytes);
  // Takes the uncommitted entries out of the state. They stay in the log.
  void revert_uncommitted();
  // Drops committed entries from memory: those through `index`, and all beyond `retained_bytes`.
  void trim_log(uint64_t index, uint64_t retained_bytes);
  // Takes note of completed syncs.
  void update_durable_index();

  void mark_intact();
  // The log matches a serving primary's through `catch_up_index`, which was that primary's last
  // entry at some time after this process started. Returns whether this made the replica eligible;
  // if it is not, call again after the next sync.
  bool try_become_eligible(uint64_t catch_up_index);

  // Starts a checkpoint if one is due and fits, or advances it. Returns whether to call again at
  // once. A busy backup copies its slices on the apply thread. With `defers_slice`, a primary
  // leaves them to the caller.
  bool run_checkpoint(uint64_t free_disk_bytes = UINT64_MAX, Nanoseconds now_ns = 0,
                      bool defers_slice = false);
  // Null, or a slice that a serving primary may copy while its state has no unlogged change.
  std::shared_ptr<CheckpointSlice> find_deferred_slice() const { return deferred_slice_; }
  // Between these calls, the replica's one running checkpoint is that of a received state.
  void suspend_checkpoints();
  void resume_checkpoints() { are_checkpoints_suspended_ = false; }
  // Replaces the state and the log. The LogStore holds a finished checkpoint of `state`. Without
  // `state`, frees the old state and then loads that checkpoint, as in StateApplier::load_state.
  void install_transferred_state(std::optional<StateStore> state, LogPosition position);
  bool is_loading() const { return applier_.is_loading(); }
  // StateStore::get_namespace_bytes of the partially received state in memory.
  void set_state_transfer_bytes(uint64_t byte_count) { state_transfer_bytes_ = byte_count; }
  // The part of that which the installation will free again.
  uint64_t get_duplicate_bytes() const {
    return std::min(state_transfer_bytes_, estimate_namespace_bytes());
  }
  // Until the next installation, a received state is known not to fit beside the current one.
  void record_state_transfer_overflow() { has_state_transfer_overflowed_ = true; }
  // Starts an exponential backoff, which limits the disk writes of spills that cannot succeed.
  void record_spill_failure(Nanoseconds now_ns);
  // The free disk space that a spill needs at its start. It is abandoned below kLogReserveBytes.
  uint64_t get_spill_disk_bytes() const { return estimate_namespace_bytes() + kLogReserveBytes; }
  // Whether a state transfer that starts at `now_ns` goes to a spill file.
  bool should_spill_state_transfer(Nanoseconds now_ns, uint64_t free_disk_bytes) const;

 private:
  struct PendingSync {
    LogSequence sequence = 0;
    uint64_t index = 0;
  };

  void append_entry(Epoch epoch, Changes changes);
  void truncate_after(uint64_t index);
  // Returns false if the deferred slice, if any, is still to be copied by another thread.
  bool finish_deferred_slice(Nanoseconds now_ns);
  LogStore::CheckpointProgress advance_checkpoint(Nanoseconds now_ns, bool defers_slice);
  void abort_checkpoint();

  ShardId shard_;
  LogStore& log_store_;
  mutable StateApplier applier_;
  EntryLog log_;
  uint64_t applied_index_;
  uint64_t committed_index_;
  uint64_t durable_index_ = 0;
  std::deque<PendingSync> pending_syncs_;
  std::deque<uint64_t> executed_digests_;  // Of consecutive entries, which may be uncommitted.
  uint64_t first_digest_index_ = 0;

  bool is_intact_;
  bool is_eligible_ = false;
  bool has_diverged_ = false;
  LogSequence intact_sequence_ = 0;

  uint64_t state_transfer_bytes_ = 0;
  bool has_state_transfer_overflowed_ = false;
  Nanoseconds spill_backoff_ns_ = 0;
  Nanoseconds next_spill_ns_ = 0;

  // The most namespace bytes since the last checkpoint began. Unknown, and thus the maximum, after
  // a recovery or an aborted checkpoint.
  uint64_t peak_namespace_bytes_ = 0;
  CheckpointSizer checkpoint_sizer_;
  bool are_checkpoints_suspended_ = false;
  bool is_checkpoint_running_ = false;
  std::shared_ptr<CheckpointSlice> deferred_slice_;
  Nanoseconds slice_deadline_ns_ = 0;
  // Once the copy is finished: the last entry whose effects it may contain.
  std::optional<uint64_t> checkpoint_end_index_;
};

}  // namespace canopy
