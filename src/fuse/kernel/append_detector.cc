#include "fuse/kernel/append_detector.h"

#include <sys/uio.h>

namespace canopy::fuse {
namespace {

constexpr size_t kMinPageSize = 4096;
// A request holds 256 pages, and each buffer occupies at least one.
constexpr size_t kMaxRequestPageCount = 256;
// Another part is likely to follow a full request, and each check would occupy threads until the
// call ends.
constexpr std::chrono::milliseconds kFullRequestCheckDelay{100};

}  // namespace

std::optional<std::chrono::milliseconds> AppendDetector::classify_write(pid_t thread,
                                                                        const FileId& file,
                                                                        KernelWrite& write) {
  const size_t size = write.bytes.size();
  const bool is_cached = write.path == WritePath::kCached;
  const bool may_be_part =
      is_cached ? (write.offset + size) % kMinPageSize == 0 : size >= kMaxRequestPageCount;
  const std::lock_guard lock(mutex_);
  const std::optional<OpenPart> previous = std::exchange(open_part_, std::nullopt);
  const bool is_adjacent =
      previous && previous->thread == thread && previous->end_offset == write.offset;
  const bool is_same_thread = last_call_ && last_call_->thread == thread;
  const std::optional<WriteCall> call =
      read_write_call(thread, {file, write.bytes, write.offset, write.is_append,
                               is_same_thread ? appended_size_ : 0, is_adjacent});
  // A signal or an unreadable buffer ends a call without a request.
  if (call != std::exchange(last_call_, call)) appended_size_ = 0;
  if (call && (call->flags & RWF_APPEND) != 0) write.is_append = true;
  if (call && (call->flags & kNoAppendFlag) != 0) write.is_append = false;

  const bool is_full = is_cached || size >= kMinFullPartSize;
  const std::optional<uint64_t> call_size = call ? call->size : std::nullopt;
  write.is_continued =
      write.is_append && may_be_part && (!call_size || appended_size_ + size < *call_size);
  write.part = {.is_first = appended_size_ == 0, .is_last = !write.is_continued || !call_size};
  appended_size_ = write.part.is_last ? 0 : appended_size_ + size;
  if (call_size) return std::nullopt;
  write.may_follow_full_part = is_adjacent && previous->is_full;
  if (write.is_continued) open_part_ = {thread, write.offset + size, size >= kMinFullPartSize};
  return is_full ? kFullRequestCheckDelay : std::chrono::milliseconds::zero();
}

void AppendDetector::abort_call() {
  const std::lock_guard lock(mutex_);
  appended_size_ = 0;
  open_part_.reset();
}

}  // namespace canopy::fuse
