// Limits of a migration.
#pragma once

#include <cstdint>

namespace canopy {

struct MigrationSettings {
  uint32_t handoff_record_count = 512;        // Records per handoff.
  uint32_t handoff_window_bytes = 512 << 10;  // Unacknowledged bytes over all importers.
};

}  // namespace canopy
