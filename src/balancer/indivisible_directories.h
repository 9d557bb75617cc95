// Keeps cuts out of directories that need none. A cut inside a directory makes its renames
// cross-shard transactions, and its stat and readdir calls gathers.
#pragma once

#include <span>
#include <string_view>

#include "storage/state_store.h"

namespace canopy {

// A directory is listed often if at least one in this many of its samples is a listing.
inline constexpr size_t kMaxSamplesPerListing = 200;

// The most samples with which a directory is indivisible. A small one that is listed often always
// is, because each of its owners would serve every listing.
struct IndivisibleLimits {
  size_t max_sample_count = 0;
  size_t max_small_sample_count = 0;  // For a directory of at most `small_record_count` records.
  uint64_t small_record_count = 0;
};

// Replaces the samples of each indivisible directory that has few samples in subdirectories, and
// those of its entry, with the common prefix of its entry and its subtree. Cut selection treats
// that prefix as one slot. `samples` is and remains sorted.
void collapse_directories(std::span<std::string_view> samples, const IndivisibleLimits& limits,
                          const StateStore& state);

}  // namespace canopy
