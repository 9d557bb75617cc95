#include "fuse/kernel/request_receiver.h"

#include <linux/fuse.h>
#include <poll.h>

#include <cstring>
#include <fstream>
#include <thread>

#include "fuse/kernel/file_descriptions.h"

#ifdef CANOPY_HAS_SANITIZERS
// libfuse frees its record of a marker with the reply, but not if the session ends before that.
extern "C" const char* __lsan_default_suppressions() {
  return "leak:fuse_lowlevel_notify_retrieve\n";
}
#endif

namespace canopy::fuse {
namespace {

// A queue that is not read, as at the limit of threads, must not block the caller for good.
constexpr int kMaxPollCount = 100'000;
constexpr std::chrono::microseconds kPollInterval{50};
constexpr std::chrono::milliseconds kBacklogPollInterval{1};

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

thread_local uint64_t write_id = 0;
thread_local bool may_be_background = false;

// The kernel applies that parameter to a mount without CAP_SYS_ADMIN.
uint64_t get_background_limit() {
  static const uint64_t limit = [] {
    uint64_t user_limit = 0;
    std::ifstream("/sys/module/fuse/parameters/max_user_bgreq") >> user_limit;
    constexpr uint64_t kDefaultLimitWith512Mib = 167;
    return std::min<uint64_t>(user_limit > 0 ? user_limit : kDefaultLimitWith512Mib,
                              kMaxBackgroundCount);
  }();
  return limit;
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
  const uint32_t opcode = static_cast<const fuse_in_header*>(buffer.mem)->opcode;
  may_be_background = opcode == FUSE_READ || opcode == FUSE_WRITE || opcode == FUSE_RELEASE ||
                      opcode == FUSE_RELEASEDIR;
  if (may_be_background) ++received_background_count_;
  if (const auto release = read_body<fuse_release_in>(buffer, size, FUSE_RELEASE)) {
    if (release->fh == kOwnHandle) {
      ++own_release_count_;
    } else {
      --get_open_file(release->fh).description_count;
      ++get_open_file(release->fh).pending_unlock_count;
    }
  }
  if (const auto write = read_body<fuse_write_in>(buffer, size, FUSE_WRITE)) {
    OpenFile& file = get_open_file(write->fh);
    write_id = static_cast<const fuse_in_header*>(buffer.mem)->unique;
    ((write->write_flags & FUSE_WRITE_CACHE) != 0 ? file.writebacks : file.writes)
        .add_request(write_id);
  }
  if (read_body<fuse_notify_retrieve_in>(buffer, size, FUSE_NOTIFY_REPLY)) ++received_marker_count_;
  return size;
}

void RequestReceiver::end_request() {
  if (std::exchange(may_be_background, false)) ++ended_background_count_;
}

uint64_t RequestReceiver::get_write_id() { return write_id; }

void RequestReceiver::wait_for_received_requests() {
  const std::lock_guard entry_lock(entry_mutex_);
  const std::lock_guard lock(receive_mutex_);
}

uint64_t RequestReceiver::queue_marker(fuse_session* session, uint64_t file_node) {
  const std::lock_guard lock(marker_mutex_);
  const int result =
      fuse_lowlevel_notify_retrieve(session, file_node, /*size=*/0, /*offset=*/0, nullptr);
  return result == 0 ? ++queued_marker_count_ : UINT64_MAX;
}

// The kernel's queue is first in, first out, and that of a busy mount is never empty.
bool RequestReceiver::wait_for_queued_requests(fuse_session* session, uint64_t file_node) {
  pollfd input{.fd = fuse_session_fd(session), .events = POLLIN};
  const auto has_input = [&] { return poll(&input, 1, 0) > 0 && input.revents == POLLIN; };
  int count = 0;
  if (has_input()) {
    prepare_wait();
    const uint64_t marker = queue_marker(session, file_node);
    for (; count < kMaxPollCount && received_marker_count_ < marker && has_input(); ++count)
      std::this_thread::sleep_for(kPollInterval);
  }
  wait_for_received_requests();
  return count < kMaxPollCount;
}

// fuse_conn::bg_queue is empty unless the limit of requests is active. Other files can keep it full
// for good, but it is first in, first out, and a release passes through it.
void RequestReceiver::wait_for_background_requests(fuse_session* session, uint64_t file_node,
                                                   absl::FunctionRef<void()> start_own_open) {
  const uint64_t earlier_open_count = own_open_count_;
  for (int round = 0; fuse_session_exited(session) == 0; ++round) {
    const bool has_later_release = own_release_count_ > earlier_open_count;
    const uint64_t ended_count = ended_background_count_;
    const uint64_t received_count = received_background_count_;
    const bool has_timed_out = !wait_for_queued_requests(session, file_node);
    if (has_later_release) return;
    if (received_background_count_ - ended_count < get_background_limit() &&
        (!has_timed_out || received_background_count_ == received_count))
      return;
    if (round == 0) start_own_open();
    std::this_thread::sleep_for(kBacklogPollInterval);
  }
}

}  // namespace canopy::fuse
