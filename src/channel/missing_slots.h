// The slots in a shard's rows whose entry a handoff has deferred. See journal/deferred-entries.md.
#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "channel/shard_context.h"
#include "model/slot_list.h"

namespace canopy {

// The tree of a missing slot is still inside its handoff: no shard reads or writes it. It has no
// records but entries and directory times. Mirrors the records of Table::kParked with
// kParkedSlotListPrefix.
class MissingSlots {
 public:
  explicit MissingSlots(LoggedStore& store);

  bool is_empty() const { return lists_.empty(); }
  // The list that covers `key`, or null. Valid until the next change.
  const SlotList* find_list(std::string_view key) const;
  // The shard that holds `key`, if that is in the tree of a missing slot.
  std::optional<ShardId> find_exporter(std::string_view key) const {
    const SlotList* list = find_list(key);
    return list != nullptr ? std::optional(list->exporter) : std::nullopt;
  }
  // The first `max_count` missing slots whose trees overlap `range`, or those of the directory
  // `placement`.
  std::vector<std::string> list_slots(const KeyRange& range, size_t max_count,
                                      std::optional<std::string_view> placement = {}) const;

  // Removes `arrived_slots`, which are missing, and adds `lists`, in whose intervals no other slot
  // is missing.
  void replace_slots(std::span<const std::string> arrived_slots, std::span<const SlotList> lists);

 private:
  void add_list(SlotList list, std::vector<std::string>& changed_ends);

  LoggedStore& store_;
  absl::btree_map<std::string, SlotList, std::less<>> lists_;  // By `end`.
};

}  // namespace canopy
