// The mount calls of `canopy trash`. They check permissions. See model/trash.h.
#pragma once

#include "model/key.h"
#include "model/record.h"

namespace canopy {

// On a directory, for its owner. Makes it the top of a tree or, with 0, gives it the policy of its
// parent. Returns the new TrashPolicy, the attributes and the handle.
struct SetTrashPolicy {
  uint32_t retention_seconds = 0;
};
CANOPY_EXTENSIBLE_FIELDS(SetTrashPolicy, retention_seconds)

// On a directory, for anybody. Gives it the policy of its parent, unless it is the top of a tree.
// Returns the same.
struct InheritTrashPolicy {};

// On a directory. Returns the same.
struct GetTrashPolicy {};

// Scans a bounded number of records for the entries of `directory`, which may be in the trash
// itself. A call on make_trash_cursor() or on the previous `next_cursor`. Needs permission to read
// and search `directory`. Returns TrashPage.
struct ListTrash {
  InodeAddress directory;
  std::string name;  // Empty for all names. One name needs no read permission.
};
CANOPY_EXTENSIBLE_FIELDS(ListTrash, directory, name)

inline Handle make_trash_cursor(std::string_view placement, std::string_view name) {
  const uint64_t hash = name.empty() ? 0 : hash_name(name);
  return encode_handle({0, make_inode_key(make_hash_boundary(placement, hash), 0)});
}

struct ListedTrashEntry {
  std::string key;
  TrashEntry entry;
};
CANOPY_EXTENSIBLE_FIELDS(ListedTrashEntry, key, entry)

struct TrashPage {
  std::vector<ListedTrashEntry> entries;
  Handle next_cursor;        // Empty after the last page.
  uint64_t restored_id = 0;  // Of the removal from which the listed directory was last restored.
};
CANOPY_EXTENSIBLE_FIELDS(TrashPage, entries, next_cursor, restored_id)

// On a new name. Gives it to the inode of the entry `key` of `directory`, and erases that entry.
// Needs the permissions of a rename. Returns the attributes and the handle. Fails with ESTALE if
// the entry or its inode is gone.
struct RestoreTrashEntry {
  InodeAddress directory;
  std::string key;
};
CANOPY_EXTENSIBLE_FIELDS(RestoreTrashEntry, directory, key)

// Erases the entry `key` of `directory`, for the owner of the inode or of `directory`. Fails with
// ESTALE if the entry is gone.
struct PurgeTrashEntry {
  InodeAddress directory;
  std::string key;
};
CANOPY_EXTENSIBLE_FIELDS(PurgeTrashEntry, directory, key)

}  // namespace canopy
