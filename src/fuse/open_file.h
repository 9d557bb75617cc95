// A regular file that is open on this mount: the operations that involve several of its parts.
#pragma once

#include <absl/cleanup/cleanup.h>

#include "fuse/append_lock.h"
#include "fuse/failed_writes.h"
#include "fuse/file_registration.h"
#include "fuse/file_writer.h"
#include "fuse/quota_guard.h"
#include "fuse/remote_pages.h"
#include "fuse/writeback_tracker.h"

namespace canopy::fuse {

enum class WritePath : uint8_t {
  kUncached,
  kCached,     // The kernel has also stored the bytes in its pages.
  kWriteback,  // Of pages that are dirty in a shared mapping.
};

// A request of this size occupies all of its 256 pages.
inline constexpr size_t kMinFullPartSize = 255 * 4096 + 1;
// The next part of an append follows at once, unless its thread is preempted or its buffer is
// swapped out.
inline constexpr std::chrono::milliseconds kPartTimeout{10'000};

struct KernelWrite {
  std::string_view bytes;
  uint64_t offset = 0;
  WritePath path = WritePath::kCached;
  bool is_append = false;  // Then `offset` is the cached size, which ignores other mounts' writes.
  bool is_continued = false;  // Of an append: the next one may be a part of the same system call.
  CallPart part;
  // The size of the call is unknown, and the thread's previous request had kMinFullPartSize.
  bool may_follow_full_part = false;
  CachedPages::PendingNotifications* notifications = nullptr;  // For WritePath::kCached.
};

struct WriteOutcome {
  size_t size = 0;
  std::optional<uint64_t>
      retention_id;  // If set, the caller must end that retention of the AppendLock.
};

// Shared by all opens of one inode. Thread-safe. Once the file is lost, every call that accesses
// its contents fails with EIO.
//
// The lock order is: AppendLock, the mutexes of CachedPages, FileCalls::Lock, any other mutex.
class OpenFile {
 public:
  OpenFile(const MountServices& services, const KnownInode& inode, uint64_t open_id);

  uint64_t get_inode_number() const { return calls.inode_number; }
  bool is_lost() const { return calls.is_lost(); }

  // Opens the object, if the inode in the InodeTable can have one. Settles a size that differs.
  Status prepare_reading(Caller& caller);
  // Registers a file that was never written, which would be erased with its last link.
  Status register_if_unwritten(Caller& caller);
  // Follows prepare_reading. Creates a missing object, unless that would newly keep the library
  // from setting the size of a file that is not `is_new`.
  Status create_readable_object(Caller& caller, bool is_new);
  // Keeps the inode from being erased with its last link, and the library from setting its size.
  Status prepare_writing(Caller& caller);
  // Opens the object for writing, and creates it if the file was never written. Follows
  // prepare_writing. If `replaces_contents`, an object that has been lost starts anew.
  Status open_writable_object(Caller& caller, bool replaces_contents = false);
  // Until the result is destroyed, close_writable_object has no effect.
  [[nodiscard]] auto retain_writable_object() {
    const std::lock_guard lock(writable_mutex_);
    ++writable_use_count_;
    return absl::Cleanup([this] { --writable_use_count_; });
  }
  // Makes the descriptor of a local object read-only, unless a writable description or a change
  // needs it. Other mounts of this host cannot tell a writable one from a mapping.
  void close_writable_object();

  // Without an object, the size is that in the InodeTable.
  Result<size_t> read_bytes(Caller& caller, std::span<char> buffer, uint64_t offset,
                            bool fills_pages = false);
  // lseek(2) with SEEK_DATA or SEEK_HOLE.
  Result<uint64_t> seek_extent(Caller& caller, uint64_t offset, int whence);
  // `cache` is required as in CachedPages. Fails with EINTR for a part of an append that can
  // no longer follow the previous one, which makes the system call return a short count.
  Result<WriteOutcome> write_bytes(Caller& caller, const Credentials& user,
                                   const KernelWrite& write, PageCache* cache = nullptr);
  Status set_size(Caller& caller, const Credentials& user, uint64_t size);
  // fallocate(2).
  Status allocate_range(Caller& caller, PageCache& cache, const Credentials& user, int mode,
                        uint64_t offset, uint64_t length);
  // Makes the mappings on other mounts show the stores that have been written back. A close or an
  // unlock can ignore a failure, because the next open or lock drops those pages.
  Status publish_stores();
  // Makes completed writes durable.
  Status sync_object(Caller& caller);
  // fsync(2). Its success also proves that the file's locks were held until the call.
  Status sync_contents(Caller& caller);

  // FileRegistration::set_lock, after which the next holder sees what was written under the lock.
  Result<std::optional<FileLock>> set_lock(Caller& caller, const FileLock& lock,
                                           FileRegistration::Description description,
                                           LockWait* wait = nullptr);
  // These two also unlock after a failed settlement, and send no request if there is no lock.
  Status unlock_owner(Caller& caller, const LockOwner& owner,
                      FileRegistration::Description description);
  Status unlock_description(Caller& caller, FileRegistration::Description description);
  // After an open or a granted lock, shows the kernel what other mounts have written.
  Status revalidate_cache(PageCache& cache, uint64_t node);

  FileCalls calls;
  FileRegistration registration;
  FileObject object;
  AppendLock append_lock{object};
  CachedPages pages;
  RemotePages remote_pages;
  FileWriter writer;
  QuotaGuard quota;
  WritebackTracker writebacks;
  FailedWrites failed_writes;
  // The kernel's node of the last description that can dirty pages, or 0.
  std::atomic<uint64_t> mappable_node = 0;
  std::atomic<size_t> writable_description_count = 0;
  std::atomic<size_t> description_count = 0;  // Of those whose RELEASE has not been received.
  // Once set, the file needs the periodic register_if_older, which repeats a failed unlock.
  std::atomic<bool> was_lock_interrupted = false;

 private:
  Attributes get_attributes() const {
    return calls.services.inodes.find_attributes(calls.inode_number);
  }
  // If the file was never written, succeeds without opening it, and returns its size at a time
  // when it had no object.
  Result<std::optional<uint64_t>> open_existing_object();
  // Runs `change` on the writable object, while the file's registration and locks are valid.
  Status change_contents(Caller& caller, const Credentials* user,
                         absl::FunctionRef<Status()> change, bool replaces_contents = false,
                         CallPart part = {});
  // The two kinds of write_bytes that are no write-back.
  Result<WriteOutcome> write_to_end(Caller& caller, const Credentials& user,
                                    const KernelWrite& write, PageCache* cache);
  Result<WriteOutcome> write_at_offset(Caller& caller, const Credentials& user,
                                       const KernelWrite& write, PageCache* cache);
  Result<size_t> write_through_pages(const KernelWrite& write, PageCache* cache,
                                     absl::FunctionRef<Result<size_t>()> write_object);
  Result<AppendLock::Guard> acquire_append_lock(Caller& caller, bool is_exclusive);
  // These two require the AppendLock.
  Status check_append_continuity(const KernelWrite& write, const AppendLock::Guard& guard,
                                 bool may_be_part);
  Result<size_t> append_bytes(const KernelWrite& write);

  // Of the last part of an append that has a next one, or is full and may have one.
  std::atomic<uint64_t> part_end_offset_ = 0;
  std::atomic<uint64_t> part_lapse_count_ = 0;  // Session::get_lapse_count before that part.
  std::atomic<std::chrono::steady_clock::time_point> last_append_time_;  // Of its reply.
  std::mutex writable_mutex_;  // Orders retain_writable_object and close_writable_object.
  std::atomic<size_t> writable_use_count_ = 0;
};

}  // namespace canopy::fuse
