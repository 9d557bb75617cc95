// Timeouts and limits of replication.
#pragma once

#include <cstdint>
#include <functional>
#include <future>
#include <string_view>

#include "base/ids.h"

namespace canopy {

// Receives one line for the operator's log per rare event, such as a change of role.
using EventLogger = std::function<void(std::string_view)>;

// Runs its argument asynchronously, after all earlier ones have finished.
using TaskStarter = std::function<std::future<void>(std::function<void()>)>;

// Any positive values are safe. For progress, `failure_timeout_ns` must exceed twice
// `heartbeat_interval_ns` plus a round trip.
struct ReplicationSettings {
  Nanoseconds heartbeat_interval_ns = 100 * kMillisecond;
  // Silence after which a peer is suspected. Time in which this process was paused does not count.
  Nanoseconds failure_timeout_ns = 400 * kMillisecond;
  // A primary whose disk completes no sync for this long, while its backups' disks do, yields.
  Nanoseconds disk_timeout_ns = 1500 * kMillisecond;
  // Least time that one backup has to confirm the epoch for a read before all backups are asked.
  // Grows with the measured round trip.
  Nanoseconds confirmation_timeout_ns = 2 * kMillisecond;
  // A backup that confirms the epoch sends the replies to reads itself, which saves one hop.
  bool relays_reads = true;
  // The same under concurrent load. Off because the primary must then acknowledge each request in
  // a packet of its own, and repeats many replies. Turn it on if the round trip between servers is
  // long and they have packet capacity to spare. See journal/read-confirmation.md.
  bool relays_reads_under_load = false;
  // Time for which a backup must keep up before a planned change makes it primary or a member.
  Nanoseconds handover_delay_ns = 500 * kMillisecond;
  // Bytes of entries, or of a state transfer, that one backup has not acknowledged.
  uint64_t window_bytes = 8 << 20;
  // A larger message to another server is sent in fragments of this size.
  uint64_t fragment_bytes = 1 << 20;
  // Bytes of committed entries that a replica keeps in memory for a peer that is behind. A peer
  // that is further behind receives a state transfer.
  uint64_t retained_log_bytes = 64 << 20;
  // The retained log grows by `retained_log_bytes` per this many directory entries, because a
  // restart and a state transfer both take time in proportion to the state.
  uint64_t retention_step_entry_count = 4 << 20;
  // Bytes of background work in one turn: a state transfer chunk, or a backlog of entries to apply.
  uint64_t slice_bytes = 64 << 10;
  // Unless null, its result applies a backup's entries when a turn has at least
  // `min_apply_task_bytes` of them. Fewer take less time than waking a thread does.
  std::function<TaskStarter(ShardId)> make_apply_task_starter;
  uint64_t min_apply_task_bytes = 8 << 10;
  // Unless null, loads a spilled state, which would otherwise stop the event loop for seconds.
  TaskStarter start_load_task;

  // A sync, a commit or the catch-up of a joining server is stalled after this long without
  // progress.
  Nanoseconds get_stall_timeout_ns() const { return 4 * disk_timeout_ns; }

  // See SilenceDetector.
  Nanoseconds get_min_busy_timeout_ns() const { return failure_timeout_ns / 5; }
  Nanoseconds get_busy_heartbeat_interval_ns() const { return failure_timeout_ns / 40; }
};

}  // namespace canopy
