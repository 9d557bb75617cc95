// What snapshots store about a record. See journal/snapshots.md.
//
// The era of an operation is the highest snapshot number that its deciding shard has seen. Snapshot
// N holds the operations of the eras below N.
#pragma once

#include <algorithm>
#include <vector>

#include "model/key.h"

namespace canopy {

using Era = uint32_t;

// The snapshots for which a shard keeps old values. It includes every one that exists.
struct RetainedSnapshots {
  Era era = 0;
  Era known_era = 0;         // Each number above it counts as retained.
  std::vector<Era> numbers;  // Up to `known_era`, ascending.

  bool operator==(const RetainedSnapshots&) const = default;
  bool is_empty() const { return numbers.empty() && known_era == era; }
  // Whether a retained snapshot has a value that was written in `begin` and replaced in `end`.
  bool needs_value(Era begin, Era end) const {
    if (end > std::max(begin, known_era)) return true;
    const auto next = std::ranges::upper_bound(numbers, begin);
    return next != numbers.end() && *next <= end;
  }
};
CANOPY_RECORD_FIELDS(RetainedSnapshots, era, known_era, numbers)

// A value of Table::kEntry or Table::kInode may start with a stamp: this tag and the era of its
// write. One without a stamp is in every snapshot.
inline constexpr char kStampTag = 0x46;

// These two throw DecodeError.
inline Era get_record_era(std::string_view value) {
  return value.starts_with(kStampTag) ? Decoder(value.substr(1)).read<Era>() : 0;
}
inline std::string_view remove_stamp(std::string_view value) {
  if (!value.starts_with(kStampTag)) return value;
  Decoder decoder(value.substr(1));
  decoder.read<Era>();
  if (decoder.is_at_end()) throw DecodeError("a stamp precedes no record");
  return decoder.get_remainder();
}
inline std::string add_stamp(Era era, std::string_view value) {
  return encode(static_cast<uint8_t>(kStampTag), era).append(remove_stamp(value));
}

// A key of Table::kVersion, whose value is the stamped one that a write in `end_era` has replaced.
// Zeros pad the record key, so that no range boundary separates the two keys.
struct VersionKey {
  std::string_view record_key;
  Era end_era = 0;
};

inline std::string make_version_key(std::string_view record_key, Era end_era) {
  const KeyParts parts = split_record_key(record_key);
  std::string key(record_key);
  key.append(parts.kind == KeyKind::kEntry ? 1 : kLinkSuffixSize - parts.suffix.size(), '\0');
  append_big_endian32(key, end_era);
  return key;
}

inline VersionKey split_version_key(std::string_view key) {
  const Era end_era = load_big_endian32(key.data() + key.size() - sizeof(Era));
  key.remove_suffix(sizeof(Era));
  if (split_record_key(key).kind == KeyKind::kEntry) {
    key.remove_suffix(1);
  } else if (load_big_endian64(key.data() + key.size() - sizeof(uint64_t)) == 0) {
    key.remove_suffix(sizeof(uint64_t));  // No link record has the id 0.
  }
  return {key, end_era};
}

// In a snapshot, inodes have other numbers, or `cp` would refuse to copy a file onto itself. Only
// these have the highest bit.
inline constexpr uint64_t kSnapshotInodeBit = uint64_t{1} << 63;
constexpr bool is_snapshot_inode_number(uint64_t number) { return number >= kSnapshotInodeBit; }
// Converts an inode number to the one in a handle of the snapshot `number`, and back.
inline uint64_t toggle_snapshot_inode_number(Era number, uint64_t inode_number) {
  return inode_number ^ (hash_name(encode(number)) | kSnapshotInodeBit);
}
// The one in attributes and listings. A double keeps only the highest 53 bits of such a number, so
// those repeat the 11 others, which tell the shards apart.
inline uint64_t make_snapshot_inode_number(Era number, uint64_t inode_number) {
  constexpr uint64_t kRoundedBitMask = (1 << 11) - 1;
  return toggle_snapshot_inode_number(number, inode_number) ^ (inode_number & kRoundedBitMask)
                                                                  << 52;
}

}  // namespace canopy
