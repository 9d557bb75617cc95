#include "channel/range_gossip.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr Nanoseconds kFloodIntervalNs = 10 * kMillisecond;
constexpr Nanoseconds kRepairIntervalNs = 500 * kMillisecond;
constexpr size_t kRepairRowCount = 256;
constexpr size_t kMaxPendingFloodCount = 256;
constexpr size_t kMaxHotRowCount = 32;
constexpr uint64_t kHotRowLifetimeMs = 1000;
// Shards learn a change at different times, so a client may have asked one that did not know it
// yet.
constexpr uint64_t kFloodDurationMs = 10;

}  // namespace

void RangeGossip::announce_range(KeyRange range, bool is_hot) {
  if (is_hot) {
    ownership_.get_map().visit_rows(range.begin, range.end, [&](const RangeRowView& row) {
      hot_rows_.push_back({row.copy_row(), clocks_.get_logical_time_ms()});
      if (hot_rows_.size() > kMaxHotRowCount) hot_rows_.pop_front();
      return true;
    });
  }
  (is_hot ? hot_ranges_ : changed_ranges_).push_back(std::move(range));
}

void RangeGossip::append_hot_rows(uint64_t after_ms, std::vector<RangeRowView>& rows) const {
  const auto first =
      std::partition_point(hot_rows_.begin(), hot_rows_.end(), [&](const HotRow& hot) {
        return hot.logical_time_ms + kFloodDurationMs < after_ms ||
               hot.logical_time_ms + kHotRowLifetimeMs < clocks_.get_logical_time_ms();
      });
  for (auto hot = first; hot != hot_rows_.end(); ++hot) {
    rows.push_back({hot->row.range.begin, hot->row.range.end, hot->row.ownership});
  }
}

void RangeGossip::handle_hints(ShardId sender, const RangeHints& hints) {
  for (const RangeRowView& hint : hints.rows) {
    for (RangeRow& part : ownership_.learn_hint(hint))
      announce_range(std::move(part.range), hints.are_hot);
  }
  if (hints.sequence != 0) {
    messenger_.send_message(sender, RangeHintsAck{hints.epoch, hints.sequence});
  }
}

void RangeGossip::handle_ack(ShardId sender, const RangeHintsAck& ack) {
  const auto neighbor = neighbors_.find(sender);
  if (neighbor == neighbors_.end() || ack.epoch != context_.epoch) return;
  neighbor->second.pending.erase(ack.sequence);
}

void RangeGossip::handle_epoch_change(ShardId shard) {
  const auto neighbor = neighbors_.find(shard);
  if (neighbor == neighbors_.end()) return;
  for (auto& [sequence, hints] : neighbor->second.pending) hints.timer = {};
}

void RangeGossip::handle_disconnect(ShardId shard) {
  const auto neighbor = neighbors_.find(shard);
  if (neighbor == neighbors_.end()) return;
  for (auto& [sequence, hints] : neighbor->second.pending) hints.timer.restart_backoff(context_);
}

Nanoseconds RangeGossip::finish_turn(Nanoseconds now_ns) {
  if (known_shard_count_ != context_.shard_count) reset_neighbors();
  if (!hot_ranges_.empty()) flood_changes(hot_ranges_, true);
  if (!changed_ranges_.empty() && next_flood_ns_ <= now_ns) {
    flood_changes(changed_ranges_, false);
    next_flood_ns_ = now_ns + kFloodIntervalNs;
  }
  if (next_repair_ns_ <= now_ns) {
    if (context_.shard_count > 1) send_repair_page();
    next_repair_ns_ = now_ns + kRepairIntervalNs;
  }
  const Nanoseconds deadline_ns = std::min(next_repair_ns_, send_overdue_hints(now_ns));
  return changed_ranges_.empty() ? deadline_ns : std::min(deadline_ns, next_flood_ns_);
}

void RangeGossip::reset_neighbors() {
  known_shard_count_ = context_.shard_count;
  neighbors_.clear();
  for (uint32_t offset = 1; offset < context_.shard_count; offset *= 2) {
    queue_whole_map(neighbors_[get_neighbor(offset)]);
  }
}

void RangeGossip::queue_whole_map(Neighbor& neighbor) {
  neighbor.pending.clear();
  std::string_view page_begin;
  size_t row_count = 0;
  ownership_.get_map().visit_rows({}, kKeySpaceEnd, [&](const RangeRowView& row) {
    if (++row_count % kRepairRowCount == 0 || row.end == kKeySpaceEnd) {
      neighbor.pending[++last_sequence_].ranges.push_back(
          {std::string(page_begin), std::string(row.end)});
      page_begin = row.end;
    }
    return true;
  });
  neighbor.max_pending_count = neighbor.pending.size() + kMaxPendingFloodCount;
}

RangeHints RangeGossip::make_hints(const std::vector<KeyRange>& ranges, uint64_t sequence) const {
  RangeHints hints{.epoch = context_.epoch, .sequence = sequence};
  for (const KeyRange& range : ranges) {
    ownership_.get_map().visit_rows(range.begin, range.end, [&](const RangeRowView& row) {
      if (hints.rows.empty() || hints.rows.back().begin != row.begin) hints.rows.push_back(row);
      return true;
    });
  }
  return hints;
}

void RangeGossip::flood_changes(std::vector<KeyRange>& ranges, bool are_hot) {
  RangeHints hints = make_hints(ranges, ++last_sequence_);
  hints.are_hot = are_hot;
  for (auto& [shard, neighbor] : neighbors_) {
    messenger_.send_message(shard, hints);
    neighbor.pending[hints.sequence] = {ranges, start_retransmit_timer(context_)};
    if (neighbor.pending.size() > neighbor.max_pending_count) queue_whole_map(neighbor);
  }
  ranges.clear();
}

// Only the oldest message is sent, so an unavailable neighbor costs one message per interval, and
// its acknowledgements pace the rest.
Nanoseconds RangeGossip::send_overdue_hints(Nanoseconds now_ns) {
  Nanoseconds next_deadline_ns = kNoDeadline;
  for (auto& [shard, neighbor] : neighbors_) {
    if (neighbor.pending.empty()) continue;
    auto& [sequence, oldest] = *neighbor.pending.begin();
    if (oldest.timer.deadline_ns <= now_ns) {
      messenger_.send_message(shard, make_hints(oldest.ranges, sequence));
      oldest.timer.record_send(context_);
    }
    next_deadline_ns = std::min(next_deadline_ns, oldest.timer.deadline_ns);
  }
  return next_deadline_ns;
}

void RangeGossip::send_repair_page() {
  RangeHints hints;
  ownership_.get_map().visit_rows(repair_cursor_, kKeySpaceEnd, [&](const RangeRowView& row) {
    hints.rows.push_back(row);
    return hints.rows.size() < kRepairRowCount;
  });
  messenger_.send_message(get_neighbor(repair_offset_), hints);
  repair_cursor_ = hints.rows.back().end;
  if (repair_cursor_ == kKeySpaceEnd) {
    repair_cursor_.clear();
    repair_offset_ = repair_offset_ * 2 < context_.shard_count ? repair_offset_ * 2 : 1;
  }
}

}  // namespace canopy
