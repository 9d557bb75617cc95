// Recovers from /proc what a WRITE request omits: the flags of pwritev2(2), and whether the kernel
// has split the system call.
#pragma once

#include <mutex>

#include "fuse/kernel/calling_thread.h"
#include "fuse/open_file.h"

namespace canopy::fuse {

// For the writes of one description, which the kernel sends one at a time. Thread-safe.
class AppendDetector {
 public:
  // Corrects `write.is_append`, which reflects O_APPEND, and sets `write.is_continued` and
  // `write.part`. Returns how long to wait for the next part before asking the kernel whether the
  // call has ended, or std::nullopt if that part is certain to follow.
  std::optional<std::chrono::milliseconds> classify_write(pid_t thread, const FileId& file,
                                                          KernelWrite& write);
  // The system call has failed, so no further part follows.
  void abort_call();

 private:
  std::mutex mutex_;
  std::optional<WriteCall> last_call_;
  uint64_t appended_size_ = 0;  // By the earlier parts of `last_call_`.
};

}  // namespace canopy::fuse
