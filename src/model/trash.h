// Undelete. See docs/trash.md and journal/trash-links.md.
//
// A removal below the top directory of a trash moves the name's link (model/link.h) to a TrashEntry
// in the slot of that name. The inode lasts as long as it has any link. An entry is reachable only
// through its directory, so a removed directory is itself kept until it holds no entry.
#pragma once

#include "base/codec.h"
#include "base/ids.h"
#include "model/key.h"

namespace canopy {

inline constexpr uint32_t kSecondsPerDay = 86'400;
inline constexpr uint32_t kDefaultRetentionSeconds = 7 * kSecondsPerDay;
inline constexpr uint32_t kMaxRetentionSeconds = 3650 * kSecondsPerDay;

// Stored only in the top directory. See namespace/policy_lookup.h.
struct TrashPolicy {
  uint64_t tree = 0;  // The inode number of the top directory; 0 if nothing is kept.
  uint32_t retention_seconds = 0;

  bool operator==(const TrashPolicy&) const = default;
  bool is_enabled() const { return tree != 0; }
};
CANOPY_EXTENSIBLE_FIELDS(TrashPolicy, tree, retention_seconds)

// One removal of a name.
struct Removal {
  Nanoseconds time_ns = 0;  // The new ctime of the inode.
  uint32_t uid = 0;         // Of the caller.
  TrashPolicy policy;       // Not enabled for a directory that only its entries keep.

  bool operator==(const Removal&) const = default;
  Nanoseconds get_expiry_ns() const { return time_ns + policy.retention_seconds * kSecond; }
};
CANOPY_EXTENSIBLE_FIELDS(Removal, time_ns, uid, policy)

// The last part of the key of a TrashEntry.
inline uint64_t get_trash_id(std::string_view key) {
  return load_big_endian64(split_record_key(key).suffix.data());
}

}  // namespace canopy
