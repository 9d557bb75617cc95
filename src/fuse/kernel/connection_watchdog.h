// Ends a FUSE connection whose requests are no longer served.
#pragma once

#include <sys/types.h>

#include "io/file_descriptor.h"

namespace canopy::fuse {

// A thread in a PageCache call can wait uninterruptibly for another request. If the process is
// killed meanwhile, that thread keeps /dev/fuse open, and so the kernel never fails the request.
// A child process therefore aborts the connection when the constructing thread dies.
class ConnectionWatchdog {
 public:
  // `device` is that of the mount. Logs a warning and does nothing without access to the
  // fusectl file system. Throws std::system_error.
  explicit ConnectionWatchdog(dev_t device);
  ConnectionWatchdog(const ConnectionWatchdog&) = delete;
  ConnectionWatchdog& operator=(const ConnectionWatchdog&) = delete;
  ~ConnectionWatchdog();

  // Fails all outstanding and future requests.
  void abort_connection() const;

 private:
  [[noreturn]] void run_child(pid_t parent) const;

  FileDescriptor abort_file_;
  pid_t child_ = 0;
};

}  // namespace canopy::fuse
