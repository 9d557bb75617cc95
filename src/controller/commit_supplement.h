// The commits that the cluster map does not record yet. They have their own small key in etcd,
// which can be written far more often than the map. See
// journal/bug-recent-disk-copies-undetected.md.
#pragma once

#include "controller/server_monitor.h"

namespace canopy {

struct SupplementEntry {
  ShardId shard = 0;
  // ShardEntry::primary_incarnation, which no earlier cluster with the same id has had.
  uint64_t primary_incarnation = 0;
  LogPosition committed;
};
CANOPY_EXTENSIBLE_FIELDS(SupplementEntry, shard, primary_incarnation, committed)

// The value for the commits that `monitor` knows, or the empty string if `map` records them all.
std::string encode_commit_supplement(const ClusterMap& map, const ServerMonitor& monitor);
// Adds the commits in `value` that belong to `map` to `monitor`. Ignores a malformed value, which
// the next write replaces.
void apply_commit_supplement(std::string_view value, const ClusterMap& map, ServerMonitor& monitor);

// Bounds the growth of etcd's history to about 1 KB/s, up to 4,000 shards.
inline Nanoseconds get_supplement_interval_ns(const ClusterMap& map) {
  return std::max(kSecond, std::ssize(map.shards) * kSecond / 64);
}

}  // namespace canopy
