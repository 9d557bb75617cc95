#include "client/admin/range_move.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "client/admin/key_range_set.h"

namespace canopy {
namespace {

// Each MoveRange costs a shard time in proportion to its running exports, so thousands at once
// would outlast the failure timeout.
constexpr size_t kMaxPolledRangeCount = 64;

struct MoveState {
  std::vector<KeyRange> unfinished_ranges;
  std::vector<KeyRange> unfinished_parts;  // Change whenever the move makes progress.
  uint64_t record_count = 0;               // Handed off by the exports in progress.
};

void check_not_stopped(const Export& migration) {
  if (migration.state == ExportState::kCancelled) {
    throw std::runtime_error("an administrator cancelled the move");
  }
  if (migration.state == ExportState::kReplaced) {
    throw std::runtime_error(fmt::format(
        "a later move to shard {} has replaced this one, for all or a part of the subtree",
        migration.importer));
  }
}

// MoveRange starts a move and also polls it. It must be repeated, because a handoff in flight can
// bring keys to a shard whose export has finished.
void request_batch(BlockingClient& client, std::span<const KeyRange> ranges, ShardId importer,
                   uint64_t move_id, MoveState& state) {
  const size_t shard_count = client.wait_for_cluster_map().shards.size();
  std::vector<ShardCall> calls;
  for (const KeyRange& range : ranges) {
    for (ShardId shard = 0; shard < shard_count; ++shard)
      calls.push_back({shard, MoveRange{range, importer, move_id}});
  }
  const std::vector<AdminReply> replies = client.call_shards(calls);
  auto reply = replies.begin();
  for (const KeyRange& range : ranges) {
    std::vector<KeyRange> parts =
        KeyRangeSet(std::get<ShardStatus>(reply[importer]).owned_rows).list_gaps(range);
    for (ShardId shard = 0; shard < shard_count; ++shard, ++reply) {
      for (const Export& running : std::get<ShardStatus>(*reply).exports) {
        check_not_stopped(running);
        KeyRange remainder{running.cursor, running.range.end};
        if (!remainder.overlaps_range(range)) continue;
        parts.push_back(std::move(remainder));
        state.record_count += running.record_count;
      }
    }
    if (!parts.empty()) state.unfinished_ranges.push_back(range);
    state.unfinished_parts.insert(state.unfinished_parts.end(), parts.begin(), parts.end());
  }
}

MoveState request_moves(BlockingClient& client, std::span<const KeyRange> ranges, ShardId importer,
                        uint64_t move_id) {
  MoveState state;
  while (!ranges.empty()) {
    const size_t count = std::min(ranges.size(), kMaxPolledRangeCount);
    request_batch(client, ranges.first(count), importer, move_id, state);
    ranges = ranges.subspan(count);
  }
  return state;
}

}  // namespace

void queue_move(BlockingClient& client, const QueueMove& move) {
  const size_t shard_count = client.wait_for_cluster_map().shards.size();
  std::vector<ShardCall> calls;
  for (std::span ranges(move.ranges); calls.empty() || !ranges.empty();) {
    const auto batch = ranges.first(std::min(ranges.size(), QueueMove::kMaxRangeCount));
    ranges = ranges.subspan(batch.size());
    const QueueMove request{{batch.begin(), batch.end()}, move.importer, move.move_id, move.scope};
    for (ShardId shard = 0; shard < shard_count; ++shard) calls.push_back({shard, request});
  }
  for (const AdminReply& reply : client.call_shards(calls))
    std::ranges::for_each(std::get<ShardStatus>(reply).exports, check_not_stopped);
}

void move_ranges(BlockingClient& client, const std::vector<KeyRange>& ranges, ShardId importer,
                 uint64_t move_id) {
  MoveState state = request_moves(client, ranges, importer, move_id);
  std::vector<KeyRange> remaining = state.unfinished_ranges;
  const Nanoseconds start_ns = client.get_monotonic_ns();
  Nanoseconds progress_ns = start_ns;
  while (!remaining.empty()) {
    if (client.get_monotonic_ns() - progress_ns > BlockingClient::kProgressTimeoutNs) {
      throw UnavailableError("the move makes no progress; run `canopy status`");
    }
    client.report_progress(fmt::format("moving {} key ranges to shard {}: {} records handed off",
                                       remaining.size(), importer, state.record_count));
    if (!state.unfinished_ranges.empty()) client.wait_poll_interval(start_ns);
    const size_t count = std::min(remaining.size(), kMaxPolledRangeCount);
    MoveState polled = request_moves(client, std::span(remaining).last(count), importer, move_id);
    if (polled.unfinished_parts.empty() || polled.unfinished_parts != state.unfinished_parts) {
      progress_ns = client.get_monotonic_ns();
    }
    state = std::move(polled);
    remaining.resize(remaining.size() - count);
    remaining.insert(remaining.begin(), state.unfinished_ranges.begin(),
                     state.unfinished_ranges.end());
  }
}

}  // namespace canopy
