// How close a server is to its memory and disk limits.
#pragma once

#include <algorithm>

#include "base/ids.h"

namespace canopy {

// Each level includes the restrictions of the lower ones. A shard has the highest level of its
// members, because they all store its records.
enum class CapacityLevel : uint8_t {
  kNormal = 0,
  kDeclining = 1,  // From 80% of a limit: receives no range from the balancer and no new replica.
  kShedding = 2,   // From 90%: exports ranges, and stops the imports in progress.
  kFull = 3,       // Refuses new entries and xattrs with ENOSPC.
  // The file system has no space for the log. A shard refuses all changes with ENOSPC if no
  // majority of its members is below this level, and otherwise has kFull.
  kExhausted = 4,
};

struct ResourceUsage {
  uint64_t used_bytes = 0;
  uint64_t limit_bytes = UINT64_MAX;

  CapacityLevel get_level() const {
    if (used_bytes >= limit_bytes) return CapacityLevel::kFull;
    if (used_bytes >= limit_bytes / 10 * 9) return CapacityLevel::kShedding;
    return used_bytes >= limit_bytes / 10 * 8 ? CapacityLevel::kDeclining : CapacityLevel::kNormal;
  }
  bool operator==(const ResourceUsage&) const = default;
};
CANOPY_FIELDS(ResourceUsage, used_bytes, limit_bytes)

// The limit that the file system imposes. It leaves space for the next checkpoint, and for twice
// the log that may be written before a small state gets one.
constexpr uint64_t compute_disk_limit(uint64_t used_bytes, uint64_t free_bytes) {
  constexpr uint64_t kReservedBytes = 512 << 20;
  const uint64_t total_bytes = used_bytes + std::min(free_bytes, UINT64_MAX - used_bytes);
  return (total_bytes - std::min(total_bytes, kReservedBytes)) / 3 * 2;
}

struct Capacity {
  // Changes are refused before the log stalls, because reads wait for uncommitted entries.
  static constexpr uint64_t kMinFreeDiskBytes = 4 << 20;

  ResourceUsage memory;
  ResourceUsage disk;
  uint64_t free_disk_bytes = UINT64_MAX;

  bool is_disk_exhausted() const { return free_disk_bytes < kMinFreeDiskBytes; }
  CapacityLevel get_level() const {
    return is_disk_exhausted() ? CapacityLevel::kExhausted
                               : std::max(memory.get_level(), disk.get_level());
  }
  // The margin above the limit is for a replica's second copy during a state transfer.
  bool has_memory_for_state_transfer() const {
    return memory.used_bytes / 4 * 3 < memory.limit_bytes;
  }
};
CANOPY_EXTENSIBLE_FIELDS(Capacity, memory, disk, free_disk_bytes)

}  // namespace canopy
