#include "fuse/kernel/kernel_page_cache.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <array>

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

void KernelPageCache::invalidate_pages(uint64_t inode_number, uint64_t offset, uint64_t length) {
  const KernelNodeId file_node = connection_.nodes.find_file_node(inode_number);
  const std::shared_ptr<OpenFile> file = connection_.file_system.files.find_file(inode_number);
  const bool is_writable = file && file->writable_description_count > 0;
  if (is_writable) file->pages.begin_invalidation();
  fuse_lowlevel_notify_inval_inode(connection_.session, file_node, offset, length);
  if (is_writable) file->pages.end_invalidation();
  // Before Linux 6.16, that does not wait for a write-back that had already begun.
  if (!file || file->writable_description_count == 0 || !file->pages.may_have_pages()) return;
  connection_.receiver.wait_for_queued_requests(connection_.session, file_node);
  file->writebacks.wait_for_writebacks(offset, length);
}

void KernelPageCache::raise_size(uint64_t inode_number, uint64_t size, char last_byte) {
  fuse_bufvec bytes{.count = 1, .buf = {{.size = 1, .mem = &last_byte}}};
  fuse_lowlevel_notify_store(connection_.session, connection_.nodes.find_file_node(inode_number),
                             size - 1, &bytes, FUSE_BUF_NO_SPLICE);
}

// This takes the lock, and then fails with ENOTDIR, which libfuse would print.
void KernelPageCache::wait_for_inode_lock(KernelNodeId file_node) const {
  struct {
    fuse_out_header header;
    fuse_notify_inval_entry_out body;
    std::array<char, 2> name{'-'};
  } message{.header = {.error = FUSE_NOTIFY_INVAL_ENTRY},
            .body = {.parent = file_node, .namelen = 1}};
  message.header.len = sizeof message.header + sizeof message.body + message.name.size();
  std::ignore = write(fuse_session_fd(connection_.session), &message, message.header.len);
}

}  // namespace canopy::fuse
