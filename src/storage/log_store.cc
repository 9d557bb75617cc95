#include "storage/log_store.h"

#include "base/check.h"
#include "runtime/trace_point.h"
#include "storage/checkpoint_file.h"
#include "storage/log_recovery.h"
#include "storage/log_writer.h"

namespace canopy {
namespace {

constexpr uint64_t kDisposedRecordsPerTurn = 4096;
// With fewer uncommitted entries, a few sequential clients are writing. Pacing would delay them and
// batch almost nothing. See journal/sync-pacing.md.
constexpr uint64_t kMinPacedEntryCount = 4;
// The log limit is half the size of the checkpoints, so a sustained load needs at least 2.
constexpr uint64_t kCheckpointBytesPerLogByte = 3;
constexpr uint64_t kInitialCheckpointBudgetMs = 100;
// An entry of this size is a handoff or a batch of queued requests, so the event loop is busy.
// Backups see it too. See journal/full-size.md.
constexpr size_t kLargeEntryBytes = 24 << 10;
constexpr Nanoseconds kCheckpointPauseNs = 20 * kMillisecond;
// While space is low, a checkpoint is due once it would free this part of the previous one, or of
// a segment if that is more.
constexpr uint64_t kRemovedBytesDivisor = 32;

struct RunningCheckpoint {
  void pause_time_budget(Nanoseconds now_ns) {
    paused_ns += now_ns + kCheckpointPauseNs - std::max(now_ns, resume_ns);
    resume_ns = now_ns + kCheckpointPauseNs;
  }

  uint64_t get_time_budget_ms(Nanoseconds now_ns) const {
    if (now_ns < resume_ns) return 0;
    return kInitialCheckpointBudgetMs + (now_ns - start_ns - paused_ns) / kMillisecond;
  }

  CheckpointWriter writer;
  Nanoseconds start_ns = 0;
  LogOffset start_offset = 0;  // The end of the log at `start_ns`.
  Nanoseconds resume_ns = 0;
  Nanoseconds paused_ns = 0;  // The sum of the pauses through `resume_ns`.
};

}  // namespace

struct LogStore::State {
  State(const LogStoreSettings& store_settings, const Clock& clock, StorageDirectory data_directory,
        RecoveredLog& log)
      : settings(store_settings),
        directory(std::move(data_directory)),
        segments(directory, std::move(log.layout), settings.segment_bytes,
                 settings.checkpoint_log_bytes),
        writer(clock, directory.get_disk(), segments, settings.sync_interval_ns),
        replicas(std::move(log.stored_replicas)),
        valid_prefixes(std::move(log.valid_prefixes)),
        members(std::move(log.members)) {
    auto unreferenced = directory.list_files(DataFileKind::kCheckpoint);
    last_checkpoint_number = std::max(log.last_checkpoint_number,
                                      unreferenced.empty() ? 0 : unreferenced.rbegin()->first);
    for (const auto& [shard, replica] : replicas) {
      unreferenced.erase(replica.get_row().checkpoint.file_number);
    }
    for (const auto& [number, size] : unreferenced) remove_checkpoint_file({number, size});
  }

  // For a new record of the replica, which must not follow entries that recovery has not returned.
  StoredReplica& get_replica(ShardId shard) {
    if (auto prefix = valid_prefixes.extract(shard)) {
      // The next entry replaces the malformed one, once this catalog has made that uncommitted.
      replicas.at(shard) = std::move(prefix.mapped());
      add_catalog(std::nullopt, {});
    }
    return replicas.try_emplace(shard, shard, false, CheckpointReference()).first->second;
  }

  LogSequence remove_replica(ShardId shard) {
    valid_prefixes.erase(shard);
    members.erase(shard);
    const auto node = replicas.extract(shard);
    return add_catalog(shard, node ? node.mapped().get_row().checkpoint : CheckpointReference());
  }

  uint64_t get_log_limit(bool is_space_low) const {
    uint64_t checkpoint_bytes = 0;
    for (const auto& [shard, replica] : replicas) {
      checkpoint_bytes += replica.get_row().checkpoint.file_size;
    }
    if (is_space_low) return std::max(settings.segment_bytes, checkpoint_bytes / 16);
    return std::max(settings.checkpoint_log_bytes, checkpoint_bytes / 2);
  }

  void remove_checkpoint_file(const CheckpointReference& checkpoint) const {
    if (checkpoint.file_size == 0) return;
    directory.get_disk().remove_file(
        DiskQueue::kBackground, make_file_name(DataFileKind::kCheckpoint, checkpoint.file_number));
  }

  CheckpointReference take_finished_checkpoint(ShardId shard) {
    const auto node = checkpoints.extract(shard);
    CHECK_INVARIANT(node && node.mapped().writer.is_durable(),
                    "shard={} has no finished checkpoint", shard);
    return node.mapped().writer.get_reference();
  }

