// Undelete. See docs/trash.md and journal/trash.md.
//
// Removing a name from a directory with a TrashPolicy writes a TrashEntry into the slot of that
// name, and gives the inode a Retention, with which it outlives its last link. Each shard expires
// and evicts these two independently, so either can exist without the other. An entry is
// reachable only through its directory, so the removal of a directory lasts as long as its entries.
#pragma once

#include "base/codec.h"
#include "base/ids.h"

namespace canopy {

inline constexpr uint32_t kSecondsPerDay = 86'400;
inline constexpr uint32_t kMaxRetentionSeconds = 3650 * kSecondsPerDay;

// A part of each directory's inode. Equal to the parent's, unless `tree` is the directory itself.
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
  // A directory's period includes that of its entries. `tree` is 0 for a directory that only those
  // keep, and a set of users in some Retentions (model/trash_id.h).
  TrashPolicy policy;

  Nanoseconds get_expiry_ns() const { return time_ns + policy.retention_seconds * kSecond; }
};
CANOPY_EXTENSIBLE_FIELDS(Removal, time_ns, uid, policy)

// An existing directory has one, with an `entry_count` of 0, while entries in it may last longer
// than its policy implies.
struct Retention {
  Removal removal;  // The one that expires last.
  // The inode's entries since `first_time_ns` that were neither restored nor purged. An earlier
  // entry has outlived its own Retention.
  uint64_t entry_count = 0;
  Nanoseconds first_time_ns = 0;
};
CANOPY_EXTENSIBLE_FIELDS(Retention, removal, entry_count, first_time_ns)

}  // namespace canopy
