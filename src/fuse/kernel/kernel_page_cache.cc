#include "fuse/kernel/kernel_page_cache.h"

#include <fmt/core.h>
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/utsname.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {
namespace {

constexpr std::chrono::microseconds kThreadPollInterval{50};

// Whether `thread` of this process sleeps uninterruptibly. Also true if /proc cannot be read, as at
// the descriptor limit, because the caller must not wait for good.
bool is_blocked_in_notification(pid_t thread) {
  std::ifstream file(fmt::format("/proc/self/task/{}/stat", thread));
  std::string line;
  return !std::getline(file, line) || line.substr(line.rfind(')')).starts_with(") D");
}

bool does_invalidation_await_writebacks() {
  static const bool is_awaited = [] {
    utsname system{};
    return uname(&system) == 0 && strverscmp(system.release, "6.16") >= 0;
  }();
  return is_awaited;
}

}  // namespace

void KernelPageCache::invalidate_pages(uint64_t inode_number, uint64_t offset, uint64_t length) {
  const KernelNodeId file_node = connection_.nodes.find_file_node(inode_number);
  const std::shared_ptr<OpenFile> file = connection_.file_system.files.find_file(inode_number);
  const bool is_writable = file && file->writable_description_count > 0;
  if (is_writable) file->pages.begin_invalidation();
  fuse_lowlevel_notify_inval_inode(connection_.session, file_node, offset, length);
  if (is_writable) file->pages.end_invalidation();
  // Before Linux 6.16, that does not wait for a write-back that had already begun.
  if (!file || file->writable_description_count == 0 || !file->pages.may_have_pages()) return;
  if (!does_invalidation_await_writebacks() && file->pages.has_baseline(offset, length)) {
    connection_.receiver.wait_for_queued_writebacks(connection_.session, file_node);
  } else {
    connection_.receiver.wait_for_queued_requests(connection_.session, file_node);
  }
  file->writebacks.wait_for_writebacks(offset, length);
}

// Without a byte, the kernel fails with EFAULT after it has raised the size (fuse_notify_store).
void KernelPageCache::raise_size(uint64_t inode_number, uint64_t size,
                                 std::optional<char> last_byte) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out body;
  } message{
      .header = {.error = FUSE_NOTIFY_STORE},
      .body = {
          .nodeid = connection_.nodes.find_file_node(inode_number), .offset = size - 1, .size = 1}};
  message.header.len = sizeof message + 1;
  const std::array buffers{iovec{&message, sizeof message},
                           iovec{last_byte ? &*last_byte : nullptr, 1}};
  // Not writev(3), whose interceptor in a sanitizer may read the buffers.
  syscall(SYS_writev, fuse_session_fd(connection_.session), buffers.data(), buffers.size());
}

// The notification first waits for the lock of the last page, and it has raised the size by then.
std::future<void> KernelPageCache::start_raising_size(uint64_t inode_number, uint64_t size) {
  const auto thread = std::make_shared<std::atomic<pid_t>>(0);
  std::future<void> notification;
  try {
    notification = std::async(std::launch::async, [=, this] {
      *thread = gettid();
      raise_size(inode_number, size, std::nullopt);
    });
  } catch (const std::system_error&) {
    return {};
  }
  while (notification.wait_for(kThreadPollInterval) != std::future_status::ready) {
    if (*thread != 0 && is_blocked_in_notification(*thread)) break;
  }
  return notification;
}

// This takes the lock, and then fails with ENOTDIR, which libfuse would print.
void KernelPageCache::wait_for_inode_lock(KernelNodeId file_node) const {
  struct {
    fuse_out_header header;
    fuse_notify_inval_entry_out body;
    std::array<char, 2> name{'-'};
  } message{.header = {.error = FUSE_NOTIFY_INVAL_ENTRY},
            .body = {.parent = file_node, .namelen = 1}};
  message.header.len = sizeof message.header + sizeof message.body + message.name.size();
  std::ignore = write(fuse_session_fd(connection_.session), &message, message.header.len);
}

}  // namespace canopy::fuse
