// The mount calls of the trash. See model/trash.h.
#pragma once

#include "model/key.h"
#include "model/record.h"

namespace canopy {

// On a directory, for its owner. Makes it the top of a tree or, with 0, a part of its parent's
// tree. Returns the TrashPolicy that then applies in it.
struct SetTrashPolicy {
  uint32_t retention_seconds = 0;
};
CANOPY_EXTENSIBLE_FIELDS(SetTrashPolicy, retention_seconds)

// On a directory. Returns the TrashPolicy that applies in it.
struct GetTrashPolicy {};

// Scans a bounded number of records of `directory`, which may be in the trash itself. A call on
// `directory`, or else on make_key_handle(cursor). Needs permission to read and search `directory`.
// Returns TrashPage and the directory's attributes.
struct ListTrash {
  Handle directory;
  std::string name;      // Empty for all names. One name needs no read permission.
  std::string cursor;    // Empty, or the previous `next_cursor`.
  QuotaId quota_id = 0;  // For a shard. Requests ListedTrashEntry::charge.
};
CANOPY_EXTENSIBLE_FIELDS(ListTrash, directory, name, cursor, quota_id)

// What an inode adds to the trash of one quota.
struct TrashCharge {
  uint64_t byte_count = 0;
  uint32_t entry_count = 0;  // Its trash entries in the quota. Only a purge of all frees the bytes.
  Nanoseconds ctime_ns = 0;
  bool has_live_name = false;  // Outside the quota.
};
CANOPY_EXTENSIBLE_FIELDS(TrashCharge, byte_count, entry_count, ctime_ns, has_live_name)

// For a shard. Returns the TrashCharge of the inode at `address`.
struct GetTrashCharge {
  InodeAddress address;
  QuotaId quota_id = 0;
};
CANOPY_EXTENSIBLE_FIELDS(GetTrashCharge, address, quota_id)

// Routes a call to the owner of the record key `key`.
inline Handle make_key_handle(std::string key) { return encode_handle({0, std::move(key)}); }

struct ListedTrashEntry {
  std::string key;
  TrashEntry entry;
  Handle handle;                      // Of a directory.
  std::optional<TrashCharge> charge;  // Only if the page has covered the inode's key too.
};
CANOPY_EXTENSIBLE_FIELDS(ListedTrashEntry, key, entry, handle, charge)

struct ListedChild {
  std::string name;
  Handle handle;  // Empty for a symlink.
};
CANOPY_EXTENSIBLE_FIELDS(ListedChild, name, handle)

// A name and its removals are read together, so a directory that is being removed is in a page.
struct TrashPage {
  std::vector<ListedTrashEntry> entries;
  std::vector<ListedChild> children;  // The subdirectories, and a symlink with ListTrash::name.
  std::string next_cursor;            // Empty after the last page.
  uint64_t restored_id = 0;  // Of the removal from which the listed directory was last restored.
};
CANOPY_EXTENSIBLE_FIELDS(TrashPage, entries, children, next_cursor, restored_id)

// On a new name. Moves the link of the entry `key` of `directory` there. Needs the permissions of
// a rename. Returns the attributes and the handle. Fails with ESTALE if the entry is gone.
struct RestoreTrashEntry {
  Handle directory;
  std::string key;
};
CANOPY_EXTENSIBLE_FIELDS(RestoreTrashEntry, directory, key)

// Removes the entry `key` of `directory` and its link, for the owner of the inode or of
// `directory`. Returns a bool: false if the call must be repeated, because it has searched only a
// part of a removed directory for entries. Fails with ENOTEMPTY if it finds one, with ESTALE if the
// entry `key` is gone, and with EINPROGRESS during the link migration.
struct PurgeTrashEntry {
  Handle directory;
  std::string key;
};
CANOPY_EXTENSIBLE_FIELDS(PurgeTrashEntry, directory, key)

// The same for a shard's TrashCollector, if the entry is still that of `removal`.
struct CollectTrashEntry {
  std::string key;
  Removal removal;
};
CANOPY_EXTENSIBLE_FIELDS(CollectTrashEntry, key, removal)

// For a shard. Clears InodeLinks::has_old_retention of the inode at `key`, and erases the inode if
// nothing else keeps it. Fails with EINPROGRESS during the link migration.
struct ReleaseOldRetention {
  std::string key;
};
CANOPY_EXTENSIBLE_FIELDS(ReleaseOldRetention, key)

}  // namespace canopy
