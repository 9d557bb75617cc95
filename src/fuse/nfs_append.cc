#include "fuse/nfs_append.h"

#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstring>

#include "fuse/aio_context.h"

namespace canopy::fuse {
namespace {

// A write at an offset takes no lock, and so could change the size before each attempt.
constexpr int kMaxConfirmationCount = 8;

// Callers would repeat a write that fails with io_setup's EAGAIN, so this fails with EIO.
Status open_append_context(AioContext& context) {
  static std::atomic<bool> has_logged = false;
  if (context.id != 0) return {};
  if (context.open_context(1)) {
    has_logged = false;
    return {};
  }
  if (!has_logged.exchange(true)) {
    spdlog::error(
        "appends to NFS fail, because io_setup failed: {}; raise fs.aio-max-nr, or allow the AIO "
        "system calls",
        std::strerror(errno));
  }
  return {EIO};
}

}  // namespace

Result<uint64_t> confirm_size(int descriptor, uint64_t cached_size) {
  uint64_t size = cached_size;
  for (int count = 0; count < kMaxConfirmationCount; ++count) {
    std::array<char, 2> bytes{};
    const ssize_t expected_count = size > 0 ? 1 : 0;
    const ssize_t read_count = pread(descriptor, bytes.data(), bytes.size(), size - expected_count);
    RETURN_IF_ERROR(get_call_status(read_count));
    if (read_count == expected_count) return size;
    ASSIGN_OR_RETURN(state, read_object_state(descriptor));
    size = state.size;
  }
  spdlog::warn("an append to NFS fails, because other writes changed the size {} times meanwhile",
               kMaxConfirmationCount);
  return Status{EIO};
}

// A fatal signal ends the wait of a pwrite but not its requests. An asynchronous write holds a
// reference to the file description until it has completed.
Result<size_t> write_retaining_lock(int descriptor, std::string_view bytes, uint64_t offset) {
  thread_local AioContext context;
  RETURN_IF_ERROR(open_append_context(context));
  iocb request = make_write_request(descriptor, bytes, offset);
  iocb* requests = &request;
  RETURN_IF_ERROR(get_call_status(syscall(SYS_io_submit, context.id, 1L, &requests)));
  io_event event{};
  while (syscall(SYS_io_getevents, context.id, 1L, 1L, &event, nullptr) < 0) {
    if (errno != EINTR) return get_call_status(-1);
  }
  if (event.res < 0) return Status{static_cast<int>(-event.res)};
  return event.res;
}

}  // namespace canopy::fuse
