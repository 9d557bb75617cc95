// The permission checks that follow those of the kernel. See journal/mount-permissions.md.
//
// The kernel's check counts only for a node that has always been reported with the current mode,
// owner and ACL. Any other is checked against the caller's ids, groups and capabilities.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// Checks `access`, a set of R_OK, W_OK and X_OK, to the node of `request`. Its `attributes` must
// have been current during the system call. Fails with EROFS, EACCES, or as
// read_thread_credentials does.
Status check_node_access(KernelRequest& request, const Attributes& attributes, uint32_t access);
// The same for any `node`, without relying on a check by the kernel.
Status check_access_by_credentials(KernelRequest& request, KernelNodeId node,
                                   const Attributes& attributes, uint32_t access);
// Whether the kernel has the mode and owner of `attributes` for the node of `request`, and they
// grant `access` whatever the caller's supplementary groups and capabilities are.
bool is_access_certain(const KernelRequest& request, const Attributes& attributes, uint32_t access);
// Whether the caller owns an inode with `attributes`, or has CAP_FOWNER for it.
Result<bool> may_act_as_owner(KernelRequest& request, const Attributes& attributes);
// The credentials with which the servers must check `change`. Fails if the caller lacks a
// permission that these cannot express, or as read_thread_credentials does.
Result<Credentials> authorize_change(KernelRequest& request, const Request& change);

}  // namespace canopy::fuse
