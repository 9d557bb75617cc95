// The threads whose open the mount has refused with ESTALE, which the kernel repeats only once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "fuse/kernel/calling_thread.h"
#include "runtime/environment.h"

namespace canopy::fuse {

// Thread-safe.
class RepeatedOpens {
 public:
  void add_refusal(pid_t thread, Nanoseconds now_ns) {
    FileDescriptor proc_file;
    Refusal refusal{read_system_call(thread, proc_file), now_ns};
    const std::lock_guard lock(mutex_);
    if (now_ns >= next_removal_ns_) {
      next_removal_ns_ = now_ns + kRetentionNs;
      absl::erase_if(refusals_, [&](const auto& entry) {
        return entry.second.time_ns + kRetentionNs < now_ns;
      });
    }
    refusals_[thread] = std::move(refusal);
  }

  // Whether `thread` may still be in the refused call. A repetition can end without an open.
  bool take_refusal(pid_t thread) {
    std::unique_lock lock(mutex_);
    const auto refusal = refusals_.extract(thread);
    lock.unlock();
    FileDescriptor proc_file;
    return refusal && refusal.mapped().call == read_system_call(thread, proc_file);
  }

 private:
  struct Refusal {
    std::optional<SystemCall> call;
    Nanoseconds time_ns = 0;
  };

  static constexpr Nanoseconds kRetentionNs = 600 * kSecond;

  std::mutex mutex_;
  absl::flat_hash_map<pid_t, Refusal> refusals_;
  Nanoseconds next_removal_ns_ = 0;
};

}  // namespace canopy::fuse
