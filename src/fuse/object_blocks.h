// Tells the blocks that a file occupies from those that XFS lends it while it grows.
#pragma once

#include <cstdint>

namespace canopy::fuse {

// Whether fallocate(2) may have reserved blocks after the end of the file `path`, which is relative
// to `descriptor`, or empty for that itself.
bool may_reserve_past_end(int descriptor, const char* path = "");

// `block_count` without XFS's speculative preallocation, which it releases some time after the
// last close. That may also be the file system of an NFS server.
uint64_t count_lasting_blocks(int descriptor, const char* path, uint64_t size,
                              uint64_t block_count);

}  // namespace canopy::fuse
