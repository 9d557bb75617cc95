// Ends a FUSE connection whose requests are no longer served.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <cstdint>

#include "io/file_descriptor.h"

namespace canopy::fuse {

// A thread in a KernelFile call can wait uninterruptibly for another request. If the process is
// killed meanwhile, that thread keeps /dev/fuse open, and so the kernel never fails the request.
// A child process therefore aborts the connection when the constructing thread dies. Without access
// to the fusectl file system, it answers all requests with an error until the process has ended.
class ConnectionWatchdog {
 public:
  // `device` is that of the mount, and `connection` its descriptor of /dev/fuse. Throws
  // std::system_error.
  ConnectionWatchdog(dev_t device, int connection);
  ConnectionWatchdog(const ConnectionWatchdog&) = delete;
  ConnectionWatchdog& operator=(const ConnectionWatchdog&) = delete;
  ~ConnectionWatchdog();

  // Call for each request that is read from the connection. Thread-safe.
  void record_request(const void* request) const;
  // Fails all outstanding and future requests.
  void abort_connection() const;

 private:
  [[noreturn]] void run_child(pid_t parent, int connection) const;

  FileDescriptor abort_file_;
  // Without `abort_file_`: the highest id of the recorded requests. Shared with the child.
  std::atomic<uint64_t>* max_request_id_ = nullptr;
  pid_t child_ = 0;
};

}  // namespace canopy::fuse
