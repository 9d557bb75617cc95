#include "server/witnessed_commits.h"

#include "channel/channel_record.h"
#include "replication/log_history.h"

namespace canopy {
namespace {

void scan_channels(const StateStore& state,
                   absl::FunctionRef<void(std::string_view, std::string_view)> visit) {
  for (std::optional<std::string> cursor = ""; cursor;) {
    cursor = state.scan_table(Table::kChannel, *cursor,
                              [&](std::string_view key, std::string_view value) {
                                visit(key, value);
                                return true;
                              });
  }
}

// Table::kChannel at the end of the log.
StateStore load_last_channels(const ReplicaStore& store) {
  StateStore channels;
  scan_channels(store.get_state(), [&](std::string_view key, std::string_view value) {
    channels.put_record(Table::kChannel, key, value);
  });
  const EntryLog& log = store.get_log();
  MutationBatch batch;
  for (uint64_t index = store.get_applied_index() + 1; index <= log.get_last_index(); ++index) {
    for (MutationReader reader(log.get_changes(index).redo);
         const auto mutation = reader.read_mutation();) {
      if (mutation->table == Table::kChannel) batch.add_mutation(*mutation);
    }
  }
  channels.apply_batch(batch.take_bytes());
  return channels;
}

}  // namespace

void append_unrecorded_commit(ShardId shard, LogPosition committed, const ClusterMap& map,
                              std::vector<CommitReport>& commits) {
  if (shard < map.shards.size() && committed > get_recorded_commit(map.shards[shard]))
    commits.push_back({shard, committed});
}

void append_witnessed_commits(const ReplicaStore& store, const ClusterMap& map,
                              std::vector<CommitReport>& commits) {
  if (store.is_loading()) return;
  scan_channels(load_last_channels(store), [&](std::string_view key, std::string_view value) {
    append_unrecorded_commit(load_big_endian32(key.data()),
                             decode<ChannelSequences>(value).peer_commit, map, commits);
  });
}

}  // namespace canopy
