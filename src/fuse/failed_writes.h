// The threads whose last request on one file was a WRITE that has failed.
#pragma once

#include <sys/types.h>

#include <mutex>
#include <set>

namespace canopy::fuse {

// Thread-safe.
class FailedWrites {
 public:
  void add_thread(pid_t thread) {
    const std::lock_guard lock(mutex_);
    threads_.insert(thread);
  }
  // Returns whether `thread` was present.
  bool remove_thread(pid_t thread) {
    const std::lock_guard lock(mutex_);
    return threads_.erase(thread) > 0;
  }

 private:
  std::mutex mutex_;
  std::set<pid_t> threads_;
};

}  // namespace canopy::fuse
