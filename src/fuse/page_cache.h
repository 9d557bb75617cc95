// The kernel's cached pages and cached size of regular files.
#pragma once

#include <cstdint>
#include <optional>

namespace canopy::fuse {

// Each call makes the kernel discard the attributes of each reply that is still outstanding.
//
// It waits for page locks, which the kernel holds during a read, a write-back and a write through
// the cache, and for write-backs, which it suspends during a truncation. So the handlers of those
// requests must neither make a call nor wait for a thread that does.
class PageCache {
 public:
  virtual ~PageCache() = default;

  // Writes back and drops the pages that overlap the range. A `length` of 0 has no end.
  virtual void invalidate_pages(uint64_t inode_number, uint64_t offset, uint64_t length) = 0;
  void invalidate_all_pages(uint64_t inode_number) { invalidate_pages(inode_number, 0, 0); }
  // Drops no page, because no file reaches this offset.
  void discard_outstanding_attributes(uint64_t inode_number) {
    invalidate_pages(inode_number, INT64_MAX, 0);
  }
  // Raises the cached size to `size`, then locks the last page, and stores any `last_byte` at
  // `size - 1`.
  virtual void raise_size(uint64_t inode_number, uint64_t size, std::optional<char> last_byte) = 0;
};

}  // namespace canopy::fuse
