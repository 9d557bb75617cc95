// Orders the requests that change the state of one open file.
#pragma once

#include <atomic>

#include "fuse/mount_services.h"

namespace canopy::fuse {

// Thread-safe. A request starts only after the previous one has been answered, also if the wait for
// that one was interrupted.
class FileCalls {
 public:
  using Lock = std::unique_lock<std::timed_mutex>;

  FileCalls(const MountServices& mount_services, const KnownInode& inode)
      : services(mount_services),
        inode_number(inode.attributes.inode_number),
        snapshot_handle(is_snapshot_inode_number(inode_number) ? inode.handle : Handle()),
        handle_(inode.handle),
        attributes_(inode.attributes) {}

  // Fails with EINTR.
  Result<Lock> lock_calls(Caller& caller);
  // Executes `request` on the file's handle, and stores the resulting inode in the InodeTable. If
  // the inode no longer exists, the file is lost.
  Result<Response> execute_request(const Lock& lock, Caller& caller, Request request);
  // The same, but fails with ESTALE instead of losing the file.
  Result<Response> try_request(const Lock& lock, Caller& caller, Request request);
  Result<Response> execute_call(const Lock& lock, Caller& caller, const MountCall& call) {
    return execute_request(lock, caller, make_mount_request({}, call));
  }
  const Handle& get_handle(const Lock& /*lock*/) const { return handle_; }
  // Those in the InodeTable, or of the last response if the kernel has no reference.
  Attributes get_attributes() const;

  bool is_lost() const { return is_lost_; }
  // Returns EIO.
  Status mark_lost();

  const MountServices services;
  const uint64_t inode_number;
  const Handle snapshot_handle;  // Empty unless the file is in a snapshot.

 private:
  std::atomic<bool> is_lost_ = false;
  std::timed_mutex mutex_;  // Guards the next two members.
  PendingResponse pending_response_;
  Handle handle_;
  mutable std::mutex attributes_mutex_;  // Guards the next member.
  Attributes attributes_;
};

}  // namespace canopy::fuse
