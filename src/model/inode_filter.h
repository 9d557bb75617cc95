// A superset of a set of inode numbers, in at most 128 bytes.
#pragma once

#include <string>

#include "base/ids.h"

namespace canopy {

struct InodeFilter {
  static constexpr size_t kMaxSize = 128;

  std::string bits;  // Omitted bytes are 0.

  bool operator==(const InodeFilter&) const = default;
  void add_inode(uint64_t inode_number) {
    const size_t index = get_bit_index(inode_number);
    bits.resize(std::max(bits.size(), index / 8 + 1));
    bits[index / 8] = static_cast<char>(bits[index / 8] | 1 << index % 8);
  }
  void add_filter(const InodeFilter& other) {
    bits.resize(std::max(bits.size(), other.bits.size()));
    for (size_t index = 0; index < other.bits.size(); ++index)
      bits[index] = static_cast<char>(bits[index] | other.bits[index]);
  }
  bool may_contain(uint64_t inode_number) const {
    const size_t index = get_bit_index(inode_number);
    return index / 8 < bits.size() && (bits[index / 8] >> index % 8 & 1) != 0;
  }
  static size_t get_bit_index(uint64_t inode_number) {
    return (inode_number * 0x9e3779b97f4a7c15 >> 32) * kMaxSize * 8 >> 32;
  }
};
CANOPY_FIELDS(InodeFilter, bits)

}  // namespace canopy
