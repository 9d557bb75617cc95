// The calls on a session table partition with which mounts stop changing objects during the cut of
// a snapshot. See journal/snapshots.md.
#pragma once

#include "model/file_state.h"

namespace canopy {

enum class PausePhase : uint8_t {
  kNone = 0,     // Also after a timeout.
  kProbing = 1,  // Waits for the expiry of unresponsive mounts, while the others write.
  kPausing = 2,
  kEnded = 3,
};

// What one session must do.
struct PauseStatus {
  uint64_t version = 0;  // Rises with each change of the phase.
  PausePhase phase = PausePhase::kNone;
  bool needs_acknowledgement = false;
  uint64_t idle_count = 0;     // The highest that the session has sent.
  bool has_snapshots = false;  // Otherwise the mount need not declare itself idle.
};
CANOPY_EXTENSIBLE_FIELDS(PauseStatus, version, phase, needs_acknowledgement, idle_count,
                         has_snapshots)

// Follows NoticeKind::kPause. Any such call acknowledges PausePhase::kProbing. Returns PauseStatus,
// or fails with ESRCH if `session` has ended.
struct AcknowledgePause {
  SessionId session = 0;
  // The mount changes no object until it gets a later version.
  uint64_t paused_version = 0;
  // Never falls. While it is odd, the mount changes no object, and no snapshot waits for it.
  uint64_t idle_count = 0;
};
CANOPY_EXTENSIBLE_FIELDS(AcknowledgePause, session, paused_version, idle_count)

// A call of a shard. kProbing replaces any other attempt; a later phase must follow the previous
// one. Notifies the mounts of a new phase. Idempotent. Returns PauseProgress.
struct AdvancePause {
  uint32_t partition = 0;
  uint64_t attempt = 0;
  PausePhase phase = PausePhase::kNone;
  bool repeats_notices = false;
};
CANOPY_EXTENSIBLE_FIELDS(AdvancePause, partition, attempt, phase, repeats_notices)

struct PauseProgress {
  bool is_current = false;        // The partition has the call's attempt and phase.
  SessionId awaited_session = 0;  // One that has yet to acknowledge it, or 0.
  bool has_other_partitions = false;
};
CANOPY_EXTENSIBLE_FIELDS(PauseProgress, is_current, awaited_session, has_other_partitions)

}  // namespace canopy
