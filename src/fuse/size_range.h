// What a mount knows of the size that the kernel has cached for a file.
#pragma once

#include <algorithm>
#include <cstdint>

namespace canopy::fuse {

// The sizes from `min` to `max`. The default is empty.
struct SizeRange {
  uint64_t min = UINT64_MAX;
  uint64_t max = 0;

  bool operator==(const SizeRange&) const = default;
  bool is_exactly(uint64_t size) const { return min == size && max == size; }
  bool contains(uint64_t size) const { return min <= size && size <= max; }
  void add_size(uint64_t size) { *this = {std::min(min, size), std::max(max, size)}; }
  void raise_to(uint64_t size) { *this = {std::max(min, size), std::max(max, size)}; }
};

inline constexpr SizeRange kUnknownSizes{0, INT64_MAX};

}  // namespace canopy::fuse
