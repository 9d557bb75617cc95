// Byte string primitives of the storage layer.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

#include "base/codec.h"

namespace canopy {

static_assert(std::endian::native == std::endian::little, "the disk format is little-endian");

// The limit for a key of any table.
inline constexpr size_t kMaxStoreKeySize = 1024;
using KeyBuffer = std::array<char, kMaxStoreKeySize>;

// A copy of a key that needs no allocation.
class KeyCopy {
 public:
  std::string_view get_view() const { return {bytes_.data(), size_}; }
  // Keeps the first `offset` bytes. The result must not exceed kMaxStoreKeySize.
  void replace_suffix(size_t offset, std::string_view suffix) {
    size_ = write_bytes(bytes_.data() + offset, suffix) - bytes_.data();
  }
  void assign_key(std::string_view key) { replace_suffix(0, key); }

 private:
  size_t size_ = 0;
  KeyBuffer bytes_;
};

template <typename T>
T load_unaligned(const char* bytes) {
  T value{};
  std::memcpy(&value, bytes, sizeof(value));
  return value;
}

template <typename T>
std::string_view view_object_bytes(const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

// Starts to load `kSize` bytes at `address` into the CPU cache. They need not be accessible.
template <size_t kSize>
[[gnu::always_inline]] inline void prefetch_bytes(const void* address) {
  constexpr size_t kCacheLineSize = 64;
  // NOLINTBEGIN(performance-no-int-to-ptr): pointer arithmetic outside an object is undefined.
  const auto start = reinterpret_cast<uintptr_t>(address);
#pragma GCC unroll 8
  for (size_t offset = 0; offset < kSize; offset += kCacheLineSize)
    __builtin_prefetch(reinterpret_cast<const void*>(start + offset));
  __builtin_prefetch(reinterpret_cast<const void*>(start + kSize - 1));
  // NOLINTEND(performance-no-int-to-ptr)
  asm volatile("");  // GCC deletes calls of functions that do nothing but prefetch.
}

constexpr uint64_t round_up(uint64_t size, uint64_t unit) {
  return (size + unit - 1) / unit * unit;
}

inline size_t get_common_prefix_size(std::string_view left, std::string_view right) {
  const size_t limit = std::min(left.size(), right.size());
  size_t size = 0;
  if (limit < sizeof(uint64_t)) {
    while (size < limit && left[size] == right[size]) ++size;
    return size;
  }
  // The last word overlaps the previous one.
  for (const size_t last = limit - sizeof(uint64_t);;
       size = std::min(size + sizeof(uint64_t), last)) {
    const uint64_t difference =
        load_unaligned<uint64_t>(&left[size]) ^ load_unaligned<uint64_t>(&right[size]);
    if (difference != 0) return size + static_cast<size_t>(std::countr_zero(difference)) / 8;
    if (size == last) return limit;
  }
}

inline std::string_view get_common_prefix(std::string_view left, std::string_view right) {
  return left.substr(0, get_common_prefix_size(left, right));
}

// XXH3, 64 bits.
uint64_t compute_checksum(std::string_view bytes, uint64_t seed);

// A fast hash for a slot or a placement, whose last eight bytes hold a hash or an inode number.
inline uint32_t hash_last_word(std::string_view bytes) {
  constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  if (bytes.size() < sizeof(uint64_t)) return compute_checksum(bytes, 0);
  const auto word = load_unaligned<uint64_t>(&bytes[bytes.size() - sizeof(uint64_t)]);
  return (word ^ word >> 32) * kGoldenRatio >> 32;
}

}  // namespace canopy
