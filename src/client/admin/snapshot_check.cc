#include "client/admin/snapshot_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/admin/key_range_set.h"
#include "client/admin/tree_checker.h"

namespace canopy {

FsckProblem make_unowned_record_problem(ShardId shard, const KeyValue& record) {
  return {ProblemKind::kMisplacedRecord,
          fmt::format("shard {} holds key {} outside its rows", shard, format_key(record.key))};
}

FsckProblem make_parked_problem(ShardId shard, uint64_t parked_count) {
  return {ProblemKind::kLeftoverTransaction,
          fmt::format("shard {} holds {} waiting transactions or messages", shard, parked_count)};
}

std::vector<FsckProblem> check_ownership(std::vector<RangeRow> rows) {
  std::stable_sort(rows.begin(), rows.end(), [](const RangeRow& left, const RangeRow& right) {
    return left.range.begin < right.range.begin;
  });
  rows.push_back({{std::string(kKeySpaceEnd), std::string(kKeySpaceEnd)}});
  std::vector<FsckProblem> problems;
  RangeRow previous;  // The row with the highest end so far.
  for (const RangeRow& row : rows) {
    const std::string& begin = row.range.begin;
    if (previous.range.end < begin) {
      problems.push_back({ProblemKind::kUnownedRange,
                          fmt::format("no shard owns the keys [{}, {})",
                                      format_key(previous.range.end), format_key(begin))});
    } else if (begin < previous.range.end) {
      problems.push_back(
          {ProblemKind::kMultipleOwners,
           fmt::format("shards {} and {} both own the keys [{}, {})", previous.ownership.shard,
                       row.ownership.shard, format_key(begin),
                       format_key(std::min(previous.range.end, row.range.end)))});
    }
    if (previous.range.end < row.range.end) previous = row;
  }
  return problems;
}

std::vector<FsckProblem> check_snapshot(const std::vector<ShardSnapshot>& shards) {
  std::vector<RangeRow> rows;
  for (const ShardSnapshot& snapshot : shards) {
    rows.insert(rows.end(), snapshot.owned_rows.begin(), snapshot.owned_rows.end());
  }
  std::vector<FsckProblem> problems = check_ownership(std::move(rows));
  TreeChecker checker;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    const ShardSnapshot& snapshot = shards[shard];
    const KeyRangeSet owned_keys(snapshot.owned_rows);
    const auto add_records = [&](Table table, const std::vector<KeyValue>& records) {
      for (const KeyValue& record : records) {
        checker.add_record(table, record.key, record.value);
        if (owned_keys.contains(record.key)) continue;
        problems.push_back(make_unowned_record_problem(shard, record));
      }
    };
    add_records(Table::kEntry, snapshot.entries);
    add_records(Table::kInode, snapshot.inodes);
    add_records(Table::kLock, snapshot.locks);
    if (snapshot.parked_count > 0) {
      problems.push_back(make_parked_problem(shard, snapshot.parked_count));
    }
  }
  for (FsckProblem& problem : checker.find_problems()) problems.push_back(std::move(problem));
  return problems;
}

}  // namespace canopy
