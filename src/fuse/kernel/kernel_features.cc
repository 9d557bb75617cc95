// libfuse must process INIT, but which flags it can set depends on its version, and its hook for
// replies (fuse_session_custom_io) is disabled from 3.18.3 on. So it writes its reply to a pipe,
// and this file forwards that reply with more flags.
#include "fuse/kernel/kernel_features.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <fuse_lowlevel.h>
#include <linux/fuse.h>

#include <array>
#include <cstring>

#include "io/files.h"

namespace canopy::fuse {
namespace {

struct InitRequest {
  fuse_in_header header;
  fuse_init_in body;
};

struct InitReply {
  fuse_out_header header;
  fuse_init_out body;
};

InitReply capture_reply(fuse_session* session, const fuse_buf& request) {
  const int device = fuse_session_fd(session);
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC | O_NONBLOCK), "pipe2");
  const FileDescriptor reader(ends[0]);
  const FileDescriptor writer(ends[1]);
  // ThreadSanitizer does not follow F_DUPFD_CLOEXEC. After that call it would miss that a reply on
  // the device precedes the next request.
  const FileDescriptor saved_device = open_file("/dev/null", O_RDONLY);
  check_system_call(dup3(device, saved_device.get(), O_CLOEXEC), "dup3");
  check_system_call(dup3(writer.get(), device, O_CLOEXEC), "dup3");
  fuse_session_process_buf(session, &request);
  check_system_call(dup3(saved_device.get(), device, O_CLOEXEC), "dup3");

  InitReply reply{};
  const ssize_t size = read(reader.get(), &reply, sizeof reply);
  if (size != sizeof reply || reply.header.len != sizeof reply) {
    throw std::runtime_error(
        fmt::format("libfuse answered INIT with error {} and {} bytes, expected {} bytes",
                    -reply.header.error, size, sizeof reply));
  }
  return reply;
}

}  // namespace

uint64_t negotiate_features(fuse_session* session, uint64_t requested_features) {
  fuse_buf buffer{};
  const absl::Cleanup free_buffer = [&] { std::free(buffer.mem); };
  const int size = fuse_session_receive_buf(session, &buffer);
  if (size <= 0)
    throw std::system_error(size < 0 ? -size : ENODEV, std::generic_category(), "FUSE INIT");
  InitRequest request{};  // That of an older kernel is shorter.
  std::memcpy(&request, buffer.mem, std::min<size_t>(size, sizeof request));
  if (request.header.opcode != FUSE_INIT) {
    throw std::runtime_error(
        fmt::format("the first FUSE request has opcode {}, expected INIT", request.header.opcode));
  }
  const uint64_t offered_features = uint64_t{request.body.flags2} << 32 | request.body.flags;
  const uint64_t features = offered_features & requested_features;

  InitReply reply = capture_reply(session, buffer);
  reply.body.flags |= static_cast<uint32_t>(features) | (request.body.flags & FUSE_INIT_EXT);
  reply.body.flags2 |= features >> 32;
  check_system_call(write(fuse_session_fd(session), &reply, sizeof reply), "FUSE INIT");
  return features;
}

}  // namespace canopy::fuse
