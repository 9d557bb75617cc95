// Lets threads sleep until a descriptor is readable, except while another thread polls it.
#pragma once

#include <mutex>

#include "io/file_descriptor.h"
#include "runtime/environment.h"

namespace canopy::fuse {

// Thread-safe. Wakeups are enabled at first.
class InputWaiter {
 public:
  explicit InputWaiter(int descriptor);

  // Input wakes the thread that began to wait last, and disables wakeups. May return early.
  // Returns false if `timeout_ms` has passed; -1 means no timeout.
  bool wait_for_input(int timeout_ms = -1) const;
  void enable_wakeups();
  void disable_wakeups();
  // From this monotonic time until the next call, every wait ends, also with wakeups disabled.
  void set_deadline(Nanoseconds deadline_ns) const;

 private:
  void set_events(int operation, int descriptor, uint32_t events) const;

  int descriptor_;
  FileDescriptor epoll_;
  FileDescriptor timer_;
  std::mutex mutex_;
  bool is_registered_ = false;  // Whether `epoll_` has `descriptor_`. Guarded by `mutex_`.
};

}  // namespace canopy::fuse
