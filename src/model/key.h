// The key space. Keys are byte strings in lexicographic order; integers in them are big-endian.
//
//   placement  = step*                          (the root's is empty)
//   step       = hash32 0x01                    (predictable from the name)
//              | hash32 0x02 inode_number       (unique)
//   slot       = placement hash32 0x00          (what a request is addressed to)
//   record key = slot low32 0x00 name           (entry)
//              | slot low32 0x01 inode_number   (separate inode or forwarding record)
//              | slot low32 0x01 inode_number link_id   (link record)
//
// hash32 and low32 are the halves of a name's 64-bit hash. A subtree sorts directly after the slot
// of its entry, so one range holds a hash interval of a directory's entries and their subtrees.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/codec.h"

namespace canopy {

inline constexpr size_t kStepSize = 5;
inline constexpr size_t kUniqueStepSize = 13;
inline constexpr size_t kLinkSuffixSize = 16;
inline constexpr size_t kMaxPlacementSize = 32 * kStepSize + kUniqueStepSize;
inline constexpr size_t kMaxKeySize = 512;                 // Of a record key or a range boundary.
inline constexpr uint64_t kSlotCount = uint64_t{1} << 32;  // Per directory.
// Names with one 64-bit hash in one directory. Only constructed names reach this.
inline constexpr size_t kMaxCollidingNameCount = 16;
inline constexpr std::string_view kKeySpaceEnd = "\xff\xff\xff\xff\xff";

// The half-open interval [begin, end).
struct KeyRange {
  std::string begin;
  std::string end;

