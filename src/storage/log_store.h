// The durable state of all replicas of one process: a shared log and a checkpoint per replica.
#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "model/cluster_map.h"
#include "runtime/disk.h"
#include "runtime/environment.h"
#include "storage/state_store.h"

namespace canopy {

// Identifies a log entry. Indexes are dense from 1; {0, 0} precedes the first entry. Of two logs,
// the one whose last position is greater is the more recent.
struct LogPosition {
  Epoch epoch = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};
CANOPY_FIELDS(LogPosition, epoch, index)

struct LogStoreSettings {
  // A checkpoint is due when the log exceeds both this and half the total size of the checkpoints.
  uint64_t checkpoint_log_bytes = 256 << 20;
  uint64_t checkpoint_slice_bytes = 256 << 10;   // Copied by one call of advance_checkpoint.
  uint64_t checkpoint_bytes_per_ms = 100 << 10;  // See is_checkpoint_throttled.
  uint64_t segment_bytes = 16 << 20;
  // The least time between the starts of two log syncs while writes overlap. Raise it when servers
  // share a disk.
  Nanoseconds sync_interval_ns = 250 * kMicrosecond;
};

// What a lost cluster map is rebuilt from: mostly the fields of a ShardEntry.
struct LoggedMembers {
  uint64_t version = 0;  // The ShardEntry::changed_version in which they were first seen. 0: none.
  std::vector<ServerId> members;
  std::optional<MemberChange> change;
  std::vector<ColdStart> cold_starts;
  Epoch accepted_loss_epoch = 0;
  std::optional<ServerId> preferred_primary;  // Unless that has the id of the shard.
  uint32_t server_count = 0;  // Of the cluster map. Current in at least one replica of a server.
  bool has_lost_commits = false;  // The replica has commits that its shard has lost, and is kept.

