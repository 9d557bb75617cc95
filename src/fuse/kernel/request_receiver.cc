#include "fuse/kernel/request_receiver.h"

#include <linux/fuse.h>
#include <poll.h>

#include <cstring>
#include <thread>

#include "fuse/kernel/file_descriptions.h"

namespace canopy::fuse {
namespace {

// A queue that never empties, as at the limit of threads, must not block the caller for good.
constexpr int kMaxPollCount = 2000;
constexpr std::chrono::microseconds kPollInterval{50};

template <typename Body>
std::optional<Body> read_body(const fuse_buf& buffer, size_t size, uint32_t opcode) {
  struct {
    fuse_in_header header;
    Body body;
  } request{};
  if (size < sizeof request) return std::nullopt;
  std::memcpy(&request, buffer.mem, sizeof request);
  return request.header.opcode == opcode ? std::optional(request.body) : std::nullopt;
}

OpenFile& get_open_file(uint64_t handle) {
  const fuse_file_info info{.fh = handle};
  return *get_file_description(&info).file;
}

}  // namespace

int RequestReceiver::receive_request(fuse_session* session, fuse_buf& buffer) {
  std::unique_lock entry_lock(entry_mutex_);
  const std::shared_lock lock(receive_mutex_);
  entry_lock.unlock();
  const int size = fuse_session_receive_buf(session, &buffer);
  if (size <= 0) return size;
  if (const auto release = read_body<fuse_release_in>(buffer, size, FUSE_RELEASE))
    --get_open_file(release->fh).description_count;
  if (const auto write = read_body<fuse_write_in>(buffer, size, FUSE_WRITE);
      write && (write->write_flags & FUSE_WRITE_CACHE) != 0) {
    get_open_file(write->fh).writebacks.add_writeback(write->offset, write->size);
  }
  return size;
}

void RequestReceiver::wait_for_queued_requests(fuse_session* session) {
  pollfd input{.fd = fuse_session_fd(session), .events = POLLIN};
  for (int count = 0; count < kMaxPollCount && poll(&input, 1, 0) > 0 && input.revents == POLLIN;
       ++count)
    std::this_thread::sleep_for(kPollInterval);
  const std::lock_guard entry_lock(entry_mutex_);
  const std::lock_guard lock(receive_mutex_);
}

}  // namespace canopy::fuse
