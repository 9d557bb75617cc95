// Determines when the timeouts that replies have given to the kernel have all expired.
//
// The kernel starts a timeout when the calling thread processes the reply, which can be any time
// after it was sent. So a timeout counts from when its thread is known to have done that.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/types.h>

#include <functional>
#include <mutex>
#include <optional>

#include "runtime/environment.h"

namespace canopy::fuse {

// The CPU time of a thread in clock ticks; std::nullopt if it has ended, has stopped, or sleeps
// interruptibly or outside FUSE, which it does not between a reply and its processing. 0 if that is
// unknown.
using ThreadProbe = std::function<std::optional<uint64_t>(pid_t)>;

// The ThreadProbe that reads /proc.
std::optional<uint64_t> read_active_thread_ticks(pid_t thread);

// Thread-safe; only one thread may call `have_expired`.
class KernelTimeouts {
 public:
  // Surround each reply that has a timeout.
  void begin_reply();
  void end_reply(pid_t thread);

  // Call periodically, also while the result is not needed.
  bool have_expired(const Clock& clock, Nanoseconds timeout_ns, const ThreadProbe& probe);

 private:
  std::mutex mutex_;  // Guards the next two members.
  size_t reply_count_ = 0;
  absl::flat_hash_set<pid_t> new_recipients_;

  // The threads that may not have processed a reply, with their ticks after it was sent.
  absl::flat_hash_map<pid_t, std::optional<uint64_t>> recipients_;
  Nanoseconds expiry_ns_ = 0;
};

}  // namespace canopy::fuse
