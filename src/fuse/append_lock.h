// Makes appends atomic across mounts, with an OFD lock on the object.
#pragma once

#include <condition_variable>

#include "fuse/file_object.h"

namespace canopy::fuse {

// On a network file system, an append reads the size and then writes. On any storage, the kernel
// sends a large append in parts, between which the lock is retained. Thread-safe.
class AppendLock {
 public:
  class Guard {
   public:
    Guard(AppendLock& lock, std::unique_lock<std::mutex> thread_lock, bool was_retained)
        : lock_(&lock), thread_lock_(std::move(thread_lock)), was_retained_(was_retained) {}
    Guard(Guard&&) = default;
    ~Guard() { release_lock(); }

    // Whether the object has been locked without a gap since a retain_lock.
    bool was_retained() const { return was_retained_; }
    void release_lock();
    // Leaves an exclusive lock to the next acquire_lock. Returns the retention id.
    uint64_t retain_lock();

   private:
    AppendLock* lock_;
    std::unique_lock<std::mutex> thread_lock_;
    bool was_retained_;
  };

  explicit AppendLock(const FileObject& object) : object_(object) {}

  // Requires a writable object. Calls `check` between attempts, and fails if that does.
  Result<Guard> acquire_lock(bool is_exclusive, absl::FunctionRef<Status()> check);
  // Returns whether the retention ends within `timeout`, as by the next acquire_lock. A pause of
  // this process counts as at most a tenth of that.
  bool wait_for_retention_end(uint64_t retention_id, std::chrono::milliseconds timeout);
  // Releases a retained lock, unless it has another `retention_id`.
  void end_retention(std::optional<uint64_t> retention_id = std::nullopt);

 private:
  Status set_object_lock(int16_t type) const;

  const FileObject& object_;
  std::mutex mutex_;  // Guards the members below. The threads of a mount share one OFD lock.
  std::condition_variable retention_ended_;
  uint64_t last_retention_id_ = 0;
  bool is_retained_ = false;
  std::chrono::steady_clock::time_point lock_time_;
  std::chrono::steady_clock::time_point next_lock_time_;  // The earliest.
};

}  // namespace canopy::fuse
