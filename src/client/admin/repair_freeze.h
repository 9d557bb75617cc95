// One repair's exclusive use of the shards. See docs/salvage.md.
#pragma once

#include "client/blocking_client.h"

namespace canopy {

// A later freeze supersedes this one, whose calls then have no effect and throw std::runtime_error.
class RepairFreeze {
 public:
  // Freezes all shards. They stay frozen after the destructor.
  explicit RepairFreeze(BlockingClient& client);

  uint64_t get_repair_id() const { return repair_id_; }
  RepairStatus call_shard(ShardId shard, const RepairShard& request);
  void thaw_shards();

 private:
  // Whether the client's map is one from after this freeze.
  bool has_ended() const;

  BlockingClient& client_;
  const uint64_t repair_id_;
};

}  // namespace canopy
