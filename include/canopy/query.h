// Queries of a directory tree, which run on the servers. See docs/queries.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "canopy/types.h"

namespace canopy {

inline constexpr size_t kMaxGlobSize = 512;

// The bit of EntryFilter::type_mask for the file type in `mode`, such as S_IFREG.
constexpr uint32_t get_type_bit(uint32_t mode) { return 1U << (mode >> 12 & 15); }

// An entry matches if it meets every condition that is set. A file that a mount is writing counts
// as modified now.
struct EntryFilter {
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  uint32_t type_mask = 0;  // Bits from get_type_bit; 0 for every type.
  std::string name_glob;   // For the last component; empty for every name.
  std::optional<uint64_t> larger_than_bytes;
  std::optional<int64_t> older_than_ns;     // The age of the mtime, by the cluster's clock.
  std::optional<int64_t> changed_since_ns;  // The lowest ctime, since the Unix epoch.
};

struct FindOptions {
  EntryFilter filter;
  bool includes_attributes = false;
  // Removes each match that still matches, and returns only those. Removes a directory only if it
  // is then empty, and never the top directory.
  bool removes_matches = false;
};

struct FoundEntry {
  std::string path;
  int error = 0;  // If not 0, `path` could not be read or removed. The query continues.
  // The inode number and the file type. With FindOptions::includes_attributes, also the other
  // fields of stat(2), and `writer_count`.
  Attributes attributes;
};

enum class UsageGrouping : uint8_t { kNone, kUser, kGroup, kAge, kDirectory };

struct UsageRow {
  uint64_t key = 0;         // The uid, the gid, or the lower bound of the age in seconds.
  std::string path;         // For UsageGrouping::kDirectory.
  uint64_t file_count = 0;  // Includes the directories.
  uint64_t directory_count = 0;
  uint64_t byte_count = 0;  // The sizes of the regular files, holes included. Saturates.

  bool operator==(const UsageRow&) const = default;
};

struct TreeUsage {
  UsageRow total;
  std::vector<UsageRow> rows;      // Sorted by key or path. They add up to `total`.
  std::vector<FoundEntry> errors;  // What the report omits.
};

}  // namespace canopy
