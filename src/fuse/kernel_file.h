// What a mount can do to the kernel's inode of one open regular file. See
// journal/mount-capabilities.md.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "fuse/metadata_service.h"
#include "fuse/page_ranges.h"

namespace canopy::fuse {

// Thread-safe. This base class stands for a file that the kernel has not opened.
//
// The kernel discards the attributes of a reply to a getattr or lookup if it has changed the inode
// since the request: for another reply, a write, a raised size or any invalidation.
class KernelFile {
 public:
  virtual ~KernelFile() = default;

  // Writes back and removes the pages. Waits for their locks, which the kernel holds during a fill
  // and a cached write, and for their write-backs, which it suspends during a truncation.
  virtual void invalidate_pages(PageRange /*range*/) {}
  // Before Linux 6.16, the write-back of a page ends for the kernel once it has queued a copy.
  virtual bool writes_back_copies() const { return false; }
  // Returns once the mount has executed the write-backs that the kernel has begun. With copies,
  // omits those that another holder of the inode lock suspends (fuse_set_nowrite).
  virtual void wait_for_writebacks() {}
  // Returns once the mount has received the requests that the kernel has queued.
  virtual void wait_for_queued_requests() {}
  virtual void discard_outstanding_attributes() {}
  // Changes no page, and waits for no request. Returns false if no thread is available.
  virtual bool raise_size(uint64_t /*size*/) { return true; }

  // The next four make system calls on the mount's own descriptor of the file. They fail if the
  // mount point no longer leads to the mount. Opening it can wait for the lock of the root
  // directory, so a thread that holds up a locked inode must leave them to start_task.

  virtual std::optional<uint64_t> read_size() { return std::nullopt; }
  // Makes the kernel request the attributes, and replies with the size from `get_size`. Returns
  // once the kernel has discarded that reply, or has applied it and cut its pages at that size.
  virtual bool refresh_size(const std::function<Result<uint64_t>()>& /*get_size*/) { return false; }
  // Starts the write-back of all dirty pages, in large requests.
  virtual bool write_back_pages() { return false; }
  // Runs `action` while no write, truncation, fallocate or change of attributes is in progress.
  virtual bool run_under_inode_lock(const std::function<void()>& /*action*/) { return false; }

  // Runs `task` on a new thread, which keeps `owner` alive. Returns false if it cannot.
  virtual bool start_task(const std::function<void(Caller&)>& /*task*/) { return false; }

  std::weak_ptr<void> owner;
};

}  // namespace canopy::fuse
