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
};

struct ResourceUsage {
  uint64_t used_bytes = 0;
  uint64_t limit_bytes = UINT64_MAX;

  CapacityLevel get_level() const {
    if (used_bytes >= limit_bytes) return CapacityLevel::kFull;
    if (used_bytes >= limit_bytes / 10 * 9) return CapacityLevel::kShedding;
    return used_bytes >= limit_bytes / 10 * 8 ? CapacityLevel::kDeclining : CapacityLevel::kNormal;
  }
};
CANOPY_FIELDS(ResourceUsage, used_bytes, limit_bytes)

struct Capacity {
  ResourceUsage memory;
  ResourceUsage disk;

  CapacityLevel get_level() const { return std::max(memory.get_level(), disk.get_level()); }
  // The margin above the limit is for a replica's second copy during a snapshot.
  bool has_memory_for_snapshot() const { return memory.used_bytes / 4 * 3 < memory.limit_bytes; }
};
CANOPY_EXTENSIBLE_FIELDS(Capacity, memory, disk)

}  // namespace canopy
