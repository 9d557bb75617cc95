// Writes through Linux AIO, so that the calling thread can poll for the completion. A blocking
// durable write wakes its thread up to three times. See journal/idle-latency.md.
#pragma once

#include <absl/functional/function_ref.h>
#include <linux/aio_abi.h>
#include <sys/uio.h>

namespace canopy {

// Not thread-safe. Unlike a blocking write, one of these can outlive a killed process. It keeps
// its file description, and so a lock on that, until it completes.
class PolledWriter {
 public:
  // Calls its argument until that returns true, or for as long as polling is worthwhile.
  using PollFunction = absl::FunctionRef<void(absl::FunctionRef<bool()>)>;

  PolledWriter() = default;
  PolledWriter(const PolledWriter&) = delete;
  PolledWriter& operator=(const PolledWriter&) = delete;
  ~PolledWriter();

  // Has the effect and the result of pwritev2, which it calls if the kernel refuses AIO. Blocks if
  // `poll` returns before the completion.
  ssize_t write_buffer(int descriptor, const iovec& buffer, off_t offset, int flags,
                       PollFunction poll);

 private:
  aio_context_t context_ = 0;  // 0 until the first write, and if io_setup has failed.
  bool has_called_setup_ = false;
};

}  // namespace canopy
