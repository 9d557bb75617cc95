// flock(2) and fcntl(2) locks.
#include <sys/file.h>

#include <thread>

#include "fuse/kernel/file_descriptions.h"
#include "fuse/kernel/timed_replies.h"

namespace canopy::fuse {
namespace {

constexpr std::chrono::milliseconds kMinPollInterval{1};
// The kernel reports the last close of a file only after close(2) has returned. A non-blocking
// flock polls this often, 15 ms in all, so that it rarely meets a lock that is being released.
constexpr int kFlockAttemptCount = 5;
// Otherwise a periodic signal with SA_RESTART could cancel every attempt on a slow cluster.
constexpr Nanoseconds kMinCancellableWaitNs = kSecond;

FileLock convert_lock(const struct flock& lock, const fuse_file_info* info) {
  const auto first_offset = static_cast<uint64_t>(lock.l_start);
  return {.owner = {LockKind::kFcntl, info->lock_owner},
          .type = lock.l_type == F_RDLCK   ? LockType::kShared
                  : lock.l_type == F_WRLCK ? LockType::kExclusive
                                           : LockType::kUnlocked,
          .first_offset = first_offset,
          .last_offset = lock.l_len == 0 ? kMaxLockOffset : first_offset + lock.l_len - 1,
          .pid = static_cast<uint32_t>(lock.l_pid)};
}

// Any signal ends the wait.
Status wait_for_lock(KernelRequest& request, const FileDescription& description,
                     const FileLock& lock) {
  LockWait wait(request.file_system.metadata.lock_waits);
  Nanoseconds attempt_start_ns = 0;
  wait.is_cancelled = [&] {
    return request.has_signal() &&
           read_system_clock(CLOCK_MONOTONIC) - attempt_start_ns > kMinCancellableWaitNs;
  };
  while (true) {
    attempt_start_ns = read_system_clock(CLOCK_MONOTONIC);
    ASSIGN_OR_RETURN(conflict, description.file->set_lock(request, lock, &description, &wait));
    if (!conflict) return {};
    for (bool is_due = false; !is_due;) {
      is_due = wait.wait_until_due(kInterruptPollInterval);
      if (request.has_signal()) return {EINTR};
    }
  }
}

Status try_lock(KernelRequest& request, const FileDescription& description, const FileLock& lock) {
  int attempt_count = lock.owner.kind == LockKind::kFlock ? kFlockAttemptCount : 1;
  for (auto interval = kMinPollInterval;; interval *= 2) {
    ASSIGN_OR_RETURN(conflict, description.file->set_lock(request, lock, &description));
    if (!conflict) return {};
    if (--attempt_count == 0) return {EAGAIN};
    std::this_thread::sleep_for(interval);
  }
}

Status acquire_lock(KernelRequest& request, const FileDescription& description,
                    const FileLock& lock, bool is_blocking) {
  OpenFile& file = *description.file;
  is_blocking &= lock.type != LockType::kUnlocked;
  // The next holder must see the stores to shared mappings. A close writes them back by itself.
  const bool ends_exclusion =
      lock.type != LockType::kExclusive && file.registration.may_have_exclusive_lock(lock.owner);
  if (ends_exclusion) description.cache->pages.write_back_pages();
  RETURN_IF_ERROR((is_blocking ? wait_for_lock : try_lock)(request, description, lock));
  if (lock.type == LockType::kUnlocked)
    return send_status(request, ends_exclusion
                                    ? file.object.errors.report_error(&description.error_cursor)
                                    : Status{});
  // The lock is held even if this fails.
  std::ignore = file.revalidate_cache(request, *description.cache);
  expire_attributes(request);
  return send_status(request, {});
}

Status handle_getlk(KernelRequest& request, uint64_t /*inode_number*/, fuse_file_info* info,
                    struct flock* lock) {
  ASSIGN_OR_RETURN(held, get_file_description(info).file->registration.test_lock(
                             request, convert_lock(*lock, info)));
  lock->l_type = F_UNLCK;
  if (held) {
    const bool is_local =
        held->registration.session == request.file_system.session.get_status().session;
    lock->l_type = held->type == LockType::kShared ? F_RDLCK : F_WRLCK;
    lock->l_start = held->first_offset;
    lock->l_len =
        held->last_offset == kMaxLockOffset ? 0 : held->last_offset - held->first_offset + 1;
    lock->l_pid = is_local ? held->pid : 0;
  }
  return send_reply(request, fuse_reply_lock, lock);
}

Status handle_setlk(KernelRequest& request, uint64_t /*inode_number*/, fuse_file_info* info,
                    struct flock* lock, int is_blocking) {
  return acquire_lock(request, get_file_description(info), convert_lock(*lock, info),
                      is_blocking != 0);
}

Status handle_flock(KernelRequest& request, uint64_t /*inode_number*/, fuse_file_info* info,
                    int operation) {
  // Unlike `lock_owner`, `fh` is not reused before the release has been handled.
  const FileLock lock{.owner = {LockKind::kFlock, info->fh},
                      .type = (operation & LOCK_SH) != 0   ? LockType::kShared
                              : (operation & LOCK_EX) != 0 ? LockType::kExclusive
                                                           : LockType::kUnlocked};
  return acquire_lock(request, get_file_description(info), lock, (operation & LOCK_NB) == 0);
}

}  // namespace

void add_lock_handlers(fuse_lowlevel_ops& handlers) {
  handlers.getlk = dispatch_request<handle_getlk>;
  handlers.setlk = dispatch_request<handle_setlk>;
  handlers.flock = dispatch_request<handle_flock>;
}

}  // namespace canopy::fuse
