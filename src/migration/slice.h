// Removes the next part of a range from the store.
#pragma once

#include "migration/handoff.h"

namespace canopy {

struct Slice {
  KeyRange range;
  std::string records;  // See Handoff.
  uint64_t record_count = 0;
  std::vector<DirectoryTime> directory_times;
};

// Runs, at least once, before the sharer sets in the slice's range are copied.
using SharerUpdate = absl::FunctionRef<void(const KeyRange&)>;

// The mutation batch that erases, in `range`, the tables of Slice::records.
std::string make_erasing_batch(const KeyRange& range);

// Removes and returns a prefix of `range` that holds about `record_limit` records. Keeps the times
// of the directories that extend beyond the prefix.
Slice extract_slice(LoggedStore& store, const KeyRange& range, uint32_t record_limit,
                    SharerUpdate add_sharers);

}  // namespace canopy
