#include "fuse/kernel/append_detector.h"

#include <sys/uio.h>

#include "fuse/kernel/calling_thread.h"

namespace canopy::fuse {
namespace {

constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.
constexpr size_t kMinPageSize = 4096;
// A request holds 256 pages, and each buffer occupies at least one.
constexpr size_t kMaxRequestPageCount = 256;
// The next part follows at once, unless its thread is preempted or its buffer is swapped out.
constexpr std::chrono::milliseconds kKnownPartTimeout{10'000};
constexpr std::chrono::milliseconds kPossiblePartTimeout{100};

}  // namespace

std::chrono::milliseconds AppendDetector::classify_write(pid_t thread, bool is_at_end,
                                                         KernelWrite& write) {
  const size_t size = write.bytes.size();
  const bool is_cached = write.path == WritePath::kCached;
  const bool may_be_part =
      is_cached ? (write.offset + size) % kMinPageSize == 0 : size >= kMaxRequestPageCount;
  const std::lock_guard lock(mutex_);
  // At the end of the object, either flag makes a difference only during another mount's append.
  const bool needs_call = std::exchange(is_first_write_, false) || has_seen_append_flag_ ||
                          !is_at_end || (write.is_append && may_be_part);
  const std::optional<WriteCall> call = needs_call ? read_write_call(thread) : std::nullopt;
  if (call && (call->flags & RWF_APPEND) != 0) write.is_append = has_seen_append_flag_ = true;
  if (call && (call->flags & kNoAppendFlag) != 0) write.is_append = false;

  const bool is_full = is_cached || size > (kMaxRequestPageCount - 1) * kMinPageSize;
  write.is_continued =
      write.is_append && may_be_part && (call ? appended_size_ + size < call->size : is_full);
  appended_size_ = write.is_continued && call ? appended_size_ + size : 0;
  return call ? kKnownPartTimeout : kPossiblePartTimeout;
}

void AppendDetector::abort_call() {
  const std::lock_guard lock(mutex_);
  appended_size_ = 0;
}

}  // namespace canopy::fuse
