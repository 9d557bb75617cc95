// Runs the checks of fsck on the tables of a quiescent cluster, without a client.
#pragma once

#include <fmt/core.h>

#include "client/admin/key_range_set.h"
#include "client/admin/ownership_check.h"
#include "client/admin/tree_checker.h"

namespace canopy {

struct ShardDump {
  std::vector<RangeRow> owned_rows;
  std::vector<KeyValue> entries;  // Table::kEntry.
  std::vector<KeyValue> inodes;   // Table::kInode.
  std::vector<KeyValue> locks;    // Table::kLock.
  uint64_t parked_count = 0;      // Records in Table::kParked.
};

// Checks everything except the agreement of replicas. `shards` is indexed by ShardId.
inline std::vector<FsckProblem> check_shard_dumps(const std::vector<ShardDump>& shards) {
  std::vector<RangeRow> rows;
  for (const ShardDump& dump : shards) {
    rows.insert(rows.end(), dump.owned_rows.begin(), dump.owned_rows.end());
  }
  std::vector<FsckProblem> problems = check_ownership(std::move(rows));
  TreeChecker checker;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    const ShardDump& dump = shards[shard];
    const KeyRangeSet owned_keys(dump.owned_rows);
    const auto add_records = [&](Table table, const std::vector<KeyValue>& records) {
      for (const KeyValue& record : records) {
        checker.add_record(table, record.key, record.value);
        if (owned_keys.contains_key(record.key)) continue;
        problems.push_back(make_unowned_record_problem(shard, record));
      }
    };
    add_records(Table::kEntry, dump.entries);
    add_records(Table::kInode, dump.inodes);
    add_records(Table::kLock, dump.locks);
    if (dump.parked_count > 0) {
      problems.push_back({ProblemKind::kLeftoverTransaction,
                          fmt::format("shard {} holds {} waiting transactions or messages", shard,
                                      dump.parked_count)});
    }
  }
  for (FsckProblem& problem : checker.find_problems()) problems.push_back(std::move(problem));
  return problems;
}

}  // namespace canopy
