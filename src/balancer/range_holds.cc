#include "balancer/range_holds.h"

#include <absl/algorithm/container.h>

namespace canopy {
namespace {

// Outlasts the interval at which a running `canopy subtree move` renews its hold.
constexpr Nanoseconds kOverloadedOperatorHoldNs = 50 * kMillisecond;
constexpr size_t kMaxPromptlyIndexedPinCount = 1024;

}  // namespace

// The handoffs of a migration share a hold.
void RangeHolds::add_hold(const KeyRange& range, MoveReason reason, Nanoseconds now_ns) {
  if (now_ns >= next_expiry_ns_) {
    for (auto& [held_reason, holds] : holds_)
      holds.erase_before(get_min_binding_time(held_reason, Urgency::kMerge, now_ns));
    next_expiry_ns_ = now_ns + settings_.idle_interval_ns;
  }
  holds_[reason].add_range(range, now_ns);
}

void RangeHolds::record_added_pin(const KeyRange& range) {
  if (pinned_keys_) pinned_keys_->add_range(range);
}

Nanoseconds RangeHolds::get_min_binding_time(MoveReason reason, Urgency urgency,
                                             Nanoseconds now_ns) const {
  Nanoseconds duration_ns = 0;
  if (reason == MoveReason::kOperator) {
    duration_ns =
        urgency == Urgency::kOverload ? kOverloadedOperatorHoldNs : settings_.operator_hold_ns;
  } else if (urgency == Urgency::kMerge) {
    duration_ns = is_hot_move(reason) ? settings_.merge_hold_ns : settings_.long_window_ns;
  } else if (urgency == Urgency::kImbalance && is_hot_move(reason)) {
    duration_ns = settings_.long_window_ns;
  }
  return now_ns - duration_ns + 1;
}

bool RangeHolds::has_recent_import(const KeyRange& range, Nanoseconds now_ns) const {
  return absl::c_any_of(holds_, [&](const auto& holds) {
    return is_hot_move(holds.first) &&
           holds.second.overlaps_range(
               range, get_min_binding_time(holds.first, Urgency::kImbalance, now_ns));
  });
}

bool RangeHolds::has_heat_import_since(const KeyRange& range, Nanoseconds time_ns) const {
  const auto holds = holds_.find(MoveReason::kHeat);
  return holds != holds_.end() && holds->second.overlaps_range(range, time_ns);
}

const RangeSet& RangeHolds::get_pinned_keys(Nanoseconds now_ns) const {
  const bool is_outdated =
      pin_removal_ns_ && (state_.get_record_count(Table::kPin) <= kMaxPromptlyIndexedPinCount ||
                          now_ns - *pin_removal_ns_ >= settings_.idle_interval_ns);
  if (pinned_keys_ && !is_outdated) return *pinned_keys_;
  pin_removal_ns_.reset();
  RangeSet& keys = pinned_keys_.emplace();
  state_.scan_table(Table::kPin, "", [&](std::string_view /*key*/, std::string_view value) {
    keys.add_range(decode<Pin>(value).range);
    return true;
  });
  return keys;
}

std::optional<KeyRange> RangeHolds::find_first_blocker(KeyRange range, Urgency urgency,
                                                       Nanoseconds now_ns) const {
  std::optional<KeyRange> first;
  const auto add_blocker = [&](std::optional<KeyRange> blocker) {
    if (!blocker) return;
    range.end = std::max(range.begin, blocker->begin);
    first = std::move(blocker);
  };
  add_blocker(get_pinned_keys(now_ns).find_first_overlap(range));
  for (const auto& [reason, holds] : holds_)
    add_blocker(holds.find_first_overlap(range, get_min_binding_time(reason, urgency, now_ns)));
  for (const Export& migration : host_.get_exports()) {
    if (migration.range.overlaps_range(range)) add_blocker(migration.range);
  }
  return first;
}

std::vector<KeyRange> RangeHolds::list_movable_parts(KeyRange range, Urgency urgency,
                                                     size_t max_count, Nanoseconds now_ns) const {
  std::vector<KeyRange> parts;
  while (range.begin < range.end && parts.size() < max_count) {
    const KeyRange blocker =
        find_first_blocker(range, urgency, now_ns).value_or(KeyRange{range.end, range.end});
    if (range.begin < blocker.begin) parts.push_back({range.begin, blocker.begin});
    range.begin = blocker.end;
  }
  return parts;
}

}  // namespace canopy
