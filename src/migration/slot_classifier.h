// Decides which records of a range a message carries, and which slots it only lists.
#pragma once

#include <span>

#include "migration/handoff.h"

namespace canopy {

// Scanning this many entries takes as long as moving one record.
inline constexpr uint64_t kDeferredSlotsPerRecord = 32;

struct SliceLimits {
  uint64_t record_count = 0;  // Also the most entries that the tree of a listed slot may have.
  uint64_t table_bytes = 0;   // Of the records of each table.
};

struct ClassifiedEntries {
  std::vector<KeyValue> copied_entries;
  std::vector<SlotList> deferred_slots;
  uint64_t deferred_count = 0;  // The entries in the trees of `deferred_slots`.
};

// Lists the outermost slots in `range` that have one entry, and whose trees are small and contain
// none of the sorted `required_keys`. Copies the other entries. Lowers `range.end` to a slot once
// `limits` are reached.
ClassifiedEntries classify_range(const StateStore& state, SlotListBuilder builder,
                                 const SliceLimits& limits,
                                 std::span<const std::string> required_keys, KeyRange& range);
// The same for all of `tree`, a prefix of the tree of a listed slot that contains `required_keys`.
// At least the entry of that slot is copied. Ignores the further keys once `limits` are reached.
ClassifiedEntries classify_tree(const StateStore& state, SlotListBuilder builder,
                                const SliceLimits& limits,
                                std::span<const std::string> required_keys, const KeyRange& tree);

// The directory times in `range` outside the trees of `deferred_slots`. Lowers `range.end` if
// there are more than `max_count`.
std::vector<DirectoryTimeRecord> list_directory_times(const StateStore& state,
                                                      std::span<const SlotList> deferred_slots,
                                                      uint64_t max_count, KeyRange& range);

}  // namespace canopy