  LogSequence add_entry(StoredReplica& replica, const EntryRecord& entry) {
    replica.add_entry(entry, segments.get_current_start());
    return writer.add_record(entry);
  }

  // Once the catalog is durable, deletes `obsolete_checkpoint` and truncates the log.
  LogSequence add_catalog(std::optional<ShardId> cleared_shard,
                          const CheckpointReference& obsolete_checkpoint) {
    MemberCatalogRecord record = {{segments.get_current_start(), cleared_shard}};
    CatalogRecord& catalog = record.catalog;
    for (const auto& [shard, replica] : replicas) {
      record.members.push_back(members[shard]);
      const CatalogRow& row = catalog.rows.emplace_back(replica.get_row());
      catalog.log_start =
          std::min(catalog.log_start, replica.find_replay_start(row.checkpoint.start.index));
    }
    catalog_segment_start = segments.get_current_start();
    for (const auto& [shard, committed] : witnessed_commits)
      writer.add_hint(WitnessRecord{shard, committed});
    const LogSequence sequence = writer.add_record(record);
    writer.run_when_durable([this, obsolete_checkpoint, log_start = catalog.log_start] {
      segments.release_segments(log_start);
      remove_checkpoint_file(obsolete_checkpoint);
    });
    return sequence;
  }

  // Copies entries that remain uncommitted in an old segment to the end of the log. The age limit
  // exceeds what the copies add, so they cannot cause further copies.
  void rewrite_old_uncommitted_entries() {
    const LogOffset current_start = segments.get_current_start();
    if (std::exchange(checked_segment_start, current_start) == current_start) return;
    uint64_t max_age_bytes = get_log_limit(false) + 2 * settings.segment_bytes;
    for (const auto& [shard, replica] : replicas) {
      for (const RecoveredEntry& entry : replica.get_uncommitted_entries()) {
        max_age_bytes += 2 * (entry.redo.size() + kDiskBlockSize);
      }
    }
    if (current_start < max_age_bytes) return;
    for (auto& [shard, replica] : replicas) {
      const uint64_t committed_index = replica.get_row().committed_index;
      if (replica.find_replay_start(committed_index) >= current_start - max_age_bytes) continue;
      mark_trace_point("storage.uncommitted_entries_rewritten");
      uint64_t index = committed_index;
      for (const RecoveredEntry& entry : std::deque(replica.get_uncommitted_entries())) {
        add_entry(replica, {shard, {entry.epoch, ++index}, committed_index, entry.redo});
      }
    }
  }

