// Overlaps the round trips of small writes to an object on NFS, each of which is a request.
#pragma once

#include <span>
#include <string_view>

#include "fuse/page_baselines.h"

namespace canopy::fuse {

inline constexpr size_t kMaxConcurrentWriteCount = 64;

// Writes at most kMaxConcurrentWriteCount disjoint `ranges` of `bytes`, which begin at `offset`, to
// the file `descriptor`. One system call starts all writes, and none outlasts this function.
// Returns false if one has failed or was short, or if no AIO context is available.
bool write_ranges_concurrently(int descriptor, std::string_view bytes, uint64_t offset,
                               std::span<const ByteRange> ranges);

}  // namespace canopy::fuse
