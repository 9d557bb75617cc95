// Lets threads sleep until a descriptor is readable, except while another thread polls it.
#pragma once

#include <atomic>
#include <mutex>

#include "io/file_descriptor.h"
#include "runtime/environment.h"

namespace canopy::fuse {

// Thread-safe. Wakeups are enabled at first.
class InputWaiter {
 public:
  explicit InputWaiter(int descriptor);

  // Input wakes the thread that began to wait last, and no other until rearm_wakeups. May return
  // early. Returns false if `timeout_ms` has passed; -1 means no timeout.
  bool wait_for_input(int timeout_ms = -1);
  void rearm_wakeups();
  // Input wakes no thread, or rarely, until resume_wakeups, which also rearms them.
  void suspend_wakeups();
  void resume_wakeups();
  // Ends one current or future wait, also with wakeups suspended.
  void wake_thread() const;
  // From this monotonic time until the next call, every wait ends, also with wakeups suspended.
  void set_deadline(Nanoseconds deadline_ns) const;

 private:
  void arm_wakeups();  // Requires `mutex_`.
  void set_events(int operation, int descriptor, uint32_t events) const;

  int descriptor_;
  FileDescriptor epoll_;
  FileDescriptor timer_;
  FileDescriptor event_;
  std::atomic<bool> is_armed_ = true;  // A hint that saves the removal of `descriptor_`.
  std::mutex mutex_;                   // Guards the members below.
  bool is_suspended_ = false;
  bool is_registered_ = true;  // Whether `epoll_` has `descriptor_`.
};

}  // namespace canopy::fuse
