#include "fuse/kernel/kernel_node_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/utsname.h>

#include <array>
#include <cstring>
#include <fstream>
#include <thread>

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {
namespace {

constexpr std::chrono::microseconds kThreadPollInterval{100};

class TaskCaller : public Caller {
 public:
  explicit TaskCaller(const OwnThreads& threads) : threads_(threads) {}
  bool is_interrupted(bool /*is_repeatable*/) override { return threads_.is_stopping(); }

 private:
  const OwnThreads& threads_;
};

// Whether `thread` of this process sleeps uninterruptibly. Also true if /proc cannot be read, as at
// the descriptor limit, because the caller must not wait for good.
bool is_blocked_in_notification(pid_t thread) {
  std::ifstream file(fmt::format("/proc/self/task/{}/stat", thread));
  std::string line;
  return !std::getline(file, line) || line.substr(line.rfind(')')).starts_with(") D");
}

// The kernel raises the size, locks the last page, and then fails with EFAULT (fuse_notify_store).
void store_from_null_buffer(int device, KernelNodeId node, uint64_t size) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out body;
  } message{.header = {.error = FUSE_NOTIFY_STORE},
            .body = {.nodeid = node, .offset = size - 1, .size = 1}};
  message.header.len = sizeof message + 1;
  const std::array buffers{iovec{&message, sizeof message}, iovec{nullptr, 1}};
  // Not writev(3), whose interceptor in a sanitizer may read the buffers.
  syscall(SYS_writev, device, buffers.data(), buffers.size());
}

}  // namespace

KernelNodeFile::KernelNodeFile(KernelConnection& connection, KernelNodeId node,
                               std::weak_ptr<WriteOrder> writebacks)
    : connection_(connection),
      threads_(connection.own_threads),
      node_(node),
      writebacks_(std::move(writebacks)) {}

// The dentry would keep the kernel from forgetting a removed file.
KernelNodeFile::~KernelNodeFile() {
  if (!may_have_dentry_) return;
  use_connection([&] {
    const std::string name = std::to_string(node_);
    return fuse_lowlevel_notify_inval_entry(connection_.session, kOwnDirectoryNode, name.data(),
                                            name.size()) == 0;
  });
}

bool KernelNodeFile::use_connection(absl::FunctionRef<bool()> use) {
  if (!threads_->begin_use()) return false;
  const absl::Cleanup end_use = [this] { threads_->end_use(); };
  return use();
}

bool KernelNodeFile::use_descriptor(OwnCall call, absl::FunctionRef<bool(int)> use) {
  prepare_wait();
  return use_connection([&] {
    call.node = node_;
    bool is_done = false;
    threads_->run_call(call, [&] {
      std::unique_lock lock(mutex_);
      std::shared_ptr<const FileDescriptor> descriptor = descriptor_.lock();
      lock.unlock();
      if (descriptor == nullptr) {
        may_have_dentry_ = true;
        const std::string path =
            fmt::format("{}/{}/{}", connection_.mount_point, threads_->get_directory_name(), node_);
        descriptor = std::make_shared<FileDescriptor>(open(path.c_str(), O_PATH | O_CLOEXEC));
        if (!descriptor->is_open()) return;
        const std::lock_guard guard(mutex_);
        descriptor_ = descriptor;
      }
      is_done = use(descriptor->get());
    });
    return is_done;
  });
}

void KernelNodeFile::invalidate_pages(PageRange range) {
  const uint64_t length = range.end_offset > INT64_MAX ? 0 : range.end_offset - range.offset;
  use_connection([&] {
    return fuse_lowlevel_notify_inval_inode(connection_.session, node_, range.offset, length) == 0;
  });
}

bool KernelNodeFile::writes_back_copies() const {
  static const bool is_before_616 = [] {
    utsname system{};
    return uname(&system) != 0 || strverscmp(system.release, "6.16") < 0;
  }();
  return is_before_616;
}

void KernelNodeFile::wait_for_writebacks() {
  if (!writes_back_copies()) return;
  use_connection([&] {
    connection_.receiver.wait_for_background_requests(connection_.session, node_, [this] {
      start_task([this](Caller& /*caller*/) { write_back_pages(); });
    });
    return true;
  });
  if (const std::shared_ptr<WriteOrder> writebacks = writebacks_.lock())
    writebacks->wait_for_current_requests();
}

void KernelNodeFile::wait_for_queued_requests() {
  use_connection(
      [&] { return connection_.receiver.wait_for_queued_requests(connection_.session, node_); });
}

void KernelNodeFile::discard_outstanding_attributes() {
  use_connection(
      [&] { return fuse_lowlevel_notify_inval_inode(connection_.session, node_, -1, 0) == 0; });
}

// A fill can hold the lock of the last page, and wait for the calling thread.
bool KernelNodeFile::raise_size(uint64_t size) {
  const auto thread = std::make_shared<std::atomic<pid_t>>(0);
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> notification = completion->get_future();
  const auto notify_kernel = [=, this](Caller& /*caller*/) {
    *thread = gettid();
    store_from_null_buffer(fuse_session_fd(connection_.session), node_, size);
    completion->set_value();
  };
  if (!start_task(notify_kernel)) return false;
  while (notification.wait_for(kThreadPollInterval) != std::future_status::ready) {
    if (*thread != 0 && is_blocked_in_notification(*thread)) break;
  }
  return true;
}

std::optional<uint64_t> KernelNodeFile::read_size() {
  struct statx state {};
  const auto read_state = [&](int descriptor) {
    return statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &state) == 0;
  };
  return use_descriptor({}, read_state) ? std::optional<uint64_t>(state.stx_size) : std::nullopt;
}

bool KernelNodeFile::refresh_size(const std::function<Result<uint64_t>()>& get_size) {
  return use_descriptor({.get_size = &get_size}, [](int descriptor) {
    struct statx state {};
    return statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &state) == 0 ||
           errno == ECANCELED;
  });
}

bool KernelNodeFile::write_back_pages() {
  return use_descriptor({}, [](int descriptor) {
    const std::string path = fmt::format("/proc/self/fd/{}", descriptor);
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
    constexpr int kFlags =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    return file.is_open() && sync_file_range(file.get(), 0, 0, kFlags) == 0;
  });
}

// A chown without ids needs no permission, and the kernel sends its setattr under the lock.
bool KernelNodeFile::run_under_inode_lock(const std::function<void()>& action) {
  return use_descriptor({.locked_action = &action}, [](int descriptor) {
    return fchownat(descriptor, "", -1, -1, AT_EMPTY_PATH) < 0 && errno == ECANCELED;
  });
}

bool KernelNodeFile::start_task(const std::function<void(Caller&)>& task) {
  std::shared_ptr<void> kept_owner = owner.lock();
  if (kept_owner == nullptr || !threads_->begin_use()) return false;
  auto run_task = [task = task, kept_owner = std::move(kept_owner), threads = threads_]() mutable {
    TaskCaller caller(*threads);
    task(caller);
    task = nullptr;
    kept_owner.reset();
    threads->end_use();
  };
  prepare_wait();
  try {
    std::thread(std::move(run_task)).detach();
  } catch (const std::system_error&) {
    threads_->end_use();
    return false;
  }
  return true;
}

}  // namespace canopy::fuse
