// The id of a TrashEntry, which is the last part of its key, and reserved ids of trees.
#pragma once

#include "base/codec.h"
#include "model/inode_number.h"
#include "model/key.h"

namespace canopy {

// The TrashPolicy::tree of a removed directory whose policy holds the period of its own removal.
// Release 0.2 left the policy unchanged, so it may be that of an unfinished `enable`.
inline constexpr uint64_t kRemovedDirectoryTree = UINT64_MAX;

// In the Retention of a file whose names several users have removed, TrashPolicy::tree is a Bloom
// filter of those users. Its shard bits belong to no shard, so it is no inode number.
inline constexpr uint64_t kUserSetTag = (1U << kInodeShardBits) - 2;

inline bool is_user_set(uint64_t tree) { return tree % (1U << kInodeShardBits) == kUserSetTag; }
// The union of two sets is their bitwise OR.
inline uint64_t make_user_set(uint32_t uid) {
  constexpr int kFilterBitCount = 64 - kInodeShardBits;
  uint64_t set = kUserSetTag;
  uint64_t hash = hash_name(encode(uid));
  for (int index = 0; index < 4; ++index, hash /= kFilterBitCount)
    set |= uint64_t{1} << (kInodeShardBits + hash % kFilterBitCount);
  return set;
}

inline uint64_t get_trash_id(std::string_view key) {
  return load_big_endian64(split_record_key(key).suffix.data());
}

// The high half identifies the inode, also after a restore has erased the entry.
inline uint64_t make_trash_id(uint64_t inode_number, uint32_t low_half) {
  return hash_name(encode(inode_number)) << 32 | low_half;
}
inline bool is_trash_id_of(uint64_t id, uint64_t inode_number) {
  return id == make_trash_id(inode_number, static_cast<uint32_t>(id));
}

}  // namespace canopy
