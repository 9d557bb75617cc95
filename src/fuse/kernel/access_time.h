// The mount option relatime. The kernel never sets the atime of a FUSE inode (S_NOATIME).
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// For an open with `flags`, which stands for its reads: those of cached pages send no request.
// Like a read on a local file system, it ignores a failure to set the atime.
void record_access(KernelRequest& request, uint64_t inode_number, int flags);

}  // namespace canopy::fuse
