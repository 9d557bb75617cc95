#include "balancer/range_holds.h"

#include <absl/algorithm/container.h>

namespace canopy {
namespace {

// Outlasts the interval at which a running `canopy subtree move` renews its hold.
constexpr Nanoseconds kOverloadedOperatorHoldNs = 50 * kMillisecond;
// A search of all holds would make the import of a move with thousands of ranges quadratic.
constexpr size_t kMaxSearchedHoldCount = 256;

}  // namespace

RangeSet::RangeSet(std::vector<KeyRange> ranges) {
  absl::c_sort(ranges,
               [](const auto& left, const auto& right) { return left.begin < right.begin; });
  for (KeyRange& range : ranges) {
    if (ranges_.empty() || ranges_.back().end < range.begin) {
      ranges_.push_back(std::move(range));
    } else if (ranges_.back().end < range.end) {
      ranges_.back().end = std::move(range.end);
    }
  }
}

void RangeSet::add_range(KeyRange range) {
  ranges_.push_back(std::move(range));
  *this = RangeSet(std::move(ranges_));
}

std::vector<KeyRange>::const_iterator RangeSet::find_first_ending_after(
    std::string_view key) const {
  return absl::c_partition_point(ranges_, [&](const KeyRange& range) { return range.end <= key; });
}

std::vector<KeyRange> RangeSet::subtract_from(KeyRange range) const {
  std::vector<KeyRange> parts;
  for (auto member = find_first_ending_after(range.begin);
       member != ranges_.end() && member->begin < range.end; ++member) {
    if (range.begin < member->begin) parts.push_back({range.begin, member->begin});
    range.begin = member->end;
  }
  if (range.begin < range.end) parts.push_back(std::move(range));
  return parts;
}

bool RangeSet::contains_key(std::string_view key) const {
  const auto range = find_first_ending_after(key);
  return range != ranges_.end() && range->begin <= key;
}

bool RangeSet::overlaps_range(const KeyRange& range) const {
  const auto member = find_first_ending_after(range.begin);
  return member != ranges_.end() && member->begin < range.end;
}

void RangeHolds::add_hold(const KeyRange& range, MoveReason reason, Nanoseconds now_ns) {
  if (now_ns >= next_expiry_ns_) {
    std::erase_if(holds_,
                  [&](const Hold& hold) { return !is_binding(hold, Urgency::kMerge, now_ns); });
    next_expiry_ns_ = now_ns + settings_.idle_interval_ns;
  }
  // The handoffs of a migration share a hold.
  const size_t first_index = holds_.size() - std::min(holds_.size(), kMaxSearchedHoldCount);
  for (size_t index = holds_.size(); index-- > first_index;) {
    Hold& hold = holds_[index];
    if (hold.reason == reason && hold.range.begin <= range.begin && range.begin <= hold.range.end) {
      hold.range.end = std::max(hold.range.end, range.end);
      hold.started_ns = now_ns;
      return;
    }
  }
  holds_.push_back({range, reason, now_ns});
}

bool RangeHolds::is_binding(const Hold& hold, Urgency urgency, Nanoseconds now_ns) const {
  const Nanoseconds age_ns = now_ns - hold.started_ns;
  if (hold.reason == MoveReason::kOperator) {
    return age_ns <
           (urgency == Urgency::kOverload ? kOverloadedOperatorHoldNs : settings_.operator_hold_ns);
  }
  const bool is_hot = is_hot_move(hold.reason);
  if (urgency == Urgency::kMerge)
    return age_ns < (is_hot ? settings_.merge_hold_ns : settings_.long_window_ns);
  return urgency == Urgency::kImbalance && is_hot && age_ns < settings_.long_window_ns;
}

bool RangeHolds::has_recent_import(const KeyRange& range, Nanoseconds now_ns) const {
  return absl::c_any_of(holds_, [&](const Hold& hold) {
    return is_hot_move(hold.reason) && is_binding(hold, Urgency::kImbalance, now_ns) &&
           hold.range.overlaps_range(range);
  });
}

bool RangeHolds::has_heat_import_since(const KeyRange& range, Nanoseconds time_ns) const {
  return absl::c_any_of(holds_, [&](const Hold& hold) {
    return hold.reason == MoveReason::kHeat && hold.started_ns >= time_ns &&
           hold.range.overlaps_range(range);
  });
}

std::vector<KeyRange> RangeHolds::list_pinned_ranges() const {
  std::vector<KeyRange> ranges;
  state_.scan_table(Table::kPin, "", [&](std::string_view /*key*/, std::string_view value) {
    ranges.push_back(decode<Pin>(value).range);
    return true;
  });
  return ranges;
}

RangeSet RangeHolds::collect_blocked_ranges(Urgency urgency, Nanoseconds now_ns) const {
  std::vector<KeyRange> ranges = list_pinned_ranges();
  for (const Hold& hold : holds_) {
    if (is_binding(hold, urgency, now_ns)) ranges.push_back(hold.range);
  }
  for (const Export& migration : host_.get_exports()) ranges.push_back(migration.range);
  return RangeSet(std::move(ranges));
}

}  // namespace canopy
