// The id of one attempt to restore a backup.
#pragma once

#include <cstdint>

namespace canopy {

// These bits of RestoreState::backup_id name one attempt, so that a command that has stalled across
// an abort or a salvage cannot continue. The other bits are those of the backup's id.
inline constexpr uint64_t kRestoreAttemptMask = UINT32_MAX;

}  // namespace canopy
