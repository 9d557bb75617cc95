#include "client/admin/record_scanner.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "client/admin/key_range_set.h"

namespace canopy {
namespace {

// Steps between two samples of the ownership. Each shard confirms that it owns the page it returns.
constexpr size_t kMinRoundStepCount = 32;
constexpr size_t kConcurrentPagesPerShard = 4;

using QueryStack = std::vector<DumpRecords>;

void push_query(QueryStack& stack, const DumpRecords& query, KeyRange range) {
  if (range.begin < range.end) stack.emplace_back(query).range = std::move(range);
}

std::vector<ShardCall> take_calls(std::vector<QueryStack>& shard_queries) {
  std::vector<ShardCall> calls;
  for (ShardId shard = 0; shard < shard_queries.size(); ++shard) {
    QueryStack& stack = shard_queries[shard];
    for (size_t count = 0; count < kConcurrentPagesPerShard && !stack.empty(); ++count) {
      calls.push_back({shard, DumpOwnedRecords{std::move(stack.back())}});
      stack.pop_back();
    }
  }
  return calls;
}

// Reads pages from the shards in `owners`, and leaves the unread parts in `queries`. Returns
// whether any key was read.
bool read_round(BlockingClient& client, const RangeMap& owners, QueryStack& queries,
                RecordCallback visit) {
  std::vector<QueryStack> shard_queries(client.wait_for_cluster_map().shards.size());
  for (const DumpRecords& query : std::exchange(queries, {})) {
    for (RangeRow& row : list_clipped_rows(owners, query.range)) {
      push_query(row.ownership.generation == 0 ? queries : shard_queries[row.ownership.shard],
                 query, std::move(row.range));
    }
  }
  bool has_progress = false;
  // A round costs time in proportion to its queries, so it reads as many pages.
  size_t step_count = kMinRoundStepCount;
  for (const QueryStack& stack : shard_queries)
    step_count = std::max(step_count, stack.size() / kConcurrentPagesPerShard + 1);
  for (size_t step = 0; step < step_count; ++step) {
    const std::vector<ShardCall> calls = take_calls(shard_queries);
    const auto pages = client.call_shards_for<OwnedRecordPage>(calls);
    for (size_t index = 0; index < calls.size(); ++index) {
      const DumpRecords& query = std::get<DumpOwnedRecords>(calls[index].request).query;
      const KeyRange& range = pages[index].range;
      push_query(queries, query, {query.range.begin, range.begin});
      push_query(shard_queries[calls[index].shard], query, {range.end, query.range.end});
      for (const KeyValue& record : pages[index].records) visit(query.table, record);
      has_progress |= range.begin < range.end;
    }
  }
  for (QueryStack& unread : shard_queries) std::ranges::move(unread, std::back_inserter(queries));
  return has_progress;
}

}  // namespace

void scan_records(BlockingClient& client, std::vector<DumpRecords> queries, RecordCallback visit,
                  std::vector<ShardStatus> statuses) {
  Nanoseconds progress_ns = client.get_monotonic_ns();
  size_t record_count = 0;
  const auto count_and_visit = [&](Table table, const KeyValue& record) {
    ++record_count;
    visit(table, record);
  };
  for (; !queries.empty(); statuses.clear()) {
    if (statuses.empty()) statuses = client.call_all_shards(GetShardStatus{});
    if (read_round(client, make_owner_map(statuses), queries, count_and_visit)) {
      progress_ns = client.get_monotonic_ns();
    } else {
      client.wait_poll_interval(progress_ns);
    }
    client.report_progress(fmt::format("read {} records", record_count));
    if (client.get_monotonic_ns() - progress_ns > BlockingClient::kProgressTimeoutNs &&
        !queries.empty()) {
      throw UnavailableError(fmt::format("the keys from {} on have no stable owner",
                                         format_key(queries.front().range.begin)));
    }
  }
}

}  // namespace canopy
