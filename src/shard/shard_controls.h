// The durable switches that an administrator sets on every shard.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "channel/shard_context.h"

namespace canopy {

class ShardControls {
 public:
  static constexpr size_t kMaxEvictedCount = 4096;  // Beyond it, the oldest eviction ends.

  explicit ShardControls(ShardContext& context);

  // See Balancer::set_pause_version.
  uint64_t get_pause_version() const;
  void set_pause_version(uint64_t version);
  bool is_balancer_paused() const { return get_pause_version() % 2 == 1; }
  void evict_client(uint64_t client);
  // On the critical path.
  bool is_evicted(uint64_t client) const { return !evicted_.empty() && evicted_.contains(client); }
  // For Handoff::evicted_clients.
  std::vector<uint64_t> take_unsent_evictions(ShardId importer);
  // Ends no eviction of this shard to make room.
  void import_evictions(const std::vector<uint64_t>& clients);

 private:
  // Oldest first.
  std::vector<uint64_t> load_evictions() const;

  ShardContext& context_;
  absl::flat_hash_set<uint64_t> evicted_;
  absl::flat_hash_set<ShardId> informed_importers_;
};

}  // namespace canopy
