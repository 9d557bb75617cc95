// Makes the kernel adopt the new mode and owner of a file that is being written, although it
// discards each reply that overlaps a write. See journal/bug-written-file-keeps-old-mode.md.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// Precedes the reply to a getattr with `attributes`. Has no effect if the mount cannot reach the
// file by its path. Fails only with EINTR.
Status refresh_kernel_permissions(KernelRequest& request, const Attributes& attributes);

}  // namespace canopy::fuse
