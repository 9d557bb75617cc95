// POSIX ACLs in a mount. See docs/acls.md.
//
// The kernel asks for the access ACL during its permission checks.
#pragma once

#include "fuse/kernel/kernel_request.h"
#include "model/acl.h"

namespace canopy::fuse {

// An access ACL, which may be empty, and the attributes of the same version of its inode.
struct AccessAcl {
  Attributes attributes;
  std::string value;
};

// The ACL of `node` that belongs to `attributes`, or to a later version of its inode.
Result<AccessAcl> fetch_access_acl(KernelRequest& request, KernelNodeId node,
                                   Attributes attributes);
// The value of the ACL xattr `name`, for a getxattr(2) or for the kernel's permission check.
Result<std::string> read_acl_xattr(KernelRequest& request, uint64_t inode_number,
                                   std::string_view name);
// Executes `change`, a kSetXattr or kRemoveXattr of an ACL.
Status change_acl_xattr(KernelRequest& request, uint64_t inode_number, Request change);
// Applies the caller's umask to `creation`, so that the parent's default ACL can override it.
Request apply_umask(const KernelRequest& request, Request creation);

}  // namespace canopy::fuse
