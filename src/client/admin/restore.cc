#include <fmt/core.h>

#include "client/admin/backup.h"
#include "client/admin/range_move.h"
#include "client/admin/snapshot_reader.h"

namespace canopy {
namespace {

// Skips the inode numbers that the old cluster may have allocated after the backup. Objects in the
// data directory can still have them.
constexpr uint64_t kSkippedInodeCount = uint64_t{1} << 35;
constexpr size_t kMaxSampleCount = 1 << 16;
constexpr size_t kRequestSizeThreshold = 128 << 10;
constexpr size_t kRequestsPerShard = 8;  // In one round, on average.

// Keeps an evenly spaced, bounded sample of a sequence of keys.
class KeySampler {
 public:
  void add_key(std::string_view key) {
    if (key_count_++ % stride_ != 0) return;
    samples_.emplace_back(round_down_to_boundary(key));
    if (samples_.size() < kMaxSampleCount) return;
    for (size_t index = 1; index < kMaxSampleCount / 2; ++index) {
      samples_[index] = std::move(samples_[2 * index]);
    }
    samples_.resize(kMaxSampleCount / 2);
    stride_ *= 2;
  }

  // Divides the key space into `count` ranges, some possibly empty, with equal numbers of keys.
  std::vector<KeyRange> compute_ranges(size_t count) {
    std::sort(samples_.begin(), samples_.end());
    std::vector<KeyRange> ranges(count, get_prefix_range(""));
    for (size_t index = 1; index < count; ++index) {
      ranges[index - 1].end = ranges[index].begin = samples_.at(index * samples_.size() / count);
    }
    return ranges;
  }

 private:
  std::vector<std::string> samples_;
  uint64_t key_count_ = 0;
  uint64_t stride_ = 1;
};

// Sends records to their owners, which a move may change meanwhile.
class RecordLoader {
 public:
  RecordLoader(BlockingClient& client, uint64_t backup_id)
      : client_(client), backup_id_(backup_id) {
    fetch_owners();
  }

  void add_record(Table table, std::string_view key, std::string_view value) {
    queue_record(table, key, value);
    ++record_count_;
    if (calls_.size() >= kRequestsPerShard * batches_.size()) flush_records();
  }

  // Returns when every record added so far is durable.
  void flush_records() {
    const Nanoseconds start_ns = client_.get_monotonic_ns();
    for (std::string refused; !(refused = send_requests()).empty();) {
      if (client_.get_monotonic_ns() - start_ns > BlockingClient::kProgressTimeout) {
        throw UnavailableError("some keys have no stable owner; run `canopy status`");
      }
      client_.wait_poll_interval(start_ns);
      fetch_owners();
      for (MutationReader reader(refused); const auto record = reader.read_mutation();) {
        queue_record(record->table, record->key, record->operand);
      }
    }
    client_.report_progress(fmt::format("restored {} records", record_count_));
  }

 private:
  void fetch_owners() {
    const std::vector<ShardStatus> statuses = client_.call_all_shards(GetShardStatus{});
    owners_ = make_owner_map(statuses);
    batches_.resize(statuses.size());
  }

  void queue_record(Table table, std::string_view key, std::string_view value) {
    const ShardId shard = owners_.find_owner(make_routing_key(table, key)).shard;
    batches_[shard].add_put(table, key, value);
    if (batches_[shard].get_size() >= kRequestSizeThreshold) seal_batch(shard);
  }

  void seal_batch(ShardId shard) {
    calls_.push_back({shard, RestoreRecords{backup_id_, batches_[shard].take_bytes()}});
  }

  // Returns a MutationBatch of the records that went to the wrong shard.
  std::string send_requests() {
    for (ShardId shard = 0; shard < batches_.size(); ++shard) {
      if (batches_[shard].get_size() > 0) seal_batch(shard);
    }
    std::string refused;
    for (const auto& reply : client_.call_shards_for<RestoreRecords>(std::exchange(calls_, {}))) {
      refused += reply.records;
    }
    return refused;
  }

