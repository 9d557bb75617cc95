// The handlers of FUSE requests.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

void add_name_handlers(fuse_lowlevel_ops& handlers);
void add_attribute_handlers(fuse_lowlevel_ops& handlers);
void add_directory_handlers(fuse_lowlevel_ops& handlers);
void add_file_handlers(fuse_lowlevel_ops& handlers);
void add_content_handlers(fuse_lowlevel_ops& handlers);
void add_lock_handlers(fuse_lowlevel_ops& handlers);

// From the open to the release, fuse_file_info::fh points into the DescriptionTable. A release can
// follow any reply at once, so a handler must not use the result after its reply.
template <typename Description>
Description& get_description(const fuse_file_info* info) {
  return *reinterpret_cast<Description*>(info->fh);  // NOLINT(performance-no-int-to-ptr)
}

// Waits until the mount ends, whatever signal the calling process receives.
class UninterruptibleCaller : public Caller {
 public:
  explicit UninterruptibleCaller(fuse_session* session) : session_(session) {}
  bool is_interrupted(bool /*is_repeatable*/) override {
    return fuse_session_exited(session_) != 0;
  }

 private:
  fuse_session* session_;
};

// The R_OK, W_OK and X_OK bits that an open with `flags` needs.
uint32_t get_open_access(int flags);
// KernelRequest::check_access with the attributes that the kernel has just checked.
Status check_open_access(KernelRequest& request, uint64_t inode_number, uint32_t access);
// ftruncate(2), or without `info` truncate(2). See OpenFile::set_size for `may_be_rollback`.
Status truncate_inode(KernelRequest& request, uint64_t inode_number, uint64_t size,
                      fuse_file_info* info, bool may_be_rollback);
// Without an object, only the cluster knows whether the file has grown.
Status refresh_unopened_file(KernelRequest& request, const OpenFile& file);

}  // namespace canopy::fuse
