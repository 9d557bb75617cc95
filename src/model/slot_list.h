// A compact, exact set of slots: about two bytes each in a directory of a million entries.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "model/key.h"

namespace canopy {

// Slots of one directory.
struct SlotRun {
  std::string placement;
  std::vector<uint32_t> hash_gaps;  // Each slot's hash32, minus that of the previous one.
};
CANOPY_FIELDS(SlotRun, placement, hash_gaps)

// Slots in key order. Each has one entry, which `exporter` has yet to send.
struct SlotList {
  ShardId exporter = 0;
  std::string end;  // Above the keys of its slots, and not above those of the next list.
  std::vector<SlotRun> runs;

  // Both require is_slot(slot).
  bool contains_slot(std::string_view slot) const;
  void remove_slot(std::string_view slot);
  // Visits the slots, or only those of the directory `placement`, until `visit` returns false.
  // Returns whether it never did.
  bool visit_slots(absl::FunctionRef<bool(std::string_view slot)> visit,
                   std::optional<std::string_view> placement = {}) const;
};
CANOPY_RECORD_FIELDS(SlotList, exporter, end, runs)

// Divides ascending slots among lists that are small enough to be logged whole at each change.
class SlotListBuilder {
 public:
  explicit SlotListBuilder(ShardId exporter) : exporter_(exporter) {}

  void add_slot(std::string_view slot);
  uint64_t get_slot_count() const { return slot_count_; }
  std::vector<SlotList> take_lists();

 private:
  void finish_list();

  ShardId exporter_;
  std::vector<SlotList> lists_;
  uint64_t slot_count_ = 0;
  uint32_t last_hash32_ = 0;
};

}  // namespace canopy
