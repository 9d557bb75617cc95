#include "channel/range_gossip.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr Nanoseconds kFloodIntervalNs = 10 * kMillisecond;
constexpr Nanoseconds kRepairIntervalNs = 500 * kMillisecond;
constexpr size_t kRepairRowCount = 256;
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

void RangeGossip::handle_hints(const RangeHints& hints) {
  for (const RangeRowView& hint : hints.rows) {
    for (RangeRow& part : ownership_.learn_hint(hint))
      announce_range(std::move(part.range), hints.are_hot);
  }
}

Nanoseconds RangeGossip::finish_turn(Nanoseconds now_ns) {
  if (!hot_ranges_.empty()) flood_changes(hot_ranges_, true);
  if (!changed_ranges_.empty() && next_flood_ns_ <= now_ns) {
    flood_changes(changed_ranges_, false);
    next_flood_ns_ = now_ns + kFloodIntervalNs;
  }
  if (next_repair_ns_ <= now_ns) {
    if (context_.shard_count > 1) send_repair_page();
    next_repair_ns_ = now_ns + kRepairIntervalNs;
  }
  return changed_ranges_.empty() ? next_repair_ns_ : std::min(next_repair_ns_, next_flood_ns_);
}

void RangeGossip::flood_changes(std::vector<KeyRange>& ranges, bool are_hot) {
  RangeHints hints{.are_hot = are_hot};
  for (const KeyRange& range : ranges) {
    ownership_.get_map().visit_rows(range.begin, range.end, [&](const RangeRowView& row) {
      if (hints.rows.empty() || hints.rows.back().begin != row.begin) hints.rows.push_back(row);
      return true;
    });
  }
  ranges.clear();
  for (uint32_t offset = 1; offset < context_.shard_count; offset *= 2) {
    messenger_.send_message(get_neighbor(offset), hints);
  }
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
