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
  // Corrects `write.is_append`, which reflects O_APPEND, and sets the members that follow it.
  // Returns how long to wait for the next part before asking the kernel whether the
  // call has ended, or std::nullopt if that part is certain to follow.
  std::optional<std::chrono::milliseconds> classify_write(pid_t thread, const FileId& file,
                                                          KernelWrite& write);
  // The system call has failed, so no further part follows.
  void abort_call();

 private:
  // A request of an append whose size is unknown. Another part may follow it.
  struct OpenPart {
    pid_t thread = 0;
    uint64_t end_offset = 0;
    bool is_full = false;
  };

  std::mutex mutex_;
  std::optional<OpenPart> open_part_;  // Set if that was the last request.
  std::optional<WriteCall> last_call_;
  uint64_t appended_size_ = 0;  // By the earlier parts of `last_call_`.
};

}  // namespace canopy::fuse
