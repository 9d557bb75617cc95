// Sealed trees, which are unrelated to the sealing of a replica in a failover.
//
// Each inode of a sealed tree has a *mark*, Attributes::sealed_tree, and no operation changes a
// marked inode or the names of a marked directory. A command sets the marks from the top directory
// downward and clears them upward, so the parent of a marked inode is marked, and a command that
// has crashed leaves nothing that the next one does not find. See journal/sealed-trees.md.
#pragma once

#include <vector>

#include "model/file_state.h"

namespace canopy {

// Each state follows the previous one, cyclically. In addition, kMarking follows every state but
// kSealed, and kRevoking follows every state but kUnsealed. kUnsealed also follows itself, which
// cancels a command that has read the version and is about to set kMarking.
enum class TreeSealState : uint8_t {
  kUnsealed = 0,
  kMarking = 1,    // Marks may be set.
  kSealed = 2,     // Sessions may become holders, which cache the tree and the path to it.
  kRevoking = 3,   // The holders are dropping their caches.
  kUnmarking = 4,  // There is no holder, and marks may be cleared.
};

// A part of each directory's inode.
struct TreeSeal {
  TreeSealState state = TreeSealState::kUnsealed;  // Of the tree whose top is this directory.
  uint64_t version = 0;  // Unique for each assignment of `state`; 0 before the first.
  // The subdirectories that are the top of a tree or above one. While there is one, this directory
  // keeps its name, mode and owner.
  uint32_t sealed_child_count = 0;

  bool operator==(const TreeSeal&) const = default;
  bool is_top() const { return state != TreeSealState::kUnsealed; }
  bool contains_tree() const { return is_top() || sealed_child_count > 0; }
};
CANOPY_EXTENSIBLE_FIELDS(TreeSeal, state, version, sealed_child_count)

}  // namespace canopy
