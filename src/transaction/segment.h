// Reads of a directory's entries. A segment is a run of its name hashes that one shard owns.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "channel/shard_transport.h"
#include "transaction/transaction.h"

namespace canopy {

enum class QueryKind : uint8_t {
  kRecord = 0,       // The value of one record, as a segment with one entry.
  kTime = 1,         // The time of the last change to any entry.
  kEmptiness = 2,    // Any one entry.
  kPage = 3,         // Up to `limit` entries from `first_hash`.
  kPartialPage = 4,  // The same from one segment, so it never pauses writes.
  kDirectory = 6,    // The address of a directory (transaction/directory_locator.h).
};

struct Query {
  QueryKind kind = QueryKind::kRecord;
  // A record key for kRecord, the first key for kDirectory, otherwise the directory's placement.
  std::string key;
  uint64_t first_hash = 0;
  uint32_t limit = 0;
  // For kDirectory.
  std::string end_key;
  std::string placement;
  bool checks_trash = false;  // For kEmptiness.
  Era snapshot = 0;           // Unless 0, the number of the snapshot that it reads.

  auto operator<=>(const Query&) const = default;
  bool is_addressed_to_key() const {
    return kind == QueryKind::kRecord || kind == QueryKind::kDirectory;
  }
  bool is_page() const { return kind == QueryKind::kPage || kind == QueryKind::kPartialPage; }
  // A page that continues a listing ends with its first segment.
  bool needs_all_segments() const {
    return !is_addressed_to_key() && kind != QueryKind::kPartialPage && first_hash == 0;
  }
};
CANOPY_EXTENSIBLE_FIELDS(Query, kind, key, first_hash, limit, end_key, placement, checks_trash,
                         snapshot)

struct ScannedEntry {
  uint64_t hash = 0;
  std::string name;
  std::string value;

  bool operator==(const ScannedEntry&) const = default;
};
CANOPY_FIELDS(ScannedEntry, hash, name, value)

// One shard's atomic answer to a query.
struct Segment {
  uint64_t first_hash = 0;
  uint64_t last_hash = 0;
  Nanoseconds time_ns = 0;
  std::vector<ScannedEntry> entries;
  std::optional<uint64_t> next_hash;  // Of the first entry beyond the limit.
  std::optional<uint64_t>
      locked_hash;              // Of the first locked name, from which entries are in doubt.
  bool may_hold_trash = false;  // Only with Query::checks_trash.
  // With `time_ns`, the fields of a DirectoryTimePart.
  Nanoseconds corrected_ns = 0;
  uint8_t restore_count = 0;

  bool operator==(const Segment&) const = default;
  size_t count_bytes() const;
};
CANOPY_EXTENSIBLE_FIELDS(Segment, first_hash, last_hash, time_ns, entries, next_hash, locked_hash,
                         may_hold_trash, corrected_ns, restore_count)

struct EntryLock {
  std::string key;
  TransactionId holder;
};
CANOPY_FIELDS(EntryLock, key, holder)

// Reads the owned hashes [first_hash, last_hash]. Sets `locks` to the locks on names in the part
// that was read, except for those of `reader`. A kTime query corrects a local directory time that
// is in the future.
Segment read_segment(ShardTransport& transport, const Query& query, uint64_t first_hash,
                     uint64_t last_hash, const TransactionId& reader,
                     std::vector<EntryLock>& locks);

// The first missing slots whose entries `segment` lacks: enough to fill it, and to find the entry
// after it. The segment is valid only if there is none.
std::vector<std::string> list_missing_slots(ShardTransport& transport, const Query& query,
                                            const Segment& segment);

enum class Consistency : uint8_t {
  kAtomic,       // The result held at one instant while the segments were read.
  kUnconfirmed,  // It held if the directory did not change meanwhile.
  kInDoubt,      // It depends on a locked name.
};

struct DirectoryScan {
  Consistency consistency = Consistency::kAtomic;
  Nanoseconds time_ns = 0;
  std::vector<ScannedEntry> entries;
  uint64_t next_hash = 0;  // 0 if no entry follows.
  bool may_hold_trash = false;
  Nanoseconds mtime_ns = 0;  // Differs from `time_ns` if that is in the future.
};

// Combines `segments`, which are sorted and cover what `query` needs.
DirectoryScan merge_segments(const Query& query, std::vector<Segment> segments);

}  // namespace canopy
