#include "channel/range_gossip.h"

#include <algorithm>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kMinBroadcastIntervalNs = 10 * kMillisecond;
constexpr Nanoseconds kBroadcastIntervalPerShardNs = 150 * kMicrosecond;
constexpr Nanoseconds kRepairIntervalNs = 500 * kMillisecond;
constexpr size_t kRepairRowCount = 256;
constexpr size_t kRepairKeyBytes = 16 << 10;  // A repair page is sent even on a congested link.
constexpr size_t kMaxPendingBroadcastCount = 256;

}  // namespace

void RangeGossip::announce_range(const KeyRange& range) {
  ownership_.get_map().visit_rows(range.begin, range.end, [&](const RangeRowView& row) {
    changes_.push_back({row.copy_row(), context_.shard_count});
    return true;
  });
}

void RangeGossip::handle_hints(ShardId sender, const RangeHints& hints) {
  for (const RangeRowView& hint : hints.rows) {
    std::vector<RangeRow> parts = ownership_.learn_hint(hint);
    if (hints.is_broadcast) parts = {hint.copy_row()};
    for (RangeRow& part : parts) {
      changes_.push_back({std::move(part), hints.subtree_size, /*is_committed=*/true});
    }
  }
  if (hints.sequence != 0) {
    messenger_.send_message(sender, RangeHintsAck{hints.epoch, hints.sequence});
  }
}

void RangeGossip::handle_ack(ShardId sender, const RangeHintsAck& ack) {
  const auto entry = neighbors_.find(sender);
  if (entry == neighbors_.end() || ack.epoch != context_.epoch) return;
  Neighbor& neighbor = entry->second;
  neighbor.max_acknowledged_sequence = std::max(neighbor.max_acknowledged_sequence, ack.sequence);
  if (neighbor.pending.erase(ack.sequence) > 0 || neighbor.pending.empty()) return;
  // This answers a query.
  PendingHints& oldest = neighbor.pending.begin()->second;
  if (neighbor.needs_transmission(oldest)) oldest.timer.deadline_ns = 0;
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
  if (!changes_.empty() && next_broadcast_ns_ <= now_ns) {
    // The rate of changes grows with the cluster, and every shard receives each. The interval grows
    // alike, so that batches grow instead of the number of messages.
    next_broadcast_ns_ = now_ns + std::max(kMinBroadcastIntervalNs,
                                           context_.shard_count * kBroadcastIntervalPerShardNs);
    broadcast_changes();
  }
  if (next_repair_ns_ <= now_ns) {
    if (context_.shard_count > 1) send_repair_page();
    next_repair_ns_ = now_ns + kRepairIntervalNs;
  }
  return std::min({changes_.empty() ? kNoDeadline : next_broadcast_ns_, next_repair_ns_,
                   send_overdue_hints(now_ns)});
}

void RangeGossip::reset_neighbors() {
  known_shard_count_ = context_.shard_count;
  neighbors_.clear();
  const std::vector<KeyRange> pages = list_pages();
  for (uint32_t offset = 1; offset < context_.shard_count; offset *= 2) {
    Neighbor& neighbor = neighbors_[get_neighbor(offset)];
    neighbor.offset = offset;
    queue_pages(neighbor, pages);
  }
}

std::vector<KeyRange> RangeGossip::list_pages() const {
  std::vector<KeyRange> pages;
  std::string_view page_begin;
  size_t row_count = 0;
  ownership_.get_map().visit_rows({}, kKeySpaceEnd, [&](const RangeRowView& row) {
    if (++row_count % kRepairRowCount == 0 || row.end == kKeySpaceEnd) {
      pages.push_back({std::string(page_begin), std::string(row.end)});
      page_begin = row.end;
    }
    return true;
  });
  return pages;
}

void RangeGossip::queue_pages(Neighbor& neighbor, const std::vector<KeyRange>& pages) {
  neighbor.pending.clear();
  for (const KeyRange& page : pages) neighbor.pending[++last_sequence_].page = page;
  neighbor.max_pending_count = neighbor.pending.size() + kMaxPendingBroadcastCount;
}

