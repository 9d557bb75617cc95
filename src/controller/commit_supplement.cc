#include "controller/commit_supplement.h"

#include "controller/cold_start_barrier.h"
#include "replication/log_history.h"
#include "runtime/trace_point.h"

namespace canopy {

std::string encode_commit_supplement(const ClusterMap& map, const ServerMonitor& monitor) {
  std::vector<SupplementEntry> entries;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ShardEntry& entry = map.shards[shard];
    const LogPosition committed = get_known_commit(shard, entry, monitor);
    if (committed > get_recorded_commit(entry))
      entries.push_back({shard, entry.primary_incarnation, committed});
  }
  return entries.empty() ? "" : encode(entries);
}

// The map that names another primary has the commits that its writer knew.
void apply_commit_supplement(std::string_view value, const ClusterMap& map,
                             ServerMonitor& monitor) try {
  if (value.empty()) return;
  for (const SupplementEntry& entry : decode<std::vector<SupplementEntry>>(value)) {
    if (entry.shard < map.shards.size() &&
        entry.primary_incarnation == map.shards[entry.shard].primary_incarnation)
      monitor.raise_committed_position(entry.shard, entry.committed);
  }
} catch (const DecodeError&) {
  mark_trace_point("controller.ignore_malformed_supplement");
}

}  // namespace canopy