  BlockingClient& client_;
  uint64_t backup_id_;
  RangeMap owners_;
  std::vector<MutationBatch> batches_;  // By shard.
  std::vector<ShardCall> calls_;
  uint64_t record_count_ = 0;
};

[[noreturn]] void refuse_cluster(std::string_view cause) {
  throw std::runtime_error(fmt::format("the cluster {}; restore into a new cluster", cause));
}

// Exact once all shards are fenced. A grant would keep a record's value from before the restore.
bool is_cluster_unused(BlockingClient& client) {
  for (const ShardStatus& status : client.call_all_shards(GetShardStatus{})) {
    if (status.record_counts.at(static_cast<size_t>(Table::kEntry)) > 0 ||
        status.waiting_count > 0 || status.cached_grant_count > 0) {
      return false;
    }
  }
  bool is_empty = true;
  read_snapshot(
      client, SnapshotOrder::kDependencies, [] {},
      [&](Table table, std::string_view key, std::string_view) {
        is_empty &= table == Table::kDirectoryTime || key == get_root_inode_key();
      });
  return is_empty;
}

std::vector<RestoreState> swap_states(BlockingClient& client, const SwapRestoreState& request) {
  return client.call_all_shards<RestoreState>(request);
}

// Takes every shard to `request.desired`, and returns their number.
size_t advance_phase(BlockingClient& client, SwapRestoreState request) {
  swap_states(client, request);
  request.expected = {};  // For shards that were added during the restore.
  const std::vector<RestoreState> states = swap_states(client, request);
  for (const RestoreState& state : states) {
    if (state != request.desired) refuse_cluster("is the target of another restore");
  }
  return states.size();
}

// The latest phase that an earlier restore of the backup reached on any shard.
RestorePhase fetch_reached_phase(BlockingClient& client, uint64_t backup_id) {
  std::set<RestorePhase> phases;
  for (const RestoreState& state : swap_states(client, {})) {
    if (state.phase == RestorePhase::kNone) continue;
    if (state.backup_id != backup_id) refuse_cluster("is not empty: it holds another backup");
    phases.insert(state.phase);
  }
  if (phases.empty()) return RestorePhase::kNone;
  if (*phases.begin() == RestorePhase::kFinished) {
    refuse_cluster("is not empty: this backup has been restored into it");
  }
  return *phases.rbegin();
}

void fence_cluster(BlockingClient& client, const RestoreState& fenced, bool is_resumed) {
  // The first check keeps the fence away from a cluster in use.
  if (is_resumed || is_cluster_unused(client)) {
    advance_phase(client, {{}, fenced});
    if (is_cluster_unused(client)) return;
    swap_states(client, {fenced, {}});
  }
  refuse_cluster("is not empty, or clients have used it");
}

void load_records(BlockingClient& client, const std::filesystem::path& file, uint64_t backup_id) {
  RecordLoader loader(client, backup_id);
  const auto add_record = std::bind_front(&RecordLoader::add_record, &loader);
  if (read_backup_file(file, add_record).backup_id != backup_id) {
    refuse_cluster(fmt::format("is damaged, because {} was replaced meanwhile", file.string()));
  }
  loader.flush_records();
}

}  // namespace

BackupSummary restore_backup(BlockingClient& client, const std::filesystem::path& file) {
  KeySampler sampler;
  const BackupSummary summary =
      read_backup_file(file, [&](Table table, std::string_view key, std::string_view) {
        if (table != Table::kDirectoryTime) sampler.add_key(key);
      });
  const RestoreState fenced{RestorePhase::kFenced, summary.backup_id};
  const RestoreState loading{RestorePhase::kLoading, summary.backup_id};

  const RestorePhase reached_phase = fetch_reached_phase(client, summary.backup_id);
  if (reached_phase < RestorePhase::kLoading) {
    fence_cluster(client, fenced, reached_phase == RestorePhase::kFenced);
  }
  if (reached_phase < RestorePhase::kFinished) {
    const size_t shard_count =
        advance_phase(client, {fenced, loading, summary.hybrid_time_ns,
                               summary.allocated_inode_count + kSkippedInodeCount});
    const auto ranges = sampler.compute_ranges(shard_count);
    for (ShardId shard = 0; shard < ranges.size(); ++shard) {
      if (is_valid_range(ranges[shard])) move_ranges(client, {ranges[shard]}, shard);
    }
    load_records(client, file, summary.backup_id);
  }
  advance_phase(client, {loading, {RestorePhase::kFinished, summary.backup_id}});
  return summary;
}

}  // namespace canopy