RangeHints RangeGossip::make_hints(const PendingHints& pending, uint64_t sequence,
                                   uint32_t subtree_size) const {
  RangeHints hints{.epoch = context_.epoch,
                   .sequence = sequence,
                   .subtree_size = subtree_size,
                   .is_broadcast = !pending.broadcast_rows.empty()};
  for (const RangeRow& row : pending.broadcast_rows) {
    hints.rows.push_back(make_row_view(row));
  }
  if (hints.is_broadcast) return hints;
  ownership_.get_map().visit_rows(pending.page.begin, pending.page.end,
                                  [&](const RangeRowView& row) {
                                    hints.rows.push_back(row);
                                    return true;
                                  });
  return hints;
}

void RangeGossip::broadcast_changes() {
  const std::vector<Change> changes = std::exchange(changes_, {});
  for (auto& [shard, neighbor] : neighbors_) {
    std::vector<RangeRow> rows;
    uint32_t subtree_size = 0;
    bool are_committed = true;
    for (const Change& change : changes) {
      if (change.subtree_size <= neighbor.offset) continue;
      rows.push_back(change.row);
      subtree_size =
          std::clamp(change.subtree_size - neighbor.offset, subtree_size, neighbor.offset);
      are_committed &= change.is_committed;
    }
    if (rows.empty()) continue;
    PendingHints& pending = neighbor.pending[++last_sequence_];
    pending = {{}, std::move(rows), start_retransmit_timer(context_), last_sequence_};
    const RangeHints hints = make_hints(pending, last_sequence_, subtree_size);
    if (are_committed) {
      messenger_.send_without_commit(shard, hints);
    } else {
      messenger_.send_message(shard, hints);
    }
    if (neighbor.pending.size() > neighbor.max_pending_count) queue_pages(neighbor, list_pages());
  }
}

// Only the oldest message is sent, so an unavailable neighbor costs one message per interval, and
// its acknowledgements pace the rest. A message that may still be queued on a slow link is not
// repeated: an empty one queries whether it was lost.
Nanoseconds RangeGossip::send_overdue_hints(Nanoseconds now_ns) {
  Nanoseconds next_deadline_ns = kNoDeadline;
  for (auto& [shard, neighbor] : neighbors_) {
    if (neighbor.pending.empty()) continue;
    auto& [sequence, oldest] = *neighbor.pending.begin();
    if (oldest.timer.deadline_ns <= now_ns) {
      if (neighbor.needs_transmission(oldest)) {
        messenger_.send_message(shard, make_hints(oldest, sequence, neighbor.offset));
        oldest.sent_sequence = last_sequence_;
      } else {
        messenger_.send_message(shard,
                                RangeHints{.epoch = context_.epoch, .sequence = ++last_sequence_});
      }
      oldest.timer.record_send(context_);
    }
    next_deadline_ns = std::min(next_deadline_ns, oldest.timer.deadline_ns);
  }
  return next_deadline_ns;
}

void RangeGossip::send_repair_page() {
  RangeHints hints{.subtree_size = repair_offset_};
  size_t key_bytes = 0;
  ownership_.get_map().visit_rows(repair_cursor_, kKeySpaceEnd, [&](const RangeRowView& row) {
    hints.rows.push_back(row);
    key_bytes += row.begin.size() + row.end.size();
    return hints.rows.size() < kRepairRowCount && key_bytes < kRepairKeyBytes;
  });
  messenger_.send_message(get_neighbor(repair_offset_), hints);
  repair_cursor_ = hints.rows.back().end;
  if (repair_cursor_ == kKeySpaceEnd) {
    repair_cursor_.clear();
    repair_offset_ = repair_offset_ * 2 < context_.shard_count ? repair_offset_ * 2 : 1;
  }
}

}  // namespace canopy
