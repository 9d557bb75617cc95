#include "client/admin/fsck.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "client/admin/key_range_set.h"
#include "client/admin/problem_filter.h"
#include "client/admin/record_scanner.h"
#include "client/admin/replica_checker.h"
#include "client/admin/snapshot_check.h"

namespace canopy {
namespace {

constexpr Table kScannedTables[] = {Table::kEntry, Table::kInode, Table::kLock};
constexpr Nanoseconds kServerStatusTimeout = kSecond;

// Moves that start later are not awaited, because the balancer may never stop starting them.
void wait_for_running_moves(BlockingClient& client) {
  const Nanoseconds start_ns = client.get_monotonic_ns();
  Nanoseconds progress_ns = start_ns;
  std::set<std::pair<ShardId, Nanoseconds>> awaited_moves;
  std::vector<std::string> previous_cursors;
  for (bool is_first_poll = true;; is_first_poll = false) {
    const std::vector<ShardStatus> statuses = client.call_all_shards(GetShardStatus{});
    std::vector<std::string> cursors;
    for (ShardId shard = 0; shard < statuses.size(); ++shard) {
      for (const Export& move : statuses[shard].exports) {
        if (is_first_poll) awaited_moves.emplace(shard, move.started_ns);
        if (awaited_moves.contains({shard, move.started_ns})) cursors.push_back(move.cursor);
      }
    }
    if (cursors.empty()) return;
    if (cursors != previous_cursors) progress_ns = client.get_monotonic_ns();
    if (client.get_monotonic_ns() - progress_ns > BlockingClient::kProgressTimeout) {
      throw UnavailableError("a move makes no progress; run `canopy subtree list`");
    }
    client.report_progress(fmt::format("waiting for {} moves", cursors.size()));
    previous_cursors = std::move(cursors);
    client.wait_poll_interval(start_ns);
  }
}

// Checks what needs no full scan: the owned rows, records outside them and waiting transactions.
std::vector<FsckProblem> check_shards(BlockingClient& client) {
  const std::vector<ShardStatus> earlier_statuses = client.call_all_shards(GetShardStatus{});
  std::vector<ShardCall> calls;
  for (ShardId shard = 0; shard < earlier_statuses.size(); ++shard) {
    for (const KeyRange& gap : KeyRangeSet(earlier_statuses[shard].owned_rows).list_gaps()) {
      for (const Table table : kScannedTables) calls.push_back({shard, DumpRecords{table, gap}});
    }
  }
  const std::vector<AdminReply> replies = client.call_shards(calls);
  const std::vector<ShardStatus> statuses = client.call_all_shards(GetShardStatus{});
  const RangeMap owners = make_owner_map(statuses);
  std::vector<FsckProblem> problems = check_ownership(list_owned_rows(statuses));
  for (size_t index = 0; index < calls.size(); ++index) {
    for (const KeyValue& record : std::get<RecordPage>(replies[index]).records) {
      const Ownership owner = owners.find_owner(record.key);
      if (owner.generation == 0 || owner.shard == calls[index].shard) continue;  // Moved meanwhile.
      problems.push_back(make_unowned_record_problem(calls[index].shard, record));
      problems.back().version += owner.generation;
    }
  }
  // Only the number of waiting transactions is known; any operation may have replaced them.
  uint64_t operation_count = 0;
  for (const ShardStatus& status : statuses) operation_count += status.counters.operation_count;
  for (ShardId shard = 0; shard < statuses.size(); ++shard) {
    const uint64_t count = statuses[shard].record_counts.at(static_cast<size_t>(Table::kParked));
    if (count == 0) continue;
    problems.push_back(make_parked_problem(shard, count));
    problems.back().version += operation_count << 32;
  }
  return problems;
}

std::vector<FsckProblem> check_tree(BlockingClient& client, TreeCounts& counts) {
  std::vector<DumpRecords> queries;
  for (const Table table : kScannedTables) queries.push_back({table, get_prefix_range("")});
  TreeChecker checker;
  scan_records(client, std::move(queries), [&](Table table, const KeyValue& record) {
    checker.add_record(table, record.key, record.value);
  });
  counts = checker.get_counts();
  return checker.find_problems();
}

void repeat_until_conclusive(BlockingClient& client, FsckReport& report,
                             absl::FunctionRef<std::vector<FsckProblem>()> check) {
  const Nanoseconds start_ns = client.get_monotonic_ns();
  ProblemFilter filter;
  while (true) {
    std::vector<FsckProblem> problems = check();
    if (filter.add_scan(std::move(problems), client.get_monotonic_ns())) break;
    client.wait_poll_interval(start_ns);
  }
  filter.append_verdicts(report);
}

FsckReport check_replicas(BlockingClient& client) {
  const Nanoseconds start_ns = client.get_monotonic_ns();
  ReplicaChecker checker;
  while (true) {
    const auto statuses = client.fetch_server_statuses(kServerStatusTimeout);
    if (checker.add_sample(client.wait_for_cluster_map(), statuses, client.get_monotonic_ns())) {
      return checker.get_report();
    }
    client.report_progress("waiting for replicas to catch up");
    client.wait_poll_interval(start_ns);
  }
}

}  // namespace

FsckReport run_fsck(BlockingClient& client) {
  wait_for_running_moves(client);
  FsckReport report = check_replicas(client);
  report.shard_count = client.wait_for_cluster_map().shards.size();
  repeat_until_conclusive(client, report, [&] { return check_shards(client); });
  const auto is_unowned = [](const FsckProblem& problem) {
    return problem.kind == ProblemKind::kUnownedRange;
  };
  if (std::any_of(report.problems.begin(), report.problems.end(), is_unowned)) {
    report.warnings.emplace_back("the tree was not checked, because some keys have no owner");
  } else {
    repeat_until_conclusive(client, report, [&] { return check_tree(client, report.counts); });
  }
  return report;
}

}  // namespace canopy
