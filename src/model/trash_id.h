// The id of a TrashEntry, which is the last part of its key, and a reserved id of a tree.
#pragma once

#include "base/codec.h"
#include "model/key.h"

namespace canopy {

// The TrashPolicy::tree of a removed directory whose policy holds the period of its own removal.
// Release 0.2 leaves the policy unchanged, so it may be that of an unfinished `enable`.
inline constexpr uint64_t kRemovedDirectoryTree = UINT64_MAX;

// The high half identifies the inode, also after a restore has erased the entry.
inline uint64_t make_trash_id(uint64_t inode_number, uint32_t low_half) {
  return hash_name(encode(inode_number)) << 32 | low_half;
}
inline bool is_trash_id_of(uint64_t id, uint64_t inode_number) {
  return id == make_trash_id(inode_number, static_cast<uint32_t>(id));
}

}  // namespace canopy