  const LogStoreSettings& settings;
  StorageDirectory directory;
  LogSegments segments;
  LogWriter writer;
  std::map<ShardId, StoredReplica> replicas;
  std::map<ShardId, StoredReplica> valid_prefixes;  // See RecoveredLog.
  std::map<ShardId, LoggedMembers> members;
  std::map<ShardId, LogPosition> witnessed_commits;
  LogOffset catalog_segment_start = 0;  // Of the last add_catalog.
  std::map<ShardId, RunningCheckpoint> checkpoints;
  std::map<ShardId, CheckpointWriter> spills;
  uint64_t last_checkpoint_number = 0;
  LogOffset checked_segment_start = 0;
  std::vector<StateStore> disposed_states;
};

LogStore::LogStore(const LogStoreSettings& settings, const Clock& clock, Disk& disk)
    : settings_(settings), clock_(clock), disk_(disk) {}

LogStore::~LogStore() = default;

std::vector<RecoveredReplica> LogStore::recover_replicas(uint64_t cluster_id, ServerId server) {
  StorageDirectory directory(disk_,
                             {cluster_id, server, static_cast<uint64_t>(clock_.get_wall_ns())});
  RecoveredLog log = recover_log(directory);
  damage_report_ = log.damage_report;
  is_directory_damaged_ =
      !damage_report_.empty() || (log.replicas.empty() && directory.has_quarantined_files());
  is_directory_used_ = log.has_records;
  state_ = std::make_unique<State>(settings_, clock_, std::move(directory), log);
  state_->witnessed_commits = std::move(log.witnessed_commits);
  for (const ShardId shard : log.damaged_shards) {
    state_->get_replica(shard);  // Later starts return it as not intact.
    state_->add_catalog(shard, {});
  }
  if (!damage_report_.empty()) mark_directory_used();
  state_->writer.start_sync();  // Replaces a torn frame.
  return std::move(log.replicas);
}

bool LogStore::is_replica_malformed(ShardId shard) const {
  return state_->valid_prefixes.contains(shard);
}

// Truncation always keeps the last catalog.
void LogStore::mark_directory_used() {
  if (!std::exchange(is_directory_used_, true)) state_->add_catalog(std::nullopt, {});
}

LogSequence LogStore::append_entry(ShardId shard, LogPosition position, uint64_t committed_index,
                                   std::string_view redo) {
  if (position.index - committed_index >= kMinPacedEntryCount) enable_pacing();
  if (redo.size() >= kLargeEntryBytes && !is_space_low_) {
    for (auto& [checkpoint_shard, checkpoint] : state_->checkpoints) {
      checkpoint.pause_time_budget(clock_.get_monotonic_ns());
    }
  }
  return state_->add_entry(state_->get_replica(shard), {shard, position, committed_index, redo});
}

LogSequence LogStore::set_members(ShardId shard, LoggedMembers members) {
  if (!is_replica_malformed(shard)) state_->get_replica(shard);
  state_->members[shard] = std::move(members);
  return state_->add_catalog(std::nullopt, {});
}

LoggedMembers LogStore::get_members(ShardId shard) const {
  const auto members = state_->members.find(shard);
  return members == state_->members.end() ? LoggedMembers{} : members->second;
}

void LogStore::record_commit(ShardId shard, uint64_t committed_index) {
  const auto replica = state_->replicas.find(shard);
  if (replica == state_->replicas.end() || is_replica_malformed(shard) ||
      committed_index <= replica->second.get_row().committed_index) {
    return;
  }
  replica->second.commit_entries(committed_index);
  state_->writer.add_hint(CommitRecord{shard, committed_index});
}

void LogStore::record_witnessed_commit(ShardId shard, LogPosition committed) {
  LogPosition& witnessed = state_->witnessed_commits[shard];
  if (committed <= witnessed) return;
  witnessed = committed;
  state_->writer.add_hint(WitnessRecord{shard, committed});
  // Idle replicas have no checkpoint that would truncate these records.
  if (state_->catalog_segment_start != state_->segments.get_current_start())
    state_->add_catalog(std::nullopt, {});
}

const std::map<ShardId, LogPosition>& LogStore::get_witnessed_commits() const {
  return state_->witnessed_commits;
}

LogSequence LogStore::mark_intact(ShardId shard) {
  state_->get_replica(shard).mark_intact();
  return state_->add_catalog(std::nullopt, {});
}

LogSequence LogStore::remove_replica(ShardId shard) {
  abort_checkpoint(shard);
  return state_->remove_replica(shard);
}

LogSequence LogStore::commit_checkpoint(ShardId shard, uint64_t committed_index) {
  mark_trace_point("storage.checkpoint_committed");
  StoredReplica& replica = state_->get_replica(shard);
  const CatalogRow old_row = replica.get_row();
  replica.commit_entries(committed_index);
  replica.set_checkpoint(state_->take_finished_checkpoint(shard));
  return state_->add_catalog(std::nullopt, old_row.checkpoint);
}

LogSequence LogStore::install_checkpoint(ShardId shard) {
  StoredReplica& replica = state_->get_replica(shard);
  const CatalogRow old_row = replica.get_row();
  replica = StoredReplica(shard, old_row.is_intact, state_->take_finished_checkpoint(shard));
  return state_->add_catalog(shard, old_row.checkpoint);
}

LogSequence LogStore::get_durable_sequence() const { return state_->writer.get_durable_sequence(); }

bool LogStore::is_checkpoint_due(ShardId shard, uint64_t committed_index,
                                 uint64_t removed_bytes) const {
  const auto found = state_->replicas.find(shard);
  if (!state_->checkpoints.empty() || found == state_->replicas.end() ||
      is_replica_malformed(shard))
    return false;
  const StoredReplica& replica = found->second;
  const CheckpointReference& checkpoint = replica.get_row().checkpoint;
  if (is_space_low_ && committed_index > checkpoint.start.index &&
      removed_bytes >
          std::max(checkpoint.file_size, settings_.segment_bytes) / kRemovedBytesDivisor) {
    return true;
  }
  const LogOffset replay_start = replica.find_replay_start(checkpoint.start.index);
  return replica.find_replay_start(committed_index) > replay_start &&
         replay_start < state_->segments.get_current_start() &&
         state_->segments.get_end() - replay_start > state_->get_log_limit(is_space_low_);
}

void LogStore::set_space_low(bool is_space_low) {
  is_space_low_ = is_space_low;
  if (is_space_low && state_) state_->segments.remove_extra_spares();
}

void LogStore::begin_checkpoint(ShardId shard, LogPosition start) {
  CHECK_INVARIANT(!state_->checkpoints.contains(shard), "shard={} has a running checkpoint", shard);
  state_->checkpoints.emplace(
      shard, RunningCheckpoint{{state_->directory, ++state_->last_checkpoint_number, start},
                               clock_.get_monotonic_ns(),
                               state_->segments.get_end()});
}

LogStore::CheckpointProgress LogStore::advance_checkpoint(ShardId shard, const StateStore& state) {
  if (!state_->writer.is_ready()) return CheckpointProgress::kWaiting;
  return state_->checkpoints.at(shard).writer.copy_slice(state, settings_.checkpoint_slice_bytes);
}

std::shared_ptr<CheckpointSlice> LogStore::start_checkpoint_slice(ShardId shard) {
  if (!state_->writer.is_ready()) return nullptr;
  return state_->checkpoints.at(shard).writer.start_slice(settings_.checkpoint_slice_bytes);
}

void LogStore::finish_checkpoint_slice(ShardId shard, CheckpointSlice& slice) {
  state_->checkpoints.at(shard).writer.finish_slice(slice);
}

bool LogStore::is_checkpoint_finished(ShardId shard) const {
  return state_->checkpoints.at(shard).writer.is_durable();
}

bool LogStore::is_checkpoint_throttled(ShardId shard) const {
  const RunningCheckpoint& checkpoint = state_->checkpoints.at(shard);
  const uint64_t budget_ms = checkpoint.get_time_budget_ms(clock_.get_monotonic_ns());
  const uint64_t logged_bytes = state_->segments.get_end() - checkpoint.start_offset;
  return checkpoint.writer.get_reference().file_size >
         std::max(budget_ms * settings_.checkpoint_bytes_per_ms,
                  logged_bytes * kCheckpointBytesPerLogByte);
}

void LogStore::abort_checkpoint(ShardId shard) {
  if (const auto node = state_->checkpoints.extract(shard)) {
    state_->remove_checkpoint_file(node.mapped().writer.get_reference());
  }
}

void LogStore::append_to_spill(ShardId shard, std::string_view batch) {
  if (!state_->spills.contains(shard))
    state_->spills.try_emplace(shard, state_->directory, ++state_->last_checkpoint_number,
                               LogPosition());
  state_->spills.at(shard).append_batch(batch);
}

bool LogStore::flush_spill(ShardId shard) {
  const auto spill = state_->spills.find(shard);
  return spill == state_->spills.end() ||
         (state_->writer.is_ready() &&
          spill->second.flush_batches(settings_.checkpoint_slice_bytes));
}

void LogStore::finish_spill(ShardId shard, LogPosition start) {
  CHECK_INVARIANT(!state_->checkpoints.contains(shard), "shard={} has a running checkpoint", shard);
  append_to_spill(shard, {});
  auto node = state_->spills.extract(shard);
  node.mapped().set_start(start);
  state_->checkpoints.emplace(shard,
                              RunningCheckpoint{std::move(node.mapped()), clock_.get_monotonic_ns(),
                                                state_->segments.get_end()});
}

void LogStore::abort_spill(ShardId shard) {
  if (const auto node = state_->spills.extract(shard))
    state_->remove_checkpoint_file(node.mapped().get_reference());
}

std::function<StateStore()> LogStore::make_checkpoint_loader(ShardId shard) const {
  const CheckpointWriter& writer = state_->checkpoints.at(shard).writer;
  CHECK_INVARIANT(writer.is_durable(), "shard={} has no finished checkpoint", shard);
  return [&directory = state_->directory, checkpoint = writer.get_reference()] {
    return read_checkpoint(directory, checkpoint);
  };
}

uint64_t LogStore::get_disposed_bytes() const {
  uint64_t byte_count = 0;
  for (const StateStore& state : state_->disposed_states) byte_count += state.get_namespace_bytes();
  return byte_count;
}

void LogStore::dispose_state(StateStore state) {
  state_->disposed_states.push_back(std::move(state));
}

void LogStore::enable_pacing() { state_->writer.enable_pacing(); }

void LogStore::request_sync() { state_->writer.request_sync(); }

Nanoseconds LogStore::finish_turn() {
  state_->rewrite_old_uncommitted_entries();
  const Nanoseconds sync_deadline_ns = state_->writer.finish_turn();
  std::vector<StateStore>& disposed = state_->disposed_states;
  if (!disposed.empty() && disposed.back().discard_records(kDisposedRecordsPerTurn)) {
    disposed.pop_back();
  }
  return disposed.empty() ? sync_deadline_ns : clock_.get_monotonic_ns();
}

uint64_t LogStore::get_unsynced_bytes() const { return state_->writer.get_unsynced_bytes(); }
uint64_t LogStore::get_log_bytes() const { return state_->segments.get_file_bytes(); }
uint64_t LogStore::get_sync_count() const { return state_->writer.get_sync_count(); }
Nanoseconds LogStore::get_pending_sync_age_ns() const {
  return state_->writer.get_pending_sync_age_ns();
}

}  // namespace canopy
