#include "channel/missing_slots.h"

#include <algorithm>

namespace canopy {

MissingSlots::MissingSlots(LoggedStore& store) : store_(store) {
  const KeyRange keys = get_prefix_range(kParkedSlotListPrefix);
  store.get_state().scan_range(Table::kParked, keys.begin, keys.end,
                               [&](std::string_view, std::string_view value) {
                                 const auto list = decode<SlotList>(value);
                                 lists_.emplace(list.end, list);
                                 return true;
                               });
}

const SlotList* MissingSlots::find_list(std::string_view key) const {
  const auto entry = lists_.upper_bound(key);
  return entry != lists_.end() && entry->second.covers_key(key) ? &entry->second : nullptr;
}

std::vector<std::string> MissingSlots::list_slots(const KeyRange& range, size_t max_count,
                                                  std::optional<std::string_view> placement) const {
  std::vector<std::string> slots;
  const auto add_slot = [&](std::string_view slot) {
    if (slot >= range.end || slots.size() == max_count) return false;
    if (slot >= range.begin || is_in_slot_tree(slot, range.begin)) slots.emplace_back(slot);
    return true;
  };
  for (auto entry = lists_.upper_bound(range.begin); entry != lists_.end(); ++entry) {
    if (!entry->second.visit_slots(add_slot, placement) || entry->first >= range.end) break;
  }
  return slots;
}

void MissingSlots::replace_slots(std::span<const std::string> arrived_slots,
                                 std::span<const SlotList> lists) {
  std::vector<std::string> changed_ends;
  for (const std::string& slot : arrived_slots) {
    const auto entry = lists_.upper_bound(slot);
    CHECK_INVARIANT(entry != lists_.end(), "slot={} is not missing", format_key(slot));
    entry->second.remove_slot(slot);
    if (changed_ends.empty() || changed_ends.back() != entry->first)
      changed_ends.push_back(entry->first);
    if (entry->second.runs.empty()) lists_.erase(entry);
  }
  for (const SlotList& list : lists) {
    // The new list can lie between two slots of another one.
    if (const auto entry = lists_.upper_bound(list.get_first_slot()); entry != lists_.end()) {
      if (SlotList lower = entry->second.take_lower_slots(list.end); !lower.runs.empty()) {
        changed_ends.push_back(entry->first);
        if (entry->second.runs.empty()) lists_.erase(entry);
        add_list(std::move(lower), changed_ends);
      }
    }
    add_list(list, changed_ends);
  }
  std::ranges::sort(changed_ends);
  changed_ends.erase(std::unique(changed_ends.begin(), changed_ends.end()), changed_ends.end());
  for (const std::string& end : changed_ends) {
    const std::string key = std::string(kParkedSlotListPrefix) + end;
    if (const auto entry = lists_.find(end); entry != lists_.end()) {
      store_.put_record(Table::kParked, key, encode(entry->second));
    } else {
      store_.erase_record(Table::kParked, key);
    }
  }
}

void MissingSlots::add_list(SlotList list, std::vector<std::string>& changed_ends) {
  const std::string& end = changed_ends.emplace_back(list.end);
  const bool is_new = lists_.emplace(end, std::move(list)).second;
  CHECK_INVARIANT(is_new, "two slot lists have end={}", format_key(end));
}

}  // namespace canopy
