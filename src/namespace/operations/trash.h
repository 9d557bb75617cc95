// The parts of removals and of the link migration that serve undelete. See model/trash.h.
#pragma once

#include "namespace/operations/operations.h"

namespace canopy {

// Of a removal whose ancestors were unavailable. It expires at once, and the TrashCollector's
// transaction then gives it the longest period that any trash has had.
inline constexpr TrashPolicy kProvisionalPolicy{kRootInodeNumber, 0};

// The policy of the nearest top directory at or above `directory`.
Result<TrashPolicy> find_trash_policy(OperationContext& context, const Node& directory);
// The policy for the removal of `node` from `directory`. May be kProvisionalPolicy.
Result<TrashPolicy> find_removal_policy(OperationContext& context, const Node& directory,
                                        const Node& node);
// The key that move_to_trash prefers for `entry`. The same in every run of a transaction.
inline std::string make_trash_key(const Entry& entry) {
  return make_inode_key(entry.key, hash_name(entry.value));
}
// Writes a TrashEntry for `entry`, and moves its link there. Makes `node` separate; the caller must
// write it.
Status move_to_trash(OperationContext& context, const Node& directory, const Entry& entry,
                     Node& node, const TrashPolicy& policy);

// The inode that `entry`, whose key is `key`, can restore. Fails with ESTALE, but only for an entry
// of release 0.3 or an earlier one, or between a salvage and its repair.
Result<Node> read_trashed_node(Execution& execution, std::string_view key, const TrashEntry& entry);

}  // namespace canopy
