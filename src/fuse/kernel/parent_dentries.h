// Keeps ".." right in an open or working directory that another mount has moved.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// The kernel resolves ".." through its dentries, and only a lookup of a directory's new path moves
// its dentry. This makes that lookup for each outdated dentry that `path` ascends from, starting at
// `request.node`. Fails with ESTALE if the kernel does not move one, and with ENOENT if a directory
// has left the mounted subtree.
Status update_parent_dentries(KernelRequest& request, std::string path);
// For a getattr of an unknown call, which may continue with "..". Only a directory that has ever
// been renamed, and whose `attributes` have a new ctime, costs a request. Fails only with EINTR.
Status update_dentry_if_moved(KernelRequest& request, const Attributes& attributes);
// As update_parent_dentries, for the target of `symlink`, which is the node of `request`, and the
// rest of the path, if the caller follows it. Succeeds also if a dentry cannot be moved.
Status update_symlink_ancestors(KernelRequest& request, const KnownInode& symlink);
// The st_ino for the entry ".." of the request's listing. Without `listed_parent`, that of the
// parent of its dentry: a request for the current parent would depend on the shard of that inode.
uint64_t get_parent_inode_number(const KernelRequest& request, const KnownInode& directory,
                                 std::optional<uint64_t> listed_parent);

}  // namespace canopy::fuse
