// Removes the next part of a range from the store.
#pragma once

#include "migration/slot_classifier.h"

namespace canopy {

struct Slice {
  KeyRange range;
  std::string records;  // See Handoff.
  uint64_t record_count = 0;
  std::vector<DirectoryTimeRecord> time_records;
  std::vector<SlotList> deferred_slots;
  uint64_t deferred_count = 0;
};

// Runs, at least once, before the sharer sets in the slice's range are copied.
using SharerUpdate = absl::FunctionRef<void(const KeyRange&)>;

// The mutation batch that erases, in `range`, the tables of Slice::records.
std::string make_erasing_batch(const KeyRange& range);

// Removes and returns a prefix of `range` that is about as large as `limits` allow. Keeps the times
// of the directories that extend beyond the prefix.
Slice extract_slice(LoggedStore& store, const KeyRange& range, const SliceLimits& limits,
                    SharerUpdate add_sharers);
// The same, but lists the slots whose trees are small and have only entries and directory times,
// and leaves those in the store. Changes nothing and returns std::nullopt if there is no such slot.
std::optional<Slice> extract_deferring_slice(ShardContext& context, const KeyRange& range,
                                             uint64_t generation, const SliceLimits& limits,
                                             SharerUpdate add_sharers);

}  // namespace canopy
