// A compact, exact set of slots: about two bytes each in a directory of a million entries.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "model/key.h"

namespace canopy {

// The tree of a slot is the slot and the subtrees whose placements derive from it. It ends at the
// slot's key with this last byte.
inline constexpr char kSlotTreeEndTag = 3;

// Both require is_slot(slot). `key` may be any byte string.
KeyRange get_slot_tree(std::string_view slot);
inline bool is_in_slot_tree(std::string_view slot, std::string_view key) {
  const size_t tag_offset = slot.size() - 1;
  return key.size() > tag_offset && static_cast<uint8_t>(key[tag_offset]) < kSlotTreeEndTag &&
         key.starts_with(slot.substr(0, tag_offset));
}
// The slots whose trees contain `key`, outermost first.
absl::InlinedVector<std::string, 8> list_enclosing_slots(std::string_view key);

// Slots of one directory.
struct SlotRun {
  std::string placement;
  std::vector<uint32_t> hash_gaps;  // Each slot's hash32, minus that of the previous one.
};
CANOPY_FIELDS(SlotRun, placement, hash_gaps)

// Slots in key order, with disjoint trees. Each has one entry. `exporter` has yet to send the
// entries and the directory times of the trees.
struct SlotList {
  ShardId exporter = 0;
  uint64_t generation = 0;  // Of the handoff.
  std::string end;          // Above the keys of its trees, and not above those of the next list.
  std::vector<SlotRun> runs;

  std::string get_first_slot() const;
  // Whether the tree of a slot contains `key`.
  bool covers_key(std::string_view key) const;
  // That slot. Requires covers_key(key).
  std::string find_slot(std::string_view key) const;
  void remove_slot(std::string_view slot);
  // Removes and returns the slots below `boundary`. Either list may be empty afterwards.
  SlotList take_lower_slots(std::string_view boundary);
  // Visits the slots, or only those of the directory `placement`, until `visit` returns false.
  // Returns whether it never did.
  bool visit_slots(absl::FunctionRef<bool(std::string_view slot)> visit,
                   std::optional<std::string_view> placement = {}) const;
};
CANOPY_RECORD_FIELDS(SlotList, exporter, generation, end, runs)

// Divides ascending slots among lists that are small enough to be logged whole at each change.
class SlotListBuilder {
 public:
  explicit SlotListBuilder(ShardId exporter, uint64_t generation = 0)
      : exporter_(exporter), generation_(generation) {}

  void add_slot(std::string_view slot);
  uint64_t get_slot_count() const { return slot_count_; }
  std::vector<SlotList> take_lists();

 private:
  void finish_list();

  ShardId exporter_;
  uint64_t generation_;
  std::vector<SlotList> lists_;
  uint64_t slot_count_ = 0;
  uint32_t last_hash32_ = 0;
};

}  // namespace canopy
