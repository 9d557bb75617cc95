// What is known about the open that each thread is in. An OPEN request names a node and no dentry,
// and the kernel repeats an open only once after ESTALE. So its name is that of the thread's
// lookup.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "fuse/kernel/calling_thread.h"
#include "fuse/node_table.h"
#include "runtime/environment.h"

namespace canopy::fuse {

struct OpenAttempt {
  std::optional<SystemCall> call;
  KernelNodeId node = 0;  // That of the lookup of `name`, or else the refused one.
  EntryName name;
  Nanoseconds time_ns = 0;
};

// Thread-safe.
class OpenAttempts {
 public:
  void store_attempt(pid_t thread, OpenAttempt attempt) {
    const std::lock_guard lock(mutex_);
    if (attempt.time_ns >= next_removal_ns_) {
      next_removal_ns_ = attempt.time_ns + kRetentionNs;
      absl::erase_if(attempts_, [&](const auto& entry) {
        return entry.second.time_ns + kRetentionNs < attempt.time_ns;
      });
    }
    attempts_[thread] = std::move(attempt);
  }

  // The attempt can be that of an earlier system call.
  std::optional<OpenAttempt> take_attempt(pid_t thread) {
    const std::lock_guard lock(mutex_);
    auto entry = attempts_.extract(thread);
    return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
  }

 private:
  static constexpr Nanoseconds kRetentionNs = 600 * kSecond;

  std::mutex mutex_;
  absl::flat_hash_map<pid_t, OpenAttempt> attempts_;
  Nanoseconds next_removal_ns_ = 0;
};

}  // namespace canopy::fuse
