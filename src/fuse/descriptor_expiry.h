// Keeps a paused thread from starting a system call too late. See
// journal/bug-paused-write-outlasts-lock.md.
#pragma once

#include <ctime>
#include <optional>

#include "base/ids.h"

namespace canopy::fuse {

// While an instance exists, a descriptor becomes unusable after a timeout: each system call that
// the creating thread starts on it from then on fails with EBADF, and its store_ranges changes no
// further byte. At most one instance per thread.
class DescriptorExpiry {
 public:
  DescriptorExpiry() = default;
  DescriptorExpiry(const DescriptorExpiry&) = delete;
  DescriptorExpiry& operator=(const DescriptorExpiry&) = delete;
  ~DescriptorExpiry();

  // Call it once. `descriptor` must outlive this instance. Returns false if there is no timer,
  // as at RLIMIT_SIGPENDING.
  bool start_timer(int descriptor, Nanoseconds timeout_ns);
  static bool has_expired();

 private:
  std::optional<timer_t> timer_;
};

}  // namespace canopy::fuse
