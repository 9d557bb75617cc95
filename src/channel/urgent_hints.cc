#include "channel/urgent_hints.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint32_t kFanOut = 64;
// Of a larger tree. With one shard per server, its edges then join servers that are neighbors.
constexpr uint32_t kSubtreeSize = 32;
// Routine splits, whose rows are not pushed, grow with the cluster, and each would cost every shard
// a message. In a larger cluster, the last shard collects their rows and broadcasts them together.
constexpr uint32_t kMaxDirectShardCount = 128;
constexpr Nanoseconds kRoutineIntervalNs = 50 * kMillisecond;

}  // namespace

void UrgentHintBroadcaster::announce_range(const KeyRange& range, bool is_pushed) {
  is_pushed_ |= is_pushed;
  ownership_.get_map().visit_rows(range.begin, range.end, [&](const RangeRowView& row) {
    rows_.push_back(row.copy_row());
    return true;
  });
}

void UrgentHintBroadcaster::announce_placement(PathPlacement hint) {
  mark_trace_point("hints.announced_placement");
  is_pushed_ = true;
  recent_placements_.add_placement(hint, context_.clock.get_monotonic_ns());
  placements_.push_back(std::move(hint));
}

void UrgentHintBroadcaster::handle_hints(const UrgentHints& message) {
  unpack_rows(message.hints.rows, [&](const RangeRowView& row) {
    ownership_.learn_hint(row);
    recent_rows_.add_row(row.copy_row(), clocks_.get_logical_time_ms());
    if (message.subtree_size == 0) rows_.push_back(row.copy_row());
  });
  for (const PathPlacement& placement : message.hints.placements)
    recent_placements_.add_placement(placement, context_.clock.get_monotonic_ns());
  if (message.is_pushed) publisher_.queue_hints(message.hints);
  relay_hints(message, /*needs_commit=*/false);
}

Nanoseconds UrgentHintBroadcaster::finish_turn(Nanoseconds now_ns) {
  recent_placements_.erase_expired_placements(now_ns);
  if (rows_.empty() && placements_.empty()) return kNoDeadline;
  const bool is_collected = !is_pushed_ && context_.shard_count > kMaxDirectShardCount;
  if (is_collected && now_ns < next_routine_broadcast_ns_) return next_routine_broadcast_ns_;
  if (is_collected) {
    next_routine_broadcast_ns_ = now_ns + kRoutineIntervalNs;
  } else if (!tokens_.take_token(now_ns)) {
    return tokens_.get_next_token_ns();
  }
  std::ranges::sort(
      rows_, {}, [](const RangeRow& row) -> const auto& { return row.range.begin; });
  std::vector<RangeRowView> views(rows_.size());
  std::ranges::transform(rows_, views.begin(), make_row_view);
  // An overloaded exporter has no packets to spare. Its own subscribers learn the rows from
  // replies.
  publisher_.queue_hints({.placements = placements_});
  UrgentHints message{.hints = {pack_rows(views), std::exchange(placements_, {})},
                      .is_pushed = std::exchange(is_pushed_, false)};
  const bool needs_commit = !views.empty() && !context_.output.are_acquisitions_committed();
  if (const ShardId collector = context_.shard_count - 1;
      is_collected && context_.shard != collector) {
    mark_trace_point("hints.sent_to_collector");
    send_hints(collector, message, needs_commit);
  } else {
    mark_trace_point("hints.broadcast");
    message.subtree_size = context_.shard_count;
    relay_hints(std::move(message), needs_commit);
  }
  rows_.clear();
  return kNoDeadline;
}

void UrgentHintBroadcaster::relay_hints(UrgentHints message, bool needs_commit) {
  const uint32_t size = message.subtree_size;
  const uint32_t step = size <= kFanOut + 1 ? 1 : kSubtreeSize;
  for (uint32_t offset = 1; offset < size; offset += step) {
    message.subtree_size = std::min(step, size - offset);
    send_hints((context_.shard + offset) % context_.shard_count, message, needs_commit);
  }
}

void UrgentHintBroadcaster::send_hints(ShardId shard, const UrgentHints& message,
                                       bool needs_commit) {
  if (needs_commit) {
    messenger_.send_message(shard, message);
  } else {
    messenger_.send_without_commit(shard, message);
  }
}

}  // namespace canopy
