#include "io/polled_writer.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <utility>

#include "base/check.h"

namespace canopy {

PolledWriter::~PolledWriter() {
  if (context_ != 0) syscall(SYS_io_destroy, context_);
}

ssize_t PolledWriter::write_buffer(int descriptor, const iovec& buffer, off_t offset, int flags,
                                   PollFunction poll) {
  if (!std::exchange(has_called_setup_, true)) syscall(SYS_io_setup, 1, &context_);
  iocb request{.aio_rw_flags = flags,
               .aio_lio_opcode = IOCB_CMD_PWRITEV,
               .aio_fildes = static_cast<uint32_t>(descriptor),
               .aio_buf = reinterpret_cast<uintptr_t>(&buffer),
               .aio_nbytes = 1,
               .aio_offset = offset};
  iocb* requests = &request;
  if (context_ == 0 || syscall(SYS_io_submit, context_, 1L, &requests) != 1)
    return pwritev2(descriptor, &buffer, 1, offset, flags);

  io_event event{};
  bool is_complete = false;
  const auto collect_event = [&](const timespec* timeout) {
    const long count = syscall(SYS_io_getevents, context_, 1L, 1L, &event, timeout);
    CHECK_INVARIANT(count >= 0 || errno == EINTR, "io_getevents failed: errno={}", errno);
    return is_complete = count == 1;
  };
  constexpr timespec kZeroTimeout{};
  poll([&] { return collect_event(&kZeroTimeout); });
  while (!is_complete) collect_event(nullptr);
  if (event.res >= 0) return event.res;
  errno = static_cast<int>(-event.res);
  return -1;
}

}  // namespace canopy
