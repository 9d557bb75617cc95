// Makes the kernel adopt a node's new mode and owner, although it discards each reply that overlaps
// a write or another reply. See journal/bug-former-permissions-after-discarded-reply.md.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// Whether this process may use open_by_handle_at(2), which requires CAP_DAC_READ_SEARCH.
bool can_open_by_handle();

// Precedes a reply with the mode and owner of `permissions` for `node`. If they have changed, it
// also drops the kernel's cached ACLs. Without can_open_by_handle, it only covers a file that is
// being written and can be reached by its path. Fails only with EINTR.
Status refresh_kernel_permissions(KernelRequest& request, KernelNodeId node,
                                  const InodePermissions& permissions);

}  // namespace canopy::fuse
