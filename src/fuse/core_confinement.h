// Confines the mount's threads to one core while that saves CPU time on a busy host.
//
// Concurrent calls pass from thread to thread. On one core that costs no interrupt and no cache
// miss, and a woken thread takes no core from a program. See journal/mount-requests.md.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace canopy::fuse {

// What the mount has observed during one period.
struct LoadSample {
  Nanoseconds end_ns = 0;
  Nanoseconds cpu_ns = 0;       // Of the process, since its start.
  uint64_t handover_count = 0;  // Of the device, from one worker to another.
  bool is_host_busy = false;
  bool has_stalled = false;  // Whether an active worker has made no progress.
};

// Not thread-safe.
class ConfinementPolicy {
 public:
  // Returns whether the threads should be confined from now on.
  bool add_sample(const LoadSample& sample);

 private:
  void end_window(const LoadSample& last);

  bool is_confined_ = false;
  Nanoseconds backoff_ns_ = 0;
  Nanoseconds backoff_end_ns_ = 0;

  // Of the current window.
  LoadSample start_;
  uint64_t handover_count_ = 0;
  uint32_t sample_count_ = 0;
  uint32_t busy_count_ = 0;
  uint32_t stall_count_ = 0;
};

// Gives each other thread of the process, except the main thread, the affinity of that one. With
// `is_confined`, only its core with the index `seed`, modulo their number.
void set_thread_affinities(bool is_confined, uint32_t seed);
// The last `is_confined`. No thread should poll meanwhile.
bool is_process_confined();

}  // namespace canopy::fuse
