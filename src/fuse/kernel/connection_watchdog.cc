#include "fuse/kernel/connection_watchdog.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <cstring>
#include <tuple>

namespace canopy::fuse {
namespace {

constexpr const char* kFusectlPath = "/sys/fs/fuse/connections";
// The kernel numbers its requests in steps of two.
constexpr uint64_t kRequestIdStep = 2;
// Covers the requests that threads had read, but not yet recorded.
constexpr uint64_t kUnrecordedIdCount = 1 << 18;
constexpr size_t kRequestBufferSize = 32 << 20;  // Must hold the largest request, even if unused.

// Containers rarely mount fusectl, so root uses a detached mount of it.
FileDescriptor open_fusectl() {
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (context.is_open() && fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0)
    return FileDescriptor(fsmount(context.get(), FSMOUNT_CLOEXEC, 0));
  return FileDescriptor(open(kFusectlPath, O_PATH | O_CLOEXEC));
}

void* map_memory(size_t size, int flags) {
  return mmap(nullptr, size, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
}

fuse_in_header read_header(const void* request) {
  fuse_in_header header{};
  std::memcpy(&header, request, sizeof header);
  return header;
}

// The kernel refuses the reply unless that request has been read and is unanswered.
void fail_request(int connection, uint64_t request_id) {
  const fuse_out_header reply{.len = sizeof reply, .error = -ENOTCONN, .unique = request_id};
  std::ignore = write(connection, &reply, sizeof reply);
}

// Fails the queued requests, and tries each id up to `max_id` for those that `parent` has read, the
// newest first. Returns when all threads of `parent` have ended.
void fail_requests(int connection, uint64_t max_id, pid_t parent) {
  const auto process = static_cast<int>(syscall(SYS_pidfd_open, parent, 0));
  void* buffer = map_memory(kRequestBufferSize, MAP_PRIVATE);
  if (process < 0 || buffer == MAP_FAILED) return;
  std::array<pollfd, 2> inputs{{{process, POLLIN}, {connection, POLLIN}}};
  for (uint64_t id = max_id; poll(inputs.data(), inputs.size(), id > 0 ? 0 : -1) >= 0;) {
    if (inputs[0].revents != 0 || (inputs[1].revents & ~POLLIN) != 0) return;
    if (inputs[1].revents != 0 && read(connection, buffer, kRequestBufferSize) > 0)
      fail_request(connection, read_header(buffer).unique);
    for (int count = 0; count < 256 && id > 0; ++count, id -= kRequestIdStep)
      fail_request(connection, id);
  }
}

}  // namespace

ConnectionWatchdog::ConnectionWatchdog(dev_t device, int connection) {
  const std::string name = fmt::format("{}/abort", minor(device));
  abort_file_ = FileDescriptor(openat(open_fusectl().get(), name.c_str(), O_WRONLY | O_CLOEXEC));
  if (!abort_file_.is_open()) {
    void* memory = map_memory(sizeof *max_request_id_, MAP_SHARED);
    check_system_call(memory == MAP_FAILED ? -1 : 0, "mmap");
    max_request_id_ = new (memory) std::atomic<uint64_t>(0);
  }
  const pid_t parent = getpid();
  child_ = check_system_call(fork(), "fork");
  if (child_ == 0) run_child(parent, connection);
}

ConnectionWatchdog::~ConnectionWatchdog() {
  kill(child_, SIGKILL);
  waitpid(child_, nullptr, 0);
  if (max_request_id_ != nullptr) munmap(max_request_id_, sizeof *max_request_id_);
}

void ConnectionWatchdog::record_request(const void* request) const {
  if (max_request_id_ == nullptr) return;
  const fuse_in_header header = read_header(request);
  if (header.opcode == FUSE_NOTIFY_REPLY) return;  // Has an id of this process.
  const uint64_t id = header.unique / kRequestIdStep * kRequestIdStep;  // An interrupt's is odd.
  uint64_t max_id = *max_request_id_;
  while (max_id < id && !max_request_id_->compare_exchange_weak(max_id, id)) {
  }
}

void ConnectionWatchdog::abort_connection() const {
  if (abort_file_.is_open()) {
    std::ignore = write(abort_file_.get(), "1", 1);
  } else {
    kill(child_, SIGUSR1);
  }
}

// The parent has several threads, so this makes only system calls.
void ConnectionWatchdog::run_child(pid_t parent, int connection) const {
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_SETMASK, &signals, nullptr);
  const int descriptor = abort_file_.is_open() ? abort_file_.get() : connection;
  close_range(0, descriptor - 1, 0);
  close_range(descriptor + 1, UINT_MAX, 0);
  std::ignore = chdir("/");
  setsid();  // A SIGKILL to the parent's process group must not end the child.
  prctl(PR_SET_NAME, "canopy-watchdog");
  prctl(PR_SET_PDEATHSIG, SIGUSR1);
  siginfo_t signal{};
  while (getppid() == parent &&
         (sigwaitinfo(&signals, &signal) != SIGUSR1 || signal.si_pid != parent)) {
  }
  if (abort_file_.is_open()) {
    abort_connection();
  } else {
    fail_requests(connection, *max_request_id_ + kUnrecordedIdCount * kRequestIdStep, parent);
  }
  _exit(0);
}

}  // namespace canopy::fuse
