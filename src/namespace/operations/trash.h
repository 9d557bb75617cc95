// The parts of unlink, rmdir and rename that serve undelete. See model/trash.h.
#pragma once

#include "namespace/operations/operations.h"

namespace canopy {

// Writes the TrashEntry for `entry`. Makes its inode `node` separate and gives it a Retention; the
// caller must then pass it to drop_link. Must precede prepare_directory_removal, because no read
// may follow its probe.
Status add_trash_entry(OperationContext& context, const Node& directory, const Entry& entry,
                       Node& node);
// The same if a policy applies. The top of a tree is kept by its own policy.
inline Status apply_trash_policy(OperationContext& context, const Node& directory,
                                 const Entry& entry, Node& node) {
  const bool is_kept = directory.inode.trash_policy.is_enabled() || node.inode.is_trash_top();
  return is_kept ? add_trash_entry(context, directory, entry, node) : Status{};
}
// Fails with EXDEV if the rename would have to change the policy of a whole subtree.
inline Status check_trash_boundary(const Inode& moved, const Inode& new_parent) {
  const bool is_valid = !moved.is_directory() || moved.is_trash_top() ||
                        moved.trash_policy == new_parent.trash_policy;
  return {is_valid ? 0 : EXDEV};
}

}  // namespace canopy
