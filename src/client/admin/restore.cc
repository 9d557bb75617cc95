#include <fmt/core.h>

#include "client/admin/backup.h"
#include "client/admin/cut_reader.h"
#include "client/admin/range_move.h"
#include "client/admin/record_loader.h"
#include "client/admin/restore_attempt.h"
#include "client/admin/restore_ranges.h"
#include "model/inode_number.h"
#include "model/mount_messages.h"

namespace canopy {
namespace {

// Skips the inode numbers that the old cluster may have allocated after the backup. Objects in the
// data directory can still have them.
constexpr uint64_t kSkippedInodeCount = uint64_t{1} << 35;
constexpr std::string_view kAbortAdvice = "empty the cluster with `canopy backup abort-restore`";

[[noreturn]] void refuse_cluster(std::string_view cause) {
  throw std::runtime_error(fmt::format("the cluster {}; restore into a new cluster", cause));
}

// A request of a shard itself, as for the handle secret, can wait briefly in an unused cluster.
std::vector<ShardStatus> fetch_idle_statuses(BlockingClient& client) {
  constexpr Nanoseconds kIdleTimeoutNs = 5 * kSecond;
  constexpr Nanoseconds kPollIntervalNs = 20 * kMillisecond;
  const Nanoseconds deadline_ns = client.get_monotonic_ns() + kIdleTimeoutNs;
  while (true) {
    std::vector<ShardStatus> statuses = client.call_all_shards(GetShardStatus{});
    if (std::ranges::max(statuses, {}, &ShardStatus::waiting_count).waiting_count == 0 ||
        client.get_monotonic_ns() >= deadline_ns) {
      return statuses;
    }
    client.wait_until([] { return false; }, client.get_monotonic_ns() + kPollIntervalNs);
  }
}

// Exact once all shards are fenced. A grant would keep a record's value from before the restore.
// A fenced shard releases its grants.
bool is_cluster_unused(BlockingClient& client, bool is_fenced) {
  for (const ShardStatus& status : fetch_idle_statuses(client)) {
    if (status.record_counts.at(static_cast<size_t>(Table::kEntry)) > 0 ||
        status.waiting_count > 0 || (is_fenced && status.cached_grant_count > 0)) {
      return false;
    }
  }
  bool is_empty = true;
  read_cut(
      client, CutOrder::kDependencies, [] {},
      [&](Table table, std::string_view key, std::string_view) {
        is_empty &= table == Table::kDirectoryTime || key == get_root_inode_key();
      });
  return is_empty;
}

std::vector<RestoreState> swap_states(BlockingClient& client, const SwapRestoreState& request) {
  return client.call_all_shards<RestoreState>(request);
}

// Shard 0 changes its phase first, and so decides between concurrent commands. Returns the state
// that shard 0 has afterwards.
RestoreState swap_first_state(BlockingClient& client, const SwapRestoreState& request) {
  return client.call_shards_for<RestoreState>({{0, request}}).front();
}

[[noreturn]] void refuse_other_restore() {
  throw std::runtime_error(
      fmt::format("the cluster has an unfinished restore of another backup or by another command, "
                  "or an unfinished abort, or an abort or a salvage has ended this attempt; if a "
                  "repetition fails too, {}",
                  kAbortAdvice));
}

// Takes every shard to `request.desired`. A shard in kNone is new to the restore, or an abort has
// released it. So it is only fenced until shard 0 confirms that the attempt still exists.
void advance_phase(BlockingClient& client, SwapRestoreState request) {
  if (swap_first_state(client, request) != request.desired) refuse_other_restore();
  if (request.expected.phase == RestorePhase::kLoading) swap_states(client, request);
  const RestoreState fenced{RestorePhase::kFenced, request.desired.backup_id};
  request.expected = fenced;
  while (true) {
    const std::vector<RestoreState> states = swap_states(client, request);
    std::vector<ShardCall> fence_calls;
    for (ShardId shard = 0; shard < states.size(); ++shard) {
      if (states[shard] == request.desired) continue;
      if (shard == 0 || states[shard] != RestoreState{}) refuse_other_restore();
      fence_calls.push_back({shard, SwapRestoreState{{}, fenced}});
    }
    if (fence_calls.empty()) return;
    client.call_shards(fence_calls);
    if (swap_first_state(client, {}).backup_id != fenced.backup_id) {
      swap_states(client, {fenced, {}});
      refuse_other_restore();
    }
  }
}

uint64_t generate_attempt_id(BlockingClient& client, uint64_t backup_id) {
  const uint64_t random_value = compute_checksum(encode(client.get_monotonic_ns()),
                                                 client.get_core().get_settings().random_seed);
  return backup_id ^ (random_value & kRestoreAttemptMask);
}

// The latest state that an unfinished attempt to restore the backup has reached on any shard.
RestoreState fetch_reached_state(BlockingClient& client, uint64_t backup_id) {
  std::vector<RestoreState> states = swap_states(client, {});
  std::erase(states, RestoreState{});
  if (states.empty()) return {RestorePhase::kNone, generate_attempt_id(client, backup_id)};
  const auto [earliest, latest] = std::ranges::minmax(states, {}, &RestoreState::phase);
  const bool is_same_backup = (latest.backup_id ^ backup_id) <= kRestoreAttemptMask;
  if (latest.phase == RestorePhase::kErasing) refuse_other_restore();
  if (earliest.phase == RestorePhase::kFinished) {
    refuse_cluster(is_same_backup ? "is not empty: this backup has been restored into it"
                                  : "is not empty: it holds another backup");
  }
  for (const RestoreState& state : states) {
    if (!is_same_backup || state.backup_id != latest.backup_id) refuse_other_restore();
  }
  return latest;
}

void fence_cluster(BlockingClient& client, const RestoreState& fenced, bool is_resumed) {
  // The first check keeps the fence away from a cluster in use.
  if (is_resumed || is_cluster_unused(client, /*is_fenced=*/false)) {
    advance_phase(client, {{}, fenced});
    if (is_cluster_unused(client, /*is_fenced=*/true)) return;
    swap_states(client, {fenced, {}});
  }
  refuse_cluster("is not empty, or clients have used it");
}

std::set<std::string, std::less<>> list_session_bucket_keys() {
  std::set<std::string, std::less<>> keys;
  for (uint32_t partition = 0; partition < kSessionPartitionCount; ++partition) {
    for (uint64_t index = 1; index <= kSessionBucketCount; ++index)
      keys.insert(make_session_table_key(partition, index));
  }
  return keys;
}

// Omits the sessions, because the old cluster's mounts cannot connect to this one.
void load_records(BlockingClient& client, const std::filesystem::path& file,
                  const BackupSummary& summary, uint64_t attempt_id) {
  RecordLoader loader(client, attempt_id);
  const auto bucket_keys = list_session_bucket_keys();
  const std::string header_key = make_session_table_key(0, 0);
  bool needs_settlement = false;
  const auto add_record = [&](Table table, std::string_view key, std::string_view value) {
    needs_settlement |= table == Table::kInode && key == header_key && has_data_directory(value);
    if (table != Table::kInode || !bucket_keys.contains(key)) loader.add_record(table, key, value);
  };
  if (read_backup_file(file, add_record).backup_id != summary.backup_id) {
    throw std::runtime_error(
        fmt::format("{} was replaced during the restore; {}", file.string(), kAbortAdvice));
  }
  if (needs_settlement) {
    const UnsettledRecovery recovery{
        attempt_id, (summary.allocated_inode_count + 1) << kInodeShardBits, summary.hybrid_time_ns};
    loader.add_record(Table::kInode, get_snapshot_catalog_key(),
                      encode_payload_record(SnapshotCatalog{.recovery = recovery}));
  }
  loader.flush_records();
}

// Changes each shard that is in a restore from its entry in `states` to `phase`. Returns false if
// a concurrent command has changed one.
bool set_phase(BlockingClient& client, const std::vector<RestoreState>& states,
               RestorePhase phase) {
  for (ShardId shard = 0; shard < states.size(); ++shard) {
    const RestoreState& state = states[shard];
    if (state.phase == RestorePhase::kNone) continue;
    // An attempt whose records were erased must not be resumed.
    const SwapRestoreState request{state,
                                   {phase, phase <= RestorePhase::kFenced ? 0 : state.backup_id}};
    if (client.call_shards_for<RestoreState>({{shard, request}}).front() != request.desired) {
      return false;
    }
  }
  return true;
}

void erase_records(BlockingClient& client) {
  // A handoff in flight would bring records to a shard that is already empty.
  const auto is_exporting = [](const ShardStatus& status) {
    return !status.exports.empty() ||
           status.record_counts.at(static_cast<size_t>(Table::kOutbox)) > 0;
  };
  const Nanoseconds start_ns = client.get_monotonic_ns();
  client.call_all_shards(CancelMoves{get_prefix_range("")});
  while (std::ranges::any_of(client.call_all_shards(GetShardStatus{}), is_exporting)) {
    if (client.get_monotonic_ns() - start_ns > BlockingClient::kProgressTimeoutNs) {
      throw UnavailableError("a move does not end; run `canopy status`");
    }
    client.wait_poll_interval(start_ns);
  }
  for (uint64_t remaining_count = 1; remaining_count > 0;) {
    remaining_count = 0;
    for (const auto& progress : client.call_all_shards<RestoreProgress>(EraseRestoredRecords{})) {
      remaining_count += progress.count;
    }
    client.report_progress(fmt::format("erasing: {} records remain", remaining_count));
  }
}

}  // namespace

BackupSummary restore_backup(BlockingClient& client, const std::filesystem::path& file) {
  // The second read of a pipe would fail only after the cluster has been fenced.
  if (std::filesystem::is_fifo(file) || std::filesystem::is_socket(file))
    throw std::runtime_error(
        fmt::format("{} is a pipe, but a restore reads its file twice", file.string()));
  RestoreRangePlanner planner;
  uint32_t retention_bound_seconds = 0;  // A backup of release 0.4 or earlier does not store it.
  const BackupMetadata summary =
      verify_backup(file, [&](Table table, std::string_view key, std::string_view value) {
        if (table == Table::kDirectoryTime) return;
        planner.add_record(table, key, value);
        retention_bound_seconds =
            std::max(retention_bound_seconds, decode_retention_seconds(value));
      });
  const RestoreState reached = fetch_reached_state(client, summary.backup_id);
  const RestorePhase reached_phase = reached.phase;
  const uint64_t attempt_id = reached.backup_id;
  const RestoreState fenced{RestorePhase::kFenced, attempt_id};
  const RestoreState loading{RestorePhase::kLoading, attempt_id};
  try {
    if (reached_phase < RestorePhase::kLoading) {
      fence_cluster(client, fenced, reached_phase == RestorePhase::kFenced);
      // A move of loaded directories would leave grants of them, which an abort cannot revoke.
      const auto ranges = planner.compute_ranges(client.wait_for_cluster_map().shards.size());
      for (ShardId shard = 0; shard < ranges.size(); ++shard) {
        if (!ranges[shard].empty()) move_ranges(client, ranges[shard], shard);
      }
    }
    if (reached_phase < RestorePhase::kFinished) {
      advance_phase(client,
                    {fenced, loading, summary.hybrid_time_ns,
                     summary.allocated_inode_count + kSkippedInodeCount, summary.trash_delay_ns,
                     std::max(retention_bound_seconds, summary.retention_bound_seconds)});
      load_records(client, file, summary, attempt_id);
    }
    advance_phase(client, {loading, {RestorePhase::kFinished, attempt_id}});
  } catch (const UnavailableError& error) {
    throw UnavailableError(fmt::format("{}; resume the restore by repeating this command, or {}",
                                       error.what(), kAbortAdvice));
  }
  return static_cast<const BackupSummary&>(summary);
}

AbortResult abort_restore(BlockingClient& client) {
  using enum RestorePhase;
  for (AbortResult result = AbortResult::kNoRestore;;) {
    const std::vector<RestoreState> states = swap_states(client, {});
    const auto has_phase = [&](RestorePhase phase) {
      return std::ranges::count(states, phase, &RestoreState::phase) > 0;
    };
    const bool has_records = has_phase(kLoading) || has_phase(kErasing);
    if (!has_records && !has_phase(kFenced)) return result;
    result = has_phase(kFinished) ? AbortResult::kFinished : AbortResult::kAborted;
    if (has_phase(kFinished)) {
      set_phase(client, states, kFinished);
    } else if (!has_records) {
      set_phase(client, states, kNone);
    } else if (set_phase(client, states, kErasing)) {
      erase_records(client);
      // Through kFenced, so that no shard serves clients while another could still erase.
      std::vector<RestoreState> erased_states = states;
      for (RestoreState& state : erased_states) {
        if (state.phase != kNone) state.phase = kErasing;
      }
      set_phase(client, erased_states, kFenced);
    }
  }
}

}  // namespace canopy
