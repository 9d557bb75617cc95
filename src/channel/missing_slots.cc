#include "channel/missing_slots.h"

#include <absl/container/btree_set.h>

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

std::optional<ShardId> MissingSlots::find_exporter(std::string_view key) const {
  const auto entry = lists_.upper_bound(key);
  if (entry == lists_.end()) return std::nullopt;
  const std::string_view slot = round_down_to_boundary(key);
  if (!is_slot(slot) || !entry->second.contains_slot(slot)) return std::nullopt;
  return entry->second.exporter;
}

std::vector<std::string> MissingSlots::list_slots(const KeyRange& range, size_t max_count,
                                                  std::optional<std::string_view> placement) const {
  std::vector<std::string> slots;
  const std::string_view begin = round_down_to_boundary(range.begin);
  const auto add_slot = [&](std::string_view slot) {
    if (slot >= range.end || slots.size() == max_count) return false;
    if (slot >= begin) slots.emplace_back(slot);
    return true;
  };
  for (auto entry = lists_.upper_bound(begin); entry != lists_.end(); ++entry) {
    if (!entry->second.visit_slots(add_slot, placement) || entry->first >= range.end) break;
  }
  return slots;
}

void MissingSlots::add_lists(const KeyRange& range, const std::vector<SlotList>& lists) {
  if (!lists.empty()) divide_list(range.begin);
  for (const SlotList& list : lists) add_list(list);
}

void MissingSlots::remove_slots(std::span<const std::string> slots) {
  absl::btree_set<std::string> changed_ends;
  for (const std::string& slot : slots) {
    const auto entry = lists_.upper_bound(slot);
    CHECK_INVARIANT(entry != lists_.end(), "slot={} is not missing", format_key(slot));
    entry->second.remove_slot(slot);
    changed_ends.insert(entry->first);
  }
  for (const std::string& end : changed_ends) log_list(end);
}

// A range between two slots of one list can leave this shard, and return with lists of its own.
void MissingSlots::divide_list(const std::string& boundary) {
  const auto entry = lists_.upper_bound(boundary);
  if (entry == lists_.end()) return;
  std::vector<std::string> lower_slots;
  entry->second.visit_slots([&](std::string_view slot) {
    if (slot < boundary) lower_slots.emplace_back(slot);
    return slot < boundary;
  });
  SlotListBuilder builder(entry->second.exporter);
  for (const std::string& slot : lower_slots) builder.add_slot(slot);
  remove_slots(lower_slots);
  for (SlotList& list : builder.take_lists()) add_list(std::move(list));
}

void MissingSlots::add_list(SlotList list) {
  const std::string end = list.end;
  const bool is_new = lists_.emplace(end, std::move(list)).second;
  CHECK_INVARIANT(is_new, "two slot lists have end={}", format_key(end));
  log_list(end);
}

void MissingSlots::log_list(const std::string& end) {
  const std::string key = std::string(kParkedSlotListPrefix) + end;
  const auto entry = lists_.find(end);
  if (!entry->second.runs.empty())
    return store_.put_record(Table::kParked, key, encode(entry->second));
  store_.erase_record(Table::kParked, key);
  lists_.erase(entry);
}

}  // namespace canopy
