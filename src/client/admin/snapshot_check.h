// The consistency check of a quiescent cluster's state. Performs no I/O.
#pragma once

#include <vector>

#include "client/admin/fsck_problem.h"
#include "model/admin_messages.h"

namespace canopy {

struct ShardSnapshot {
  std::vector<RangeRow> owned_rows;
  std::vector<KeyValue> entries;  // Table::kEntry.
  std::vector<KeyValue> inodes;   // Table::kInode.
  std::vector<KeyValue> locks;    // Table::kLock.
  uint64_t parked_count = 0;      // Records in Table::kParked.
};

// Checks everything except the agreement of replicas. `shards` is indexed by ShardId.
std::vector<FsckProblem> check_snapshot(const std::vector<ShardSnapshot>& shards);

// Checks that `rows`, the owned rows of all shards, cover each key exactly once.
std::vector<FsckProblem> check_ownership(std::vector<RangeRow> rows);

FsckProblem make_unowned_record_problem(ShardId shard, const KeyValue& record);
FsckProblem make_parked_problem(ShardId shard, uint64_t parked_count);

}  // namespace canopy
