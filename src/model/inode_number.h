// An inode number is a value of a shard's inode counter, followed by the id of that shard.
#pragma once

#include <algorithm>

#include "base/ids.h"

namespace canopy {

inline constexpr int kInodeShardBits = 16;
// The limit of a requested counter. An inode number has 63 bits, so 2^45 further values remain.
inline constexpr uint64_t kMaxRequestedInodeCount = uint64_t{3} << 45;

// The counter with which a shard continues after a restore or a repair; at least `min_count`.
//
// The same backup or disks may have been continued before. Only objects in the data directory show
// that, so the result is a function of `wall_ns` that rises by 32,768 per second. It is rounded up
// to `min_count` in whole strides, because clamping would give both continuations one value.
constexpr uint64_t compute_recovered_inode_count(uint64_t min_count, Nanoseconds wall_ns) {
  constexpr Nanoseconds kOriginNs = 1'735'689'600 * kSecond;  // 2025-01-01.
  constexpr Nanoseconds kTickNs = kSecond / 32'768;
  constexpr uint64_t kStride = uint64_t{1} << 35;
  constexpr uint64_t kPeriod = uint64_t{1} << 46;  // 68 years. Bounds the effect of a wrong clock.
  const uint64_t count = std::max<Nanoseconds>(wall_ns - kOriginNs, 0) / kTickNs % kPeriod;
  return count + (std::max(min_count, count) - count + kStride - 1) / kStride * kStride;
}

}  // namespace canopy
