#include "channel/range_gossip.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr Nanoseconds kFloodIntervalNs = 10 * kMillisecond;
constexpr Nanoseconds kRepairIntervalNs = 500 * kMillisecond;
constexpr size_t kRepairRowCount = 256;

}  // namespace

void RangeGossip::handle_hints(const RangeHints& hints) {
  for (const RangeRowView& hint : hints.rows) {
    for (RangeRow& part : ownership_.learn_hint(hint)) announce_range(std::move(part.range));
  }
}

Nanoseconds RangeGossip::finish_turn(Nanoseconds now_ns) {
  if (!changed_ranges_.empty() && next_flood_ns_ <= now_ns) {
    flood_changes();
    next_flood_ns_ = now_ns + kFloodIntervalNs;
  }
  if (next_repair_ns_ <= now_ns) {
    if (context_.shard_count > 1) send_repair_page();
    next_repair_ns_ = now_ns + kRepairIntervalNs;
  }
  return changed_ranges_.empty() ? next_repair_ns_ : std::min(next_repair_ns_, next_flood_ns_);
}

void RangeGossip::flood_changes() {
  RangeHints hints;
  for (const KeyRange& range : changed_ranges_) {
    ownership_.get_map().visit_rows(range.begin, range.end, [&](const RangeRowView& row) {
      if (hints.rows.empty() || hints.rows.back().begin != row.begin) hints.rows.push_back(row);
      return true;
    });
  }
  changed_ranges_.clear();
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
