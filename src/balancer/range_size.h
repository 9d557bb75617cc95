// The size of a range, for the policies that balance memory. It counts entries, separate inodes,
// links, trash entries and versions. No function takes time that is linear in the size.
#pragma once

#include "storage/state_store.h"

namespace canopy {

uint64_t measure_shard_size(const StateStore& state);
uint64_t measure_range_size(const StateStore& state, const KeyRange& range);

// The key of the record that follows `rank` others in `range`, or else `range.end`.
std::string find_key_in_range(const StateStore& state, const KeyRange& range, uint64_t rank);
// The key of a record that follows at most `max_rank` others from `begin` on. kKeySpaceEnd implies
// that at most `max_rank` records remain. Faster than find_key_in_range.
std::string find_probe_key(const StateStore& state, std::string_view begin, uint64_t max_rank);

// The bytes in `range` that count toward the shard's trash limit, from a sample of its records.
uint64_t estimate_trash_bytes(const StateStore& state, const KeyRange& range);

}  // namespace canopy
