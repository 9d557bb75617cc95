// Runs in place of a Shard while the cluster map freezes it. See docs/salvage.md.
#pragma once

#include "channel/shard_clocks.h"
#include "model/admin_messages.h"

namespace canopy {

// See kUnfinishedRepairKey.
bool has_unfinished_repair(const StateStore& state);

// Interprets no record, so the state may violate any invariant between shards.
class RepairService {
 public:
  explicit RepairService(const ShardContext& context) : context_(context), clocks_(context_) {}

  // Call it with each ShardEntry::repair_id. May write a record.
  void set_repair_id(uint64_t repair_id);
  // As in Shard. Throws DecodeError.
  void handle_admin_request(const ClientRoute& route, std::string_view payload);

 private:
  AdminReply execute_request(const RepairShard& request);
  void apply_records(std::string_view records);
  void reset_protocols(const RepairCounters& counters);

  ShardContext context_;
  ShardClocks clocks_;
  uint64_t repair_id_ = 0;
};

}  // namespace canopy
