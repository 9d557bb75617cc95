// Turns records of different ages into one directory tree. Performs no I/O.
#pragma once

#include <map>

#include "client/admin/protocol_state.h"

namespace canopy {

struct TreeRepair {
  std::map<std::string, std::string, std::less<>> writes;  // By record key. Empty erases.
  std::vector<FsckProblem> problems;                       // Each says what the writes do about it.
};

// Returns std::nullopt for a directory time, and for an invalid record, which fsck reports.
std::optional<Record> try_decode_record(Table table, std::string_view key, std::string_view value);

// Calls `scan` up to five times, which must visit the same records each time. Erases only names
// that lead nowhere and older copies of an inode; what has no path is linked into a new lost+found
// directory. After any subset of the writes, another call completes the repair. Ignores invalid
// records. New directories get inode numbers above the counter `allocated_inode_count`.
// Trash entries get a lost directory back only with `has_lost_records`, because they also outlast
// its purge or expiry. A lost session table gets `data_directory_id`, unless that is 0. A directory
// that has lost its ancestors gets the longest retention period in the records, or
// `retention_bound_seconds` if that is longer.
TreeRepair plan_tree_repair(absl::FunctionRef<void(NamespaceVisitor)> scan,
                            uint64_t allocated_inode_count = 0, bool has_lost_records = false,
                            uint64_t data_directory_id = 0, uint32_t retention_bound_seconds = 0);

}  // namespace canopy
