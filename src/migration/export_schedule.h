// The order in which a shard's exports use its event loop and its handoff window.
#pragma once

#include <span>
#include <vector>

#include "channel/shard_context.h"
#include "migration/migration_settings.h"

namespace canopy {

struct ScheduledExport {
  size_t index = 0;
  // No handoff is sent while the importer has more unacknowledged bytes than this,
  size_t window_bytes = 0;
  // or once this turn's handoffs, of all exports, hold this many records.
  uint64_t turn_record_limit = 0;
  bool defers_entries = false;
};

inline bool is_background_move(MoveReason reason) {
  return reason == MoveReason::kSize || reason == MoveReason::kMerge;
}

// Exports by heat come first, the smallest before the others, because clients learn of a move only
// at its end. The rest follow newest first. An unavailable importer delays only its own exports.
std::vector<ScheduledExport> schedule_exports(const StateStore& state,
                                              const MigrationSettings& settings,
                                              std::span<const Export> exports);

}  // namespace canopy