  bool contains_key(std::string_view key) const { return begin <= key && key < end; }
  bool overlaps_range(const KeyRange& other) const {
    return begin < other.end && other.begin < end;
  }
  bool operator==(const KeyRange&) const = default;
};
CANOPY_FIELDS(KeyRange, begin, end)

enum class KeyKind : uint8_t { kEntry, kInode };

// Views into a record key.
struct KeyParts {
  std::string_view placement;
  uint64_t hash = 0;
  KeyKind kind = KeyKind::kEntry;
  std::string_view suffix;  // The name, or the big-endian inode number and any link id.
};

inline std::string_view trim_trailing_slashes(std::string_view path) {
  return path.substr(0, path.find_last_not_of('/') + 1);
}

// The part of `path` after its last slash.
inline std::string_view get_final_name(std::string_view path) {
  const auto* slash = static_cast<const char*>(memrchr(path.data(), '/', path.size()));
  return slash == nullptr ? path : path.substr(slash + 1 - path.data());
}

uint64_t hash_name(std::string_view name);
constexpr uint32_t get_hash32(uint64_t hash) { return static_cast<uint32_t>(hash >> 32); }

void append_big_endian32(std::string& output, uint32_t value);
void append_big_endian64(std::string& output, uint64_t value);
inline uint32_t load_big_endian32(const char* bytes) {
  uint32_t value = 0;
  std::memcpy(&value, bytes, sizeof(value));
  return __builtin_bswap32(value);
}
inline uint64_t load_big_endian64(const char* bytes) {
  return uint64_t{load_big_endian32(bytes)} << 32 | load_big_endian32(bytes + 4);
}
// The eight bytes at `offset`, padded with zeros, as an integer that sorts as they do.
inline uint64_t load_padded_big_endian64(std::string_view bytes, size_t offset) {
  std::array<char, sizeof(uint64_t)> padded = {};
  if (offset < bytes.size()) bytes.copy(padded.data(), padded.size(), offset);
  return load_big_endian64(padded.data());
}

std::string make_slot(std::string_view placement, uint32_t hash32);
std::string make_record_key(const KeyParts& parts);
std::string make_entry_key(std::string_view placement, std::string_view name);
// The key, beside `record_key`, of the separate inode or forwarding record of `inode_number`.
std::string make_inode_key(std::string_view record_key, uint64_t inode_number);
const std::string& get_root_inode_key();

// Extends `placement` to the placement that a client predicts for its child directory `name`.
void append_predicted_step(std::string& placement, std::string_view name);
// Changes a placement that is not empty into the slot of the entry that it was predicted from. The
// result is arbitrary if the placement is unique.
inline void convert_to_entry_slot(std::string& placement) { placement.back() = 0; }
// Whether a child of `placement` can have a predictable placement within kMaxPlacementSize.
bool has_predictable_children(std::string_view placement);
// A placement that no other directory has, for the directory whose entry is `entry_key`.
std::string make_unique_placement(std::string_view entry_key, uint64_t inode_number);
// Whether no child's placement can extend `placement`. Its last step is then a unique one.
inline bool is_full_placement(std::string_view placement) {
  return placement.size() + kUniqueStepSize > kMaxPlacementSize;
}
// Followed by an inode number, this is the placement of a directory that is made below the full
// `placement` while that is pinned.
std::string make_overflow_prefix(std::string_view placement);
// The placements that a pin can cover for a new child of `parent`: with the overflow prefix of
// `parent`, and with the prefix that `parent` itself has. Empty unless `parent` is full.
absl::InlinedVector<std::string, 2> list_overflow_placements(std::string_view parent,
                                                             uint64_t inode_number);
inline std::string_view remove_inode_number(std::string_view unique_placement) {
  return unique_placement.substr(0, unique_placement.size() - sizeof(uint64_t));
}

// Size of the step at `offset` in `key`, or 0 if no complete step starts there.
inline size_t get_step_size(std::string_view key, size_t offset) {
  if (offset + kStepSize > key.size()) return 0;
  const char tag = key[offset + kStepSize - 1];
  if (tag == 1) return kStepSize;
  return tag == 2 && offset + kUniqueStepSize <= key.size() ? kUniqueStepSize : 0;
}

// The longest placement that is a prefix of `key`, which may be any byte string.
inline std::string_view get_placement(std::string_view key) {
  size_t size = 0;
  while (size + kStepSize <= key.size() && key[size + kStepSize - 1] == 1) size += kStepSize;
  while (const size_t step_size = get_step_size(key, size)) size += step_size;
  return key.substr(0, size);
}

// Every placement that is a prefix of `key`, shortest first, the root's included.
absl::InlinedVector<std::string_view, 16> list_enclosing_placements(std::string_view key);

// Requires is_record_key(record_key).
inline KeyParts split_record_key(std::string_view record_key) {
  const std::string_view placement = get_placement(record_key);
  const char* tail = record_key.data() + placement.size();
  return {placement, uint64_t{load_big_endian32(tail)} << 32 | load_big_endian32(tail + kStepSize),
          static_cast<KeyKind>(tail[9]), record_key.substr(placement.size() + 10)};
}

bool is_slot(std::string_view key);
bool is_record_key(std::string_view key);

// The greatest range boundary that is not above `key` and divides no slot.
std::string_view round_down_to_boundary(std::string_view key);
// The greatest range boundary that is not above `record_key`. It may divide a slot, which only a
// handoff does to bound its size, but never separates names with equal 64-bit hashes. Also
// accepts a key of Table::kVersion.
std::string_view get_record_boundary(std::string_view record_key);
// The boundary before the entries with `hash` in the directory `placement`.
inline std::string make_hash_boundary(std::string_view placement, uint64_t hash) {
  return make_record_key({placement, hash});
}
// Whether `range` is not empty, lies in the key space and has valid boundaries.
bool is_valid_range(const KeyRange& range);
// All keys that start with `prefix`: a subtree for a placement, a slot's records for a slot.
KeyRange get_prefix_range(std::string_view prefix);
// The entries with `hash` in the directory `placement`, and the inode keys beside them.
inline KeyRange make_hash_range(std::string_view placement, uint64_t hash) {
  const std::string boundary = make_hash_boundary(placement, hash);
  return {boundary, get_prefix_range(boundary.substr(0, boundary.size() - 1)).end};
}
// The first hash32 whose slot in directory `placement` is not below `boundary`, or kSlotCount.
uint64_t find_first_slot(std::string_view placement, std::string_view boundary);

// The last name hash in directory `placement` whose entries are below `boundary`. Requires that the
// boundary of hash 0 is.
uint64_t find_last_hash_below(std::string_view placement, std::string_view boundary);

// Hexadecimal, for logs and reports.
std::string format_key(std::string_view key);

}  // namespace canopy
