// The slots in a shard's rows whose entry a handoff has deferred. See journal/deferred-entries.md.
#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "channel/shard_context.h"
#include "model/slot_list.h"

namespace canopy {

// A missing slot is still inside its handoff: no shard reads or writes it. It has no record but
// that entry. Mirrors the records of Table::kParked with kParkedSlotListPrefix.
class MissingSlots {
 public:
  explicit MissingSlots(LoggedStore& store);

  bool is_empty() const { return lists_.empty(); }
  // The shard that holds the entry, if the slot of `key` is missing.
  std::optional<ShardId> find_exporter(std::string_view key) const;
  // The first `max_count` missing slots that overlap `range`, or those of the directory
  // `placement`.
  std::vector<std::string> list_slots(const KeyRange& range, size_t max_count,
                                      std::optional<std::string_view> placement = {}) const;

  // `lists` are those of a handoff of `range`, in which no slot is missing yet.
  void add_lists(const KeyRange& range, const std::vector<SlotList>& lists);
  // Requires that `slots` are missing.
  void remove_slots(std::span<const std::string> slots);

 private:
  void divide_list(const std::string& boundary);
  void add_list(SlotList list);
  // Erases the list if it is empty.
  void log_list(const std::string& end);

  LoggedStore& store_;
  absl::btree_map<std::string, SlotList, std::less<>> lists_;  // By `end`.
};

}  // namespace canopy