  bool operator==(const LoggedMembers&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(LoggedMembers, version, members, change, cold_starts, accepted_loss_epoch,
                         preferred_primary, server_count, has_lost_commits)

struct RecoveredEntry {
  Epoch epoch = 0;
  std::string redo;
};

struct RecoveredReplica {
  ShardId shard = 0;
  // mark_intact was called, and recovery detected no loss of synced data since then.
  bool is_intact = false;
  StateStore state;                     // Exactly the effects of the entries through `committed`.
  LogPosition committed;                // The highest `committed_index` that was recorded.
  std::vector<RecoveredEntry> entries;  // The entries after `committed`, not applied.
};

struct CheckpointSlice;

// Counts the records of one LogStore object, from 1.
using LogSequence = uint64_t;

// Each call under "Records" adds one atomic record to a single sequence and returns its number.
// After a crash, recovery yields the effects of a prefix of that sequence that includes every
// durable record. A replica without records has an empty state and log. Not thread-safe.
class LogStore {
 public:
  LogStore(const LogStoreSettings& settings, const Clock& clock, Disk& disk);
  ~LogStore();  // No completion of `disk` may run afterwards.

  // Call once, first. Blocks. Initializes an empty directory. Returns the replicas in shard order;
  // all that is returned is durable. Damage never yields a state or a log that the replica did not
  // have at some time: a damaged replica is omitted or has `is_intact` false, on later starts too,
  // and the damaged files are kept under other names. Throws DiskError, with nothing changed, if
  // the directory belongs to another cluster, another server or a newer format.
  std::vector<RecoveredReplica> recover_replicas(uint64_t cluster_id, ServerId server);
  // Describes, for the operator, the damage that recover_replicas found. Empty if there was none.
  const std::string& get_damage_report() const { return damage_report_; }
  // Whether it found damage, or an earlier start did and has left no replica.
  bool is_directory_damaged() const { return is_directory_damaged_; }
  // Whether recover_replicas has returned the replica as not intact and without a malformed entry
  // and the later ones, which are still stored. The replica's first record discards those.
  bool is_replica_malformed(ShardId shard) const;

  // Whether recover_replicas found any record or damage, so that the cluster is not new.
  bool is_directory_used() const { return is_directory_used_; }
  // Makes that true, on later starts too, by a record without any other effect.
  void mark_directory_used();

  // Records.

  // Discards the replica's entries from `position.index` on, which are not committed, and appends
  // this one without a gap. `redo` is a MutationBatch, possibly empty, possibly larger than a
  // segment. The entries through `committed_index` < `position.index` are committed.
  LogSequence append_entry(ShardId shard, LogPosition position, uint64_t committed_index,
                           std::string_view redo);
  // Also makes recover_replicas return the replica while it is empty.
  LogSequence set_members(ShardId shard, LoggedMembers members);
  // The argument of the last set_members, of this process or an earlier one.
  LoggedMembers get_members(ShardId shard) const;
  // The entries through `committed_index` are committed. Starts no sync, but is stored within about
  // 500 ms, so that a disk shows the commit of its last entries.
  void record_commit(ShardId shard, uint64_t committed_index);
  // Another server has committed `committed` in `shard`. Stored like record_commit, and kept
  // without a replica.
  void record_witnessed_commit(ShardId shard, LogPosition committed);
  // The latest such position of each shard, of this process or an earlier one.
  const std::map<ShardId, LogPosition>& get_witnessed_commits() const;
  // The replica has caught up for the first time; see RecoveredReplica::is_intact.
  LogSequence mark_intact(ShardId shard);
  // Deletes the replica's entries, checkpoints (a running one too) and intact mark.
  LogSequence remove_replica(ShardId shard);
  // Makes the finished checkpoint the start of recovery. The entries through `committed_index` are
  // committed, and include every entry whose effects the checkpoint may contain.
  LogSequence commit_checkpoint(ShardId shard, uint64_t committed_index);
  // Replaces the replica's state and whole log by the finished checkpoint, whose source was exactly
  // the state at its `start` and did not change. The next entry follows `start`. Keeps the intact
  // mark as it is.
  LogSequence install_checkpoint(ShardId shard);

  // Every record through this one is durable. Changes only in a Disk completion.
  LogSequence get_durable_sequence() const;

  // Checkpoints. Each replica has at most one running; it has no effect until its record is added.

  // Whether a checkpoint that starts at `committed_index` is needed now to bound the log, or to
  // free the space of the `removed_bytes` of records by which the state has shrunk since the last
  // one. False while any checkpoint is running. Called in every turn.
  bool is_checkpoint_due(ShardId shard, uint64_t committed_index, uint64_t removed_bytes = 0) const;
  // While set, checkpoints are due earlier, so that deleted and exported records free disk space,
  // and only one spare segment is kept.
  void set_space_low(bool is_space_low);
  // `start` is committed, and the source state contains the effects of all entries through it.
  // Recovery replays the entries after `start`.
  void begin_checkpoint(ShardId shard, LogPosition start);
  enum class CheckpointProgress : uint8_t {
    kCopying,   // Call again in the next turn, at once.
    kWaiting,   // Call again after a Disk completion.
    kFinished,  // The file is complete and durable. Further calls return this again.
  };
  // Copies one slice of `state`, which may change between the calls (a fuzzy checkpoint).
  CheckpointProgress advance_checkpoint(ShardId shard, const StateStore& state);
  // advance_checkpoint in two steps, between which any thread copies the slice and no other call
  // advances this checkpoint. The first returns null if there is nothing to copy now.
  std::shared_ptr<CheckpointSlice> start_checkpoint_slice(ShardId shard);
  void finish_checkpoint_slice(ShardId shard, CheckpointSlice& slice);
  bool is_checkpoint_finished(ShardId shard) const;  // As CheckpointProgress::kFinished.
  // Whether a running checkpoint that nothing waits for should skip this turn. It may write
  // `checkpoint_bytes_per_ms`, or a multiple of the log's growth if that is more. For a short time
  // after a large entry only the log's growth counts, unless space is low.
  bool is_checkpoint_throttled(ShardId shard) const;
  void abort_checkpoint(ShardId shard);  // Does nothing if none is running.

  // A spill file collects mutation batches, to become the checkpoint of the state that they build.
  // The replica's other checkpoints continue meanwhile.

  // Creates the file if the replica has none. Buffers any amount of data.
  void append_to_spill(ShardId shard, std::string_view batch);
  // Writes buffered data. Returns false if it must be called again after a Disk completion.
  bool flush_spill(ShardId shard);
  // begin_checkpoint for the file's state. Pass an empty state to advance_checkpoint.
  void finish_spill(ShardId shard, LogPosition start);
  void abort_spill(ShardId shard);  // Does nothing if the replica has no spill file.
  // Returns a function that reads the finished checkpoint, on any thread, while its file exists.
  // That function throws DiskError.
  std::function<StateStore()> make_checkpoint_loader(ShardId shard) const;

  // Frees `state` in slices during later turns, so that a large one does not stall the event loop.
  void dispose_state(StateStore state);
  uint64_t get_disposed_bytes() const;  // StateStore::get_namespace_bytes of what is not freed yet.

  // Applies `sync_interval_ns` for a short time, as a replica with several uncommitted entries
  // does.
  void enable_pacing();
  // Makes a sync start within 500 ms of the previous one, even without a new record.
  void request_sync();
  // Group commit: starts one write and sync for all new records, unless one is in progress. Called
  // in every turn. Returns the monotonic time by which it must be called again, or kNoDeadline.
  Nanoseconds finish_turn();

  uint64_t get_unsynced_bytes() const;  // Of the records that are not durable yet.
  uint64_t get_log_bytes() const;       // On disk.
  uint64_t get_sync_count() const;
  Nanoseconds get_pending_sync_age_ns() const;  // 0 if no sync is in progress.

 private:
  struct State;

  LogStoreSettings settings_;
  const Clock& clock_;
  Disk& disk_;
  std::string damage_report_;
  bool is_directory_damaged_ = false;
  bool is_directory_used_ = false;
  bool is_space_low_ = false;
  std::unique_ptr<State> state_;  // Created by recover_replicas.
};

}  // namespace canopy
