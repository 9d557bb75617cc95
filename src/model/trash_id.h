// The id of a TrashEntry: the last part of its key.
#pragma once

#include "base/codec.h"
#include "model/key.h"

namespace canopy {

// The high half identifies the inode, also after a restore has erased the entry.
inline uint64_t make_trash_id(uint64_t inode_number, uint32_t low_half) {
  return hash_name(encode(inode_number)) << 32 | low_half;
}
inline bool is_trash_id_of(uint64_t id, uint64_t inode_number) {
  return id == make_trash_id(inode_number, static_cast<uint32_t>(id));
}

}  // namespace canopy
