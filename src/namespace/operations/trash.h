// The parts of unlink, rmdir and rename that serve undelete. See model/trash.h.
#pragma once

#include "namespace/operations/operations.h"

namespace canopy {

// Writes the TrashEntry for `entry` if a policy applies, or if `node` may hold trash entries. Then
// makes its inode `node` separate and gives it a Retention; the caller must write it.
// Must precede prepare_directory_removal, because no read may follow its probe.
Status apply_trash_policy(OperationContext& context, const Node& directory, const Entry& entry,
                          Node& node);
// Fails with EXDEV if the rename would have to change the policy of a whole subtree.
inline Status check_trash_boundary(const Inode& moved, const Inode& new_parent) {
  const bool is_valid = !moved.is_directory() || moved.is_trash_top() ||
                        moved.trash_policy == new_parent.trash_policy;
  return {is_valid ? 0 : EXDEV};
}

}  // namespace canopy
