// The notifications that change the kernel's cached pages.
#pragma once

#include <future>

#include "fuse/node_table.h"
#include "fuse/page_cache.h"

namespace canopy::fuse {

struct KernelConnection;

// Needs no request, so its calls may also follow a reply. Thread-safe.
class KernelPageCache : public PageCache {
 public:
  explicit KernelPageCache(KernelConnection& connection) : connection_(connection) {}

  void invalidate_pages(uint64_t inode_number, uint64_t offset, uint64_t length) override;
  void raise_size(uint64_t inode_number, uint64_t size, std::optional<char> last_byte) override;
  // For the handler of a read, whose pages are locked. Returns once the size is raised, or an
  // invalid future if it cannot be. That future is ready only after the reply.
  std::future<void> start_raising_size(uint64_t inode_number, uint64_t size);
  // Returns once the system call that holds the lock of the regular file `file_node` has ended.
  void wait_for_inode_lock(KernelNodeId file_node) const;

 private:
  KernelConnection& connection_;
};

}  // namespace canopy::fuse
