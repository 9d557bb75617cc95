// Stores scattered bytes in a local object through a mapping of it. See
// journal/mount-page-writeback.md.
#pragma once

#include <span>
#include <string_view>

#include "fuse/page_baselines.h"

namespace canopy::fuse {

// Stores the ascending `ranges` of `bytes`, which begin at `offset`, in the file `descriptor`, with
// one atomic instruction per aligned 64-bit word. Changes no other byte, and never the size.
// Returns false, possibly after some of the stores, if the file has been truncated, the storage
// fails, or the descriptor expires.
bool store_ranges(int descriptor, std::string_view bytes, uint64_t offset,
                  std::span<const ByteRange> ranges);

// Async-signal-safe. Redirects the remaining stores of this thread's store_ranges to anonymous
// memory. Returns false if there is no such call, or if the kernel refuses.
bool revoke_mapped_stores();

}  // namespace canopy::fuse
