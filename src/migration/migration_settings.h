// Limits of a migration.
#pragma once

#include <cstdint>

namespace canopy {

struct MigrationSettings {
  uint32_t handoff_record_count = 512;          // Records per handoff.
  uint32_t handoff_window_bytes = 512 << 10;    // Unacknowledged bytes over all importers.
  uint32_t handoff_table_bytes = 256 << 10;     // Per handoff and table. Reached by large xattrs.
  uint32_t retry_scan_record_count = 64 << 10;  // Per turn, before a first handoff. About 2 ms.
};

}  // namespace canopy
