// The calls and the record of the link migration, which gives the names of releases 0.1 to 0.3
// their links (model/link.h). Only a shard may make these calls, and each is idempotent.
#pragma once

#include "model/key.h"

namespace canopy {

struct LinkMigrationProgress {
  std::string cursor;          // Every name before this key has a link.
  uint64_t scanned_count = 0;  // Of records.
  uint64_t recorded_count = 0;
};
CANOPY_EXTENSIBLE_FIELDS(LinkMigrationProgress, cursor, scanned_count, recorded_count)

// Holds a LinkMigrationProgress while the migration runs. In the root's inode, each step would
// revoke grants.
inline std::string make_link_migration_key() { return make_inode_key(get_root_inode_key(), 0); }

// Scans a bounded number of records from `cursor`. Returns UnrecordedNames.
struct ListUnrecordedNames {
  std::string cursor;
};
CANOPY_EXTENSIBLE_FIELDS(ListUnrecordedNames, cursor)

struct UnrecordedNames {
  std::vector<std::string> keys;  // Also the locked keys, whose values are in doubt.
  std::string next_cursor;
  uint64_t scanned_count = 0;
};
CANOPY_EXTENSIBLE_FIELDS(UnrecordedNames, keys, next_cursor, scanned_count)

// Gives the name at `key` a link, if it has none. Sets Response::created if it does so.
struct RecordLink {
  std::string key;
};
CANOPY_EXTENSIBLE_FIELDS(RecordLink, key)

// Stores `progress` if its cursor is beyond the stored one, and finishes the migration if that is
// kKeySpaceEnd. Returns the resulting LinkMigrationProgress.
struct AdvanceLinkMigration {
  LinkMigrationProgress progress;
};
CANOPY_EXTENSIBLE_FIELDS(AdvanceLinkMigration, progress)

}  // namespace canopy
