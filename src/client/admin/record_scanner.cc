#include "client/admin/record_scanner.h"

#include <fmt/core.h>

#include <utility>

#include "client/admin/key_range_set.h"

namespace canopy {
namespace {

// A round buffers pages between two samples of the ownership. A page is valid if its range has the
// same generation in both, because every handoff raises the generation.
constexpr size_t kMaxRoundStepCount = 32;
constexpr size_t kMaxRoundRecordCount = 250'000;
constexpr size_t kConcurrentPagesPerShard = 4;

struct BufferedPage {
  DumpRecords query;  // Its range is the part that `records` covers.
  std::vector<KeyValue> records;
};

// Reads pages from the shards in `owners`, and leaves the unread parts in `queries`.
std::vector<BufferedPage> read_round(BlockingClient& client, const RangeMap& owners,
                                     std::vector<DumpRecords>& queries) {
  std::vector<std::vector<DumpRecords>> shard_queries(client.wait_for_cluster_map().shards.size());
  for (DumpRecords& query : std::exchange(queries, {})) {
    for (RangeRow& row : list_clipped_rows(owners, query.range)) {
      query.range = std::move(row.range);
      (row.ownership.generation == 0 ? queries : shard_queries[row.ownership.shard])
          .push_back(query);
    }
  }
  std::vector<BufferedPage> pages;
  size_t record_count = 0;
  for (size_t step = 0; step < kMaxRoundStepCount && record_count < kMaxRoundRecordCount; ++step) {
    std::vector<ShardCall> calls;
    for (ShardId shard = 0; shard < shard_queries.size(); ++shard) {
      std::vector<DumpRecords>& stack = shard_queries[shard];
      for (size_t count = 0; count < kConcurrentPagesPerShard && !stack.empty(); ++count) {
        calls.push_back({shard, std::move(stack.back())});
        stack.pop_back();
      }
    }
    std::vector<AdminReply> replies = client.call_shards(calls);
    for (size_t index = 0; index < calls.size(); ++index) {
      auto& query = std::get<DumpRecords>(calls[index].request);
      auto& page = std::get<RecordPage>(replies[index]);
      if (!page.next_key.empty() && page.next_key < query.range.end) {
        shard_queries[calls[index].shard].emplace_back(query).range.begin = page.next_key;
        query.range.end = page.next_key;
      }
      record_count += page.records.size();
      pages.push_back({std::move(query), std::move(page.records)});
    }
  }
  for (const auto& stack : shard_queries) queries.insert(queries.end(), stack.begin(), stack.end());
  return pages;
}

}  // namespace

void scan_records(BlockingClient& client, std::vector<DumpRecords> queries,
                  absl::FunctionRef<void(Table, const KeyValue&)> visit) {
  RangeMap owners = make_owner_map(client.call_all_shards(GetShardStatus{}));
  Nanoseconds progress_ns = client.get_monotonic_ns();
  size_t record_count = 0;
  while (!queries.empty()) {
    std::vector<BufferedPage> pages = read_round(client, owners, queries);
    if (pages.empty()) client.wait_poll_interval(progress_ns);
    const RangeMap previous_owners =
        std::exchange(owners, make_owner_map(client.call_all_shards(GetShardStatus{})));
    for (BufferedPage& page : pages) {
      const KeyRange& range = page.query.range;
      const RangeRowView row = owners.find_row(range.begin);
      if (row.ownership != previous_owners.find_owner(range.begin) || row.end < range.end) {
        queries.push_back(std::move(page.query));
        continue;
      }
      for (const KeyValue& record : page.records) visit(page.query.table, record);
      record_count += page.records.size();
      progress_ns = client.get_monotonic_ns();
    }
    client.report_progress(fmt::format("read {} records", record_count));
    if (client.get_monotonic_ns() - progress_ns > BlockingClient::kProgressTimeout &&
        !queries.empty()) {
      throw UnavailableError(fmt::format("the keys from {} on have no stable owner",
                                         format_key(queries.front().range.begin)));
    }
  }
}

}  // namespace canopy
