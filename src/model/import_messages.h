// The mount call of `canopy import`. See journal/import.md.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "canopy/types.h"
#include "model/file_state.h"

namespace canopy {

inline constexpr size_t kMaxImportedEntryCount = 64;  // Per call.

struct ImportedEntry {
  std::string name;
  uint32_t mode = 0;  // With the file type.
  uint32_t uid = 0;
  uint32_t gid = 0;
  Nanoseconds atime_ns = 0;
  Nanoseconds mtime_ns = 0;
  // Of a regular file. Unless the size is 0, reads fail until the caller has stored the object.
  uint64_t size = 0;
  uint64_t block_count = 0;
  uint64_t device = 0;
  std::string symlink_target;
};
CANOPY_EXTENSIBLE_FIELDS(ImportedEntry, name, mode, uid, gid, atime_ns, mtime_ns, size, block_count,
                         device, symlink_target)

// For root. Adds inodes with the given attributes to one directory, in one transaction. They
// inherit no ACL, and the directory's times do not change. The request's location is the first
// name.
//
// Returns an ImportResult for each entry of a non-empty prefix of `entries`. That prefix ends
// before an entry that fails, that another shard owns, or whose hash32 does not exceed the previous
// one.
struct ImportEntries {
  std::vector<ImportedEntry> entries;
  ObjectId object;  // Of each regular file that is not empty.
};
CANOPY_EXTENSIBLE_FIELDS(ImportEntries, entries, object)

struct ImportResult {
  uint64_t inode_number = 0;  // 0 if the name exists already. Then it is unchanged.
  Handle directory_handle;
  ObjectId object;
};
CANOPY_EXTENSIBLE_FIELDS(ImportResult, inode_number, directory_handle, object)

}  // namespace canopy
