// Limits of a migration.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace canopy {

struct MigrationSettings {
  uint32_t handoff_record_count = 512;          // Records per handoff.
  uint32_t handoff_window_bytes = 512 << 10;    // Unacknowledged bytes over all importers.
  uint32_t handoff_table_bytes = 256 << 10;     // Per handoff and table. Reached by large xattrs.
  uint32_t retry_scan_record_count = 64 << 10;  // Per turn, before a first handoff. About 2 ms.
  uint32_t min_paced_window_bytes = 32 << 10;   // See MovePacer.
  // A burst's handoffs defer the entries of files while this many have yet to move. The other hot
  // moves need eight times as many. The first call for a deferred file takes two more commits.
  uint32_t min_deferred_record_count = 2048;
  // Until then only requested entries follow, which leaves the links to the burst's backlog.
  Nanoseconds deferred_delay_ns = 250 * kMillisecond;
  // Changes the owner of any range within milliseconds. Off, because `subtree move` would return
  // while the files are still on the old shard. Only for tests. See journal/deferred-entries.md.
  bool defers_all_moves = false;
};

}  // namespace canopy
