#include "model/key.h"

#include <absl/strings/escaping.h>

#include "model/record_version.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

#include "canopy/types.h"

namespace canopy {
namespace {

constexpr char kSlotTag = 0;
constexpr char kPredictedTag = 1;
constexpr char kUniqueTag = 2;
constexpr size_t kRecordHeaderSize = kStepSize + 5;  // hash32, tag, low32 and kind.

void append_tagged_hash(std::string& output, uint32_t hash32, char tag) {
  append_big_endian32(output, hash32);
  output.push_back(tag);
}

// Size of the slot that is a prefix of `key`, or 0.
size_t get_slot_size(std::string_view key) {
  const size_t size = get_placement(key).size() + kStepSize;
  return size <= key.size() && key[size - 1] == kSlotTag ? size : 0;
}

bool is_boundary(std::string_view key) {
  if (round_down_to_boundary(key) == key) return key.size() <= kMaxKeySize;
  if (key.size() == get_placement(key).size() + kRecordHeaderSize) {
    return key.size() <= kMaxKeySize && key.back() == static_cast<char>(KeyKind::kEntry);
  }
  return is_record_key(key) && get_record_boundary(key) == key;
}

}  // namespace

uint64_t hash_name(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

void append_big_endian32(std::string& output, uint32_t value) {
  value = __builtin_bswap32(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

void append_big_endian64(std::string& output, uint64_t value) {
  value = __builtin_bswap64(value);
  output.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

std::string make_slot(std::string_view placement, uint32_t hash32) {
  std::string slot;
  slot.reserve(placement.size() + kStepSize);
  slot.append(placement);
  append_tagged_hash(slot, hash32, kSlotTag);
  return slot;
}

std::string make_record_key(const KeyParts& parts) {
  std::string key(parts.placement.size() + kRecordHeaderSize + parts.suffix.size(), kSlotTag);
  char* const header = write_bytes(key.data(), parts.placement);
  const auto hash = std::bit_cast<std::array<char, 8>>(__builtin_bswap64(parts.hash));
  std::copy_n(hash.begin(), 4, header);
  std::copy_n(hash.begin() + 4, 4, header + kStepSize);
  header[kRecordHeaderSize - 1] = static_cast<char>(parts.kind);
  write_bytes(header + kRecordHeaderSize, parts.suffix);
  return key;
}

std::string make_entry_key(std::string_view placement, std::string_view name) {
  return make_record_key({placement, hash_name(name), KeyKind::kEntry, name});
}

std::string make_inode_key(std::string_view record_key, uint64_t inode_number) {
  const KeyParts parts = split_record_key(record_key);
  std::string suffix;
  append_big_endian64(suffix, inode_number);
  return make_record_key({parts.placement, parts.hash, KeyKind::kInode, suffix});
}

const std::string& get_root_inode_key() {
  // Never destroyed, because a client's thread may run during the exit of its program.
  static const auto& key = *new std::string(make_inode_key(make_record_key({}), kRootInodeNumber));
  return key;
}

void append_predicted_step(std::string& placement, std::string_view name) {
  append_tagged_hash(placement, get_hash32(hash_name(name)), kPredictedTag);
}

bool has_predictable_children(std::string_view placement) {
  return placement.size() + kStepSize + kUniqueStepSize <= kMaxPlacementSize;
}

std::string make_unique_placement(std::string_view entry_key, uint64_t inode_number) {
  const KeyParts parts = split_record_key(entry_key);
  std::string number;
  append_big_endian64(number, inode_number);
  auto prefixes = list_enclosing_placements(parts.placement);
  while (is_full_placement(prefixes.back())) prefixes.pop_back();
  const bool is_beside_entry = prefixes.back().size() == parts.placement.size();
  std::string placement(prefixes.back());
  append_tagged_hash(placement, get_hash32(is_beside_entry ? parts.hash : hash_name(number)),
                     kUniqueTag);
  return placement + number;
}

std::string make_overflow_prefix(std::string_view placement) {
  std::string prefix(placement.substr(0, placement.size() - kUniqueStepSize));
  append_tagged_hash(prefix, get_hash32(hash_name(placement)), kUniqueTag);
  return prefix;
}

absl::InlinedVector<std::string, 2> list_overflow_placements(std::string_view parent,
                                                             uint64_t inode_number) {
  if (!is_full_placement(parent)) return {};
  absl::InlinedVector<std::string, 2> placements = {make_overflow_prefix(parent),
                                                    std::string(remove_inode_number(parent))};
  for (std::string& placement : placements) append_big_endian64(placement, inode_number);
  return placements;
}

absl::InlinedVector<std::string_view, 16> list_enclosing_placements(std::string_view key) {
  absl::InlinedVector<std::string_view, 16> placements = {key.substr(0, 0)};
  while (const size_t step_size = get_step_size(key, placements.back().size())) {
    placements.push_back(key.substr(0, placements.back().size() + step_size));
  }
  return placements;
}

bool is_slot(std::string_view key) {
  return !key.empty() && key.size() <= kMaxPlacementSize + kStepSize &&
         get_slot_size(key) == key.size();
}

bool is_record_key(std::string_view key) {
  const size_t placement_size = get_placement(key).size();
  if (key.size() <= placement_size + kRecordHeaderSize ||
      !is_slot(key.substr(0, placement_size + kStepSize))) {
    return false;
  }
  const KeyParts parts = split_record_key(key);
  if (parts.kind == KeyKind::kEntry) return parts.suffix.size() <= kMaxNameSize;
  return parts.kind == KeyKind::kInode &&
         (parts.suffix.size() == sizeof(uint64_t) || parts.suffix.size() == kLinkSuffixSize);
}

std::string_view round_down_to_boundary(std::string_view key) {
  const size_t slot_size = get_slot_size(key);
  return slot_size == 0 ? key : key.substr(0, slot_size);
}

std::string_view get_record_boundary(std::string_view record_key) {
  const KeyParts parts = split_record_key(record_key);
  if (parts.kind == KeyKind::kEntry) {
    record_key.remove_suffix(parts.suffix.size());
  } else if (parts.suffix.size() > kLinkSuffixSize) {
    return split_version_key(record_key).record_key;
  }
  return record_key;
}

bool is_valid_range(const KeyRange& range) {
  return range.begin < range.end && range.end <= kKeySpaceEnd && is_boundary(range.begin) &&
         is_boundary(range.end);
}

KeyRange get_prefix_range(std::string_view prefix) {
  if (prefix.empty()) return {"", std::string(kKeySpaceEnd)};
  std::string end(prefix.substr(0, prefix.find_last_not_of('\xff') + 1));
  end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return {std::string(prefix), std::move(end)};
}

uint64_t find_first_slot(std::string_view placement, std::string_view boundary) {
  if (!boundary.starts_with(placement)) return boundary < placement ? 0 : kSlotCount;
  std::string hash_bytes(boundary.substr(placement.size(), sizeof(uint32_t)));
  hash_bytes.resize(sizeof(uint32_t));
  const uint32_t hash32 = load_big_endian32(hash_bytes.data());
  return uint64_t{hash32} + (make_slot(placement, hash32) < boundary ? 1 : 0);
}

uint64_t find_last_hash_below(std::string_view placement, std::string_view boundary) {
  if (get_placement(boundary) != placement || round_down_to_boundary(boundary) == boundary) {
    return (find_first_slot(placement, boundary) << 32) - 1;  // Wraps after the last slot.
  }
  const KeyParts parts = split_record_key(boundary);
  return parts.kind == KeyKind::kEntry ? parts.hash - 1 : parts.hash;
}

std::string format_key(std::string_view key) {
  return absl::BytesToHexString({key.data(), key.size()});
}

}  // namespace canopy
