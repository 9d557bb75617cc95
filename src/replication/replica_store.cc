#include "replication/replica_store.h"

#include <algorithm>

#include "base/check.h"
#include "runtime/trace_point.h"
#include "storage/checkpoint_slice.h"

namespace canopy {
namespace {

// After this long, the event loop waits for a deferred slice of a checkpoint, or copies it itself.
constexpr Nanoseconds kSliceTimeoutNs = 50 * kMillisecond;
constexpr Nanoseconds kMinSpillBackoffNs = 10 * kSecond;
constexpr Nanoseconds kMaxSpillBackoffNs = 640 * kSecond;

// The added quarter is for the framing and the tables outside the namespace.
bool has_space_for_checkpoint(uint64_t namespace_bytes, uint64_t free_disk_bytes) {
  return free_disk_bytes >= namespace_bytes + namespace_bytes / 4 + ReplicaStore::kLogReserveBytes;
}

// On a disk that is exhausted already, only a checkpoint can free the space of the log.
bool does_checkpoint_fit(uint64_t checkpoint_bytes, uint64_t free_disk_bytes) {
  constexpr uint64_t kReserveBytes = Capacity::kMinFreeDiskBytes;
  return checkpoint_bytes + (free_disk_bytes < kReserveBytes ? 0 : kReserveBytes) <=
         free_disk_bytes;
}

// Exceeds the usual lag of a backup, so that fsck can compare it with its primary at one index.
constexpr size_t kRetainedDigestCount = 128;

}  // namespace

ReplicaStore::ReplicaStore(RecoveredReplica recovered, LogStore& log_store,
                           const ReplicationSettings& settings)
    : shard_(recovered.shard),
      log_store_(log_store),
      applier_(shard_, std::move(recovered.state), settings),
      log_(recovered.committed),
      applied_index_(recovered.committed.index),
      committed_index_(recovered.committed.index),
      is_intact_(recovered.is_intact) {
  for (RecoveredEntry& entry : recovered.entries) {
    log_.append_entry(entry.epoch, {.redo = std::move(entry.redo)});
  }
  durable_index_ = log_.get_last_index();
  if (committed_index_ > 0) peak_namespace_bytes_ = UINT64_MAX;
}

void ReplicaStore::append_entry(Epoch epoch, Changes changes) {
  const uint64_t index = log_.get_last_index() + 1;
  pending_syncs_.push_back(
      {log_store_.append_entry(shard_, {epoch, index}, committed_index_, changes.redo), index});
  log_.append_entry(epoch, std::move(changes));
}

void ReplicaStore::append_marker(Epoch epoch) { append_entry(epoch, {}); }

void ReplicaStore::append_executed(Epoch epoch, Changes changes) {
  CHECK_INVARIANT(applied_index_ == log_.get_last_index(), "applied_index={} last_index={}",
                  applied_index_, log_.get_last_index());
  append_entry(epoch, std::move(changes));
  ++applied_index_;
  if (first_digest_index_ + executed_digests_.size() != applied_index_) executed_digests_.clear();
  if (executed_digests_.size() == kRetainedDigestCount) executed_digests_.pop_front();
  first_digest_index_ = applied_index_ - executed_digests_.size();
  executed_digests_.push_back(get_state().get_namespace_digest());
}

DigestHistory ReplicaStore::get_executed_digests() const {
  DigestHistory history{first_digest_index_};
  for (const uint64_t digest : executed_digests_) {
    if (history.first_index + history.digests.size() > committed_index_) break;
    history.digests.push_back(digest);
  }
  return history;
}

void ReplicaStore::truncate_after(uint64_t index) {
  CHECK_INVARIANT(index >= std::max(committed_index_, applied_index_),
                  "shard={} conflicts after index={}, with committed_index={} applied_index={}",
                  shard_, index, committed_index_, applied_index_);
  mark_trace_point("replication.truncate_log");
  log_.truncate_after(index);
  durable_index_ = std::min(durable_index_, index);
  while (!pending_syncs_.empty() && pending_syncs_.back().index > index) pending_syncs_.pop_back();
}

bool ReplicaStore::detect_divergence(LogPosition position) {
  has_diverged_ |= !is_eligible_ && position.index <= committed_index_ &&
                   position.epoch > log_.get_position(committed_index_).epoch;
  return has_diverged_;
}

bool ReplicaStore::merge_excerpt(const LogExcerpt& excerpt, uint64_t committed_index) {
  // Epochs rise with the index, so the last position that this log has committed decides.
  LogPosition overlap_end = excerpt.previous;
  if (const uint64_t end_index = std::min(committed_index_, excerpt.get_last_index());
      end_index > overlap_end.index) {
    overlap_end = {excerpt.entries[end_index - overlap_end.index - 1].epoch, end_index};
  }
  if (detect_divergence(overlap_end) || !has_entry(excerpt.previous)) return false;
  uint64_t index = excerpt.previous.index;
  commit_through(std::min(committed_index, index));
  for (const EntryView& entry : excerpt.entries) {
    ++index;
    if (!has_entry({entry.epoch, index})) {
      if (index <= log_.get_last_index()) truncate_after(index - 1);
      append_entry(entry.epoch, {.redo = std::string(entry.redo)});
    }
    commit_through(std::min(committed_index, index));
  }
  return true;
}

void ReplicaStore::commit_through(uint64_t index) {
  while (committed_index_ < index) log_.release_undo(++committed_index_);
}

bool ReplicaStore::apply_committed(uint64_t max_bytes) {
  const uint64_t start_index = applied_index_;
  std::string batch;
  while (applied_index_ < committed_index_ &&
         log_.count_bytes(start_index, applied_index_) < max_bytes) {
    batch += log_.get_changes(++applied_index_).redo;
  }
  if (!batch.empty()) applier_.apply_batch(std::move(batch));
  return applied_index_ < committed_index_;
}

void ReplicaStore::revert_uncommitted() {
  if (applied_index_ <= committed_index_) return;
  mark_trace_point("replication.undo_entries");
  executed_digests_.clear();
  abort_checkpoint();
  for (; applied_index_ > committed_index_; --applied_index_) {
    apply_undo(get_state(), log_.get_changes(applied_index_).undo);
  }
}

void ReplicaStore::trim_log(uint64_t index, uint64_t retained_bytes) {
  const uint64_t stable_index = get_stable_index();
  while (log_.get_base_index() < stable_index &&
         (log_.get_base_index() < index ||
          log_.count_bytes(log_.get_base_index(), stable_index) > retained_bytes)) {
    log_.remove_first_entry();
  }
}

void ReplicaStore::update_durable_index() {
  while (!pending_syncs_.empty() &&
         pending_syncs_.front().sequence <= log_store_.get_durable_sequence()) {
    durable_index_ = pending_syncs_.front().index;
    pending_syncs_.pop_front();
  }
}

void ReplicaStore::mark_intact() {
  if (!std::exchange(is_intact_, true)) intact_sequence_ = log_store_.mark_intact(shard_);
}

bool ReplicaStore::try_become_eligible(uint64_t catch_up_index) {
  if (is_eligible_) return false;
  mark_intact();
  is_eligible_ =
      durable_index_ >= catch_up_index && log_store_.get_durable_sequence() >= intact_sequence_;
  if (is_eligible_) mark_trace_point("replication.become_eligible");
  return is_eligible_;
}

bool ReplicaStore::run_checkpoint(uint64_t free_disk_bytes, Nanoseconds now_ns, bool defers_slice) {
  if (is_loading()) return false;
  const uint64_t namespace_bytes = estimate_namespace_bytes();
  peak_namespace_bytes_ = std::max(peak_namespace_bytes_, namespace_bytes);
  if (are_checkpoints_suspended_) return false;
  if (!is_checkpoint_running_) {
    // A checkpoint that does not fit would take the space in which further removals are logged.
    const bool has_ample_space = has_space_for_checkpoint(namespace_bytes, free_disk_bytes);
    const uint64_t removed_bytes = has_ample_space ? peak_namespace_bytes_ - namespace_bytes : 0;
    if (!log_store_.is_checkpoint_due(shard_, get_stable_index(), removed_bytes)) return false;
    if (!has_ample_space) {
      if (!checkpoint_sizer_.is_current(namespace_bytes, now_ns)) {
        checkpoint_sizer_.measure_slice(get_state(), now_ns);
        // The next turn may change a small state by more than the tolerance.
        if (!checkpoint_sizer_.is_current(estimate_namespace_bytes(), now_ns)) return true;
      }
      if (!does_checkpoint_fit(checkpoint_sizer_.get_size(), free_disk_bytes)) return false;
    }
    checkpoint_sizer_ = {};
    mark_trace_point("replication.begin_checkpoint");
    peak_namespace_bytes_ = namespace_bytes;
    log_store_.begin_checkpoint(shard_, log_.get_position(get_stable_index()));
    is_checkpoint_running_ = true;
    checkpoint_end_index_.reset();
  }
  if (!checkpoint_end_index_) {
    // On an idle server, the turn of the next heartbeat continues it.
    if (!finish_deferred_slice(now_ns) || log_store_.is_checkpoint_throttled(shard_)) return false;
    const LogStore::CheckpointProgress progress = advance_checkpoint(now_ns, defers_slice);
    if (progress != LogStore::CheckpointProgress::kFinished) {
      return progress == LogStore::CheckpointProgress::kCopying;
    }
    checkpoint_end_index_ = applied_index_;
  }
  if (committed_index_ >= *checkpoint_end_index_) {
    mark_trace_point("replication.commit_checkpoint");
    log_store_.commit_checkpoint(shard_, committed_index_);
    is_checkpoint_running_ = false;
  }
  return false;
}

bool ReplicaStore::finish_deferred_slice(Nanoseconds now_ns) {
  if (!deferred_slice_) return true;
  if (!deferred_slice_->is_copied) {
    if (now_ns < slice_deadline_ns_) return false;
    deferred_slice_->copy_records(get_state());
  }
  log_store_.finish_checkpoint_slice(shard_, *std::exchange(deferred_slice_, nullptr));
  return true;
}

LogStore::CheckpointProgress ReplicaStore::advance_checkpoint(Nanoseconds now_ns,
                                                              bool defers_slice) {
  if (!defers_slice && !applier_.is_using_thread())
    return log_store_.advance_checkpoint(shard_, get_state());
  if (log_store_.is_checkpoint_finished(shard_)) return LogStore::CheckpointProgress::kFinished;
  deferred_slice_ = log_store_.start_checkpoint_slice(shard_);
  if (deferred_slice_) mark_trace_point("replication.defer_checkpoint_slice");
  slice_deadline_ns_ = now_ns + kSliceTimeoutNs;
  if (deferred_slice_ && applier_.is_using_thread())
    applier_.start_read(std::bind_front(&CheckpointSlice::copy_records, deferred_slice_));
  return LogStore::CheckpointProgress::kWaiting;
}

void ReplicaStore::abort_checkpoint() {
  deferred_slice_.reset();
  if (!std::exchange(is_checkpoint_running_, false)) return;
  mark_trace_point("replication.abort_checkpoint");
  peak_namespace_bytes_ = UINT64_MAX;
  log_store_.abort_checkpoint(shard_);
}

void ReplicaStore::suspend_checkpoints() {
  abort_checkpoint();
  are_checkpoints_suspended_ = true;
}

void ReplicaStore::record_spill_failure(Nanoseconds now_ns) {
  spill_backoff_ns_ = std::clamp(2 * spill_backoff_ns_, kMinSpillBackoffNs, kMaxSpillBackoffNs);
  next_spill_ns_ = now_ns + spill_backoff_ns_;
}

bool ReplicaStore::should_spill_state_transfer(Nanoseconds now_ns, uint64_t free_disk_bytes) const {
  return has_state_transfer_overflowed_ && estimate_entry_count() > 0 && now_ns >= next_spill_ns_ &&
         free_disk_bytes >= get_spill_disk_bytes();
}

void ReplicaStore::install_transferred_state(std::optional<StateStore> state,
                                             LogPosition position) {
  CHECK_INVARIANT(position.index >= committed_index_, "transferred index={} committed_index={}",
                  position.index, committed_index_);
  if (state) {
    log_store_.dispose_state(std::exchange(get_state(), *std::move(state)));
  } else {
    applier_.load_state(log_store_.make_checkpoint_loader(shard_));
  }
  state_transfer_bytes_ = peak_namespace_bytes_ = 0;
  checkpoint_sizer_ = {};
  has_state_transfer_overflowed_ = false;
  spill_backoff_ns_ = next_spill_ns_ = 0;
  log_ = EntryLog(position);
  applied_index_ = committed_index_ = position.index;
  durable_index_ = 0;
  pending_syncs_ = {{log_store_.install_checkpoint(shard_), position.index}};
}

}  // namespace canopy
