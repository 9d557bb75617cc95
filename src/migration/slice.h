// Removes the next part of a range from the store.
#pragma once

#include "migration/handoff.h"

namespace canopy {

struct Slice {
  KeyRange range;
  std::string records;  // See Handoff.
  uint64_t record_count = 0;
  std::vector<DirectoryTimeRecord> time_records;
  std::vector<SlotList> deferred_slots;
  uint64_t deferred_count = 0;
};

// Listing this many slots takes as long as moving one record.
inline constexpr uint64_t kDeferredSlotsPerRecord = 32;

struct SliceLimits {
  uint64_t record_count = 0;
  uint64_t table_bytes = 0;  // Of the records of each table.
};

// Runs, at least once, before the sharer sets in the slice's range are copied.
using SharerUpdate = absl::FunctionRef<void(const KeyRange&)>;

// The mutation batch that erases, in `range`, the tables of Slice::records.
std::string make_erasing_batch(const KeyRange& range);

// Removes and returns a prefix of `range` that is about as large as `limits` allow. Keeps the times
// of the directories that extend beyond the prefix.
Slice extract_slice(LoggedStore& store, const KeyRange& range, const SliceLimits& limits,
                    SharerUpdate add_sharers);
// The same, but lists each slot whose only record is the entry of a file, and leaves that entry in
// the store. Changes nothing and returns std::nullopt if the prefix has no such slot.
std::optional<Slice> extract_deferring_slice(ShardContext& context, const KeyRange& range,
                                             const SliceLimits& limits, SharerUpdate add_sharers);

}  // namespace canopy
