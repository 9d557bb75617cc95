// Recovers from /proc what a WRITE request omits: the flags of pwritev2(2), and whether the kernel
// has split the system call.
#pragma once

#include <mutex>

#include "fuse/open_file.h"

namespace canopy::fuse {

// For the writes of one description, which the kernel sends one at a time. Thread-safe.
class AppendDetector {
 public:
  // Corrects `write.is_append`, which reflects O_APPEND, and sets `write.is_continued`. Returns how
  // long to wait for the next part. `is_at_end` tells that `write.offset` is the object's size.
  std::chrono::milliseconds classify_write(pid_t thread, bool is_at_end, KernelWrite& write);
  // The system call has failed, so no further part follows.
  void abort_call();

 private:
  std::mutex mutex_;
  bool is_first_write_ = true;
  bool has_seen_append_flag_ = false;
  uint64_t appended_size_ = 0;  // By the earlier parts of the current system call.
};

}  // namespace canopy::fuse
