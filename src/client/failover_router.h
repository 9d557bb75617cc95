// Keeps the backlog of an outage away from the packet queue of a new primary.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/request_router.h"

namespace canopy {

// All clients learn of a failover at once, and their packets would delay the fence, and the split
// of a burst. So they briefly send through a few other shards, which forward in batches and learn
// of that split first. See journal/failover-in-a-burst.md.
class FailoverRouter {
 public:
  explicit FailoverRouter(const ClusterMap& map) : map_(map) {}

  void record_failover(ShardId shard, Nanoseconds now_ns);
  void record_reply(ServerId server, Nanoseconds now_ns);
  // Returns std::nullopt unless `owner` has just failed over, and another server has just replied.
  std::optional<RequestTarget> choose_entry_shard(Ownership owner, Nanoseconds now_ns);

 private:
  const ClusterMap& map_;
  absl::flat_hash_map<ShardId, Nanoseconds> detour_end_ns_;
  std::vector<Nanoseconds> reply_expiry_ns_;  // Indexed by ServerId.
};

}  // namespace canopy
