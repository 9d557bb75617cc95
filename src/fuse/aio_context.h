// A context of Linux's native asynchronous I/O.
#pragma once

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <string_view>

namespace canopy::fuse {

struct AioContext {
  AioContext() = default;
  AioContext(const AioContext&) = delete;
  AioContext& operator=(const AioContext&) = delete;
  ~AioContext() { close_context(); }

  // `request_count` counts toward fs.aio-max-nr. Sets errno if it returns false.
  bool open_context(size_t request_count) {
    return id != 0 || syscall(SYS_io_setup, request_count, &id) == 0;
  }
  // Waits for the pending requests.
  void close_context() {
    if (id != 0) syscall(SYS_io_destroy, id);
    id = 0;
  }

  aio_context_t id = 0;
};

inline iocb make_write_request(int descriptor, std::string_view bytes, uint64_t offset) {
  iocb request{};
  request.aio_lio_opcode = IOCB_CMD_PWRITE;
  request.aio_fildes = descriptor;
  request.aio_buf = reinterpret_cast<uintptr_t>(bytes.data());
  request.aio_nbytes = bytes.size();
  request.aio_offset = offset;
  return request;
}

}  // namespace canopy::fuse
