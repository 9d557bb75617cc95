// Root squash in the calls that the kernel decides alone: access, chdir, connect, a watch and the
// open of a FIFO. Their only request is a getattr, so the mount must refuse that.
// See journal/bug-watch-and-connect-are-not-checked.md.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// Whether such a call can give root or group 0 a use of the inode that others lack. The kernel must
// then not cache `attributes`.
bool needs_root_squash(const KernelRequest& request, const Attributes& attributes);
// Precedes the reply to a getattr whose path is not predicted. If the purpose of the getattr is
// unknown too, requires every use that the kernel may grant to the unsquashed ids.
Status check_root_squash(KernelRequest& request, const Attributes& attributes);

}  // namespace canopy::fuse
