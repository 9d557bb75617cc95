// flock(2) and fcntl(2) locks.
#include <sys/file.h>

#include "fuse/kernel/file_descriptions.h"
#include "fuse/kernel/timed_replies.h"

namespace canopy::fuse {
namespace {

// Holders that come and go could keep a non-blocking call running for good.
constexpr size_t kMaxAwaitedHolderCount = 16;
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

// Repeats `attempt` while its conflict may be the lock of a description that has been closed.
Result<std::optional<FileLock>> find_conflict(
    KernelRequest& request, OpenFile& file,
    absl::FunctionRef<Result<std::optional<FileLock>>()> attempt) {
  std::vector<Registration> awaited_holders;
  while (true) {
    ASSIGN_OR_RETURN(conflict, attempt());
    if (!conflict || awaited_holders.size() == kMaxAwaitedHolderCount ||
        std::ranges::count(awaited_holders, conflict->registration) > 0 ||
        !file.wait_for_releases(request, conflict->registration))
      return conflict;
    awaited_holders.push_back(conflict->registration);
  }
}

Status try_lock(KernelRequest& request, const FileDescription& description, const FileLock& lock) {
  OpenFile& file = *description.file;
  const auto set_lock = [&] { return file.set_lock(request, lock, &description); };
  ASSIGN_OR_RETURN(conflict, find_conflict(request, file, set_lock));
  return {conflict ? EAGAIN : 0};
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
  OpenFile& file = *get_file_description(info).file;
  const auto test_lock = [&] {
    return file.registration.test_lock(request, convert_lock(*lock, info));
  };
  ASSIGN_OR_RETURN(held, find_conflict(request, file, test_lock));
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
