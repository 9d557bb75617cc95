// A shard's part of a directory's mtime: the time of the last change to an entry that it holds.
#pragma once

#include "base/ids.h"
#include "channel/shard_clocks.h"
#include "storage/logged_store.h"

namespace canopy {

struct DirectoryTime {
  std::string placement;
  Nanoseconds time_ns = 0;
};
CANOPY_FIELDS(DirectoryTime, placement, time_ns)

// The value of a record in Table::kDirectoryTime. Only a wrong clock, a restore or a snapshot sets
// more than `time_ns`. See journal/bug-corrected-clock-keeps-directory-mtime.md.
struct DirectoryTimePart {
  Nanoseconds time_ns = 0;  // Never falls, so it determines the ctime. 0 if no entry has changed.
  Nanoseconds corrected_ns = 0;  // If not 0, replaces `time_ns` in the mtime.
  // The restores since the last change. A part with fewer is the later one, whatever its time.
  uint8_t restore_count = 0;
  Era era = 0;  // The snapshots above it have the fields above.
  // The earlier values that snapshots have, each with its own `era`. Encoded, because every create
  // copies it.
  std::string history = {};

  bool operator==(const DirectoryTimePart&) const = default;
  Nanoseconds get_mtime_ns() const { return corrected_ns != 0 ? corrected_ns : time_ns; }
  bool is_empty() const { return time_ns == 0 && history.empty(); }
  // Oldest first, and without `history`. The last one is the current value.
  std::vector<DirectoryTimePart> list_values() const;
  DirectoryTimePart find_snapshot_value(Era number) const;
};
CANOPY_FIELDS(DirectoryTimePart, time_ns, corrected_ns, restore_count, era, history)

struct DirectoryTimeRecord {
  std::string placement;
  DirectoryTimePart part;
};
CANOPY_FIELDS(DirectoryTimeRecord, placement, part)

inline std::string encode_directory_time(const DirectoryTimePart& part) {
  std::string value;
  append_big_endian64(value, part.time_ns);
  if (part.corrected_ns != 0 || part.era != 0) append_big_endian64(value, part.corrected_ns);
  if (part.restore_count != 0 || part.era != 0)
    value.push_back(static_cast<char>(part.restore_count));
  if (part.era != 0) {
    append_encoded(value, part.era);
    value += part.history;
  }
  return value;
}

inline constexpr size_t kDirectoryEraOffset = 2 * sizeof(Nanoseconds) + 1;
inline bool has_era(std::string_view directory_time) {
  return directory_time.size() > kDirectoryEraOffset;
}

inline DirectoryTimePart decode_directory_time(std::string_view value) {
  DirectoryTimePart part{static_cast<Nanoseconds>(load_big_endian64(value.data()))};
  if (value.size() >= 2 * sizeof(Nanoseconds)) {
    part.corrected_ns =
        static_cast<Nanoseconds>(load_big_endian64(value.data() + sizeof(Nanoseconds)));
  }
  if (has_era(value)) {
    Decoder decoder(value.substr(kDirectoryEraOffset));
    decoder.read_into(part.era);
    part.history = decoder.get_remainder();
    value = value.substr(0, kDirectoryEraOffset);
  }
  if (value.size() % sizeof(Nanoseconds) != 0)
    part.restore_count = static_cast<uint8_t>(value.back());
  return part;
}

DirectoryTimePart get_directory_time(const StateStore& state, std::string_view placement);
// Idempotent and commutative.
DirectoryTimePart merge_directory_times(const DirectoryTimePart& left,
                                        const DirectoryTimePart& right);

// Merges `part` into the stored part.
void raise_directory_time(LoggedStore& store, std::string_view placement,
                          const DirectoryTimePart& part);
// The same for a part from a backup.
void restore_directory_time(LoggedStore& store, std::string_view placement, DirectoryTimePart part);
// The same for a part from a handoff.
void import_directory_time(ShardContext& context, std::string_view placement,
                           DirectoryTimePart part);
// For a change of an entry at `time_ns`, in `era`. Alters the times even if they are in the future.
void advance_directory_time(ShardContext& context, std::string_view placement, Nanoseconds time_ns,
                            Era era);
// Erases the stored part, except for what snapshots need of it.
void erase_directory_time(ShardContext& context, std::string_view placement);
// Erases the earlier values that no snapshot needs.
void prune_directory_time(ShardContext& context, std::string_view placement);
// Returns the local part for a stat. If it is in the future and `is_divided`, it would hide the
// changes on other shards, so this stores the current time in it. That involves no inode or lock.
DirectoryTimePart correct_directory_time(ShardContext& context, ShardClocks& clocks,
                                         std::string_view placement, bool is_divided);

}  // namespace canopy
