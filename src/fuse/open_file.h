// A regular file that is open on this mount: its object, its registration and its locks.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <shared_mutex>
#include <span>

#include "fuse/data_directory.h"
#include "fuse/inode_table.h"
#include "fuse/page_cache.h"
#include "fuse/session.h"

namespace canopy::fuse {

struct MountServices {
  MetadataService& metadata;
  const DataDirectory& data;
  Session& session;
  InodeTable& inodes;
};

struct LockOutcome {
  std::optional<FileLock> conflict;
  std::optional<uint64_t> content_version;  // Of a lock that was granted.
};

struct KernelWrite {
  std::string_view bytes;
  uint64_t offset = 0;
  bool is_append = false;  // Then `offset` is the cached size, which ignores other mounts' writes.

  std::optional<uint64_t> get_object_offset() const {
    return is_append ? std::nullopt : std::optional(offset);
  }
};

// Shared by all opens of one inode. Thread-safe.
//
// The file is lost if its session ends while it has locks or no link. Then every call fails with
// EIO. Otherwise it is registered again under the next session.
class OpenFile {
 public:
  // Identifies an open file description.
  using Description = const void*;

  OpenFile(const MountServices& services, const KnownInode& inode, uint64_t open_id);

  uint64_t get_inode_number() const { return inode_number_; }
  bool is_lost() const { return is_lost_; }

  // Contents (open_file_contents.cc).

  // Must precede the first change of a file that was not created with kWithContents.
  Status attach_contents(Caller& caller);
  Result<size_t> read_bytes(Caller& caller, std::span<char> buffer, uint64_t offset);
  Status resize_contents(Caller& caller, const Credentials& user, uint64_t size);
  // Makes the size and mtime of completed writes visible to every client.
  Status publish_writes(Caller& caller);
  // The same. Returns whether it sent a request, which leaves the InodeTable up to date.
  Result<bool> publish_size(Caller& caller, bool may_shrink = false);
  // fsync(2). Its success also proves that the file's locks were held until the call.
  Status sync_contents(Caller& caller);
  // Fails, until the last close, once writing back the object's contents has failed.
  Status get_writeback_status() const { return {writeback_error_}; }
  bool has_unpublished_writes() const { return write_count_ != published_write_count_; }
  // Fails with ENOENT if the file has no object.
  Result<uint64_t> read_object_size();

  // The kernel's page cache (open_file_cache.cc).

  // The attributes for a reply: those in the InodeTable, with the size of unpublished writes. If
  // the file has grown, first updates `cache`.
  Result<Attributes> report_attributes(PageCache& cache);
  // read_bytes for pages that the kernel will cache.
  Result<size_t> read_pages(Caller& caller, std::span<char> buffer, uint64_t offset);
  // write_bytes for the write-back of pages that are dirty in a shared mapping.
  Result<size_t> write_pages(Caller& caller, const Credentials& user, const KernelWrite& write);
  // write_bytes for a write(2) that the kernel has also stored in its pages.
  Result<size_t> write_cached_bytes(Caller& caller, const Credentials& user,
                                    const KernelWrite& write);
  // write_bytes for a write(2) that has bypassed them.
  Result<size_t> write_uncached_bytes(Caller& caller, const Credentials& user,
                                      const KernelWrite& write, PageCache& cache);
  // Follows a granted lock. Drops the pages if another mount may have written since the last call.
  void revalidate_pages(PageCache& cache, uint64_t content_version);

  // Locks (open_file_locks.cc).

  // Does not wait for a conflicting lock. Sets `lock.registration` itself.
  Result<LockOutcome> set_lock(Caller& caller, FileLock lock, Description description);
  Result<LockOutcome> test_lock(Caller& caller, FileLock lock);
  // Whether `owner` has requested an exclusive lock since it last had no lock.
  bool may_have_exclusive_lock(const LockOwner& owner);
  // Waits while the file has locks that may have expired. Precedes each access to the object.
  Status check_locks(Caller& caller);
  // Removes all locks of the selected owners. An owner's description is that of its last set_lock.
  // Does not wait for the cluster if none is selected.
  Status unlock_owners(Caller& caller,
                       absl::FunctionRef<bool(const LockOwner&, Description)> is_selected);

  // Registration (open_file.cc).

  // Registers the file, unless it is lost or was seen linked at or after `sequence`.
  Status register_if_older(Caller& caller, uint64_t sequence);
  // After the last close.
  Status release_registration(Caller& caller);

 private:
  using CallLock = std::unique_lock<std::timed_mutex>;

  struct OwnerState {
    Description description = nullptr;
    bool has_requested_exclusive = false;
  };

  // A write that is in the object, while older copies of its pages may still be written back.
  struct PendingOverwrite {
    std::string_view bytes;
    uint64_t offset = 0;
    std::vector<std::pair<uint64_t, uint64_t>> reloaded_ranges;  // Read since the write; half-open.

    // Copies `bytes` into those of `pages` that are older.
    void patch_pages(std::span<char> pages, uint64_t pages_offset) const;
  };

  // Orders the file's requests, also after one whose wait was interrupted.
  Result<CallLock> lock_calls(Caller& caller);
  Status mark_lost();
  Status open_object(Caller& caller, bool creates);
  Status store_object(Result<FileDescriptor> object);
  Result<bool> was_never_written(Caller& caller, const Attributes& attributes);
  Result<size_t> read_object(std::span<char> buffer, uint64_t offset);
  Result<size_t> write_object(const Credentials& user, std::string_view bytes,
                              std::optional<uint64_t> offset);
  Status truncate_object(const Credentials& user, uint64_t size);
  void record_write(const Credentials& user);
  Status record_writeback(int call_result);
  Result<Attributes> read_attributes();
  // Requires `invalidation_mutex_`.
  Status extend_cache(PageCache& cache, uint64_t size);
  Status raise_cached_size(PageCache& cache, uint64_t size);

  // These require the CallLock.
  Result<Response> execute_call(Caller& caller, const MountCall& call);
  // Ensures that a session with a valid lease protects the file.
  Status join_session(Caller& caller, uint64_t min_linked_sequence = 0);
  Result<LockResult> execute_lock_call(Caller& caller, FileLock lock, bool is_test);

  const MountServices services_;
  const uint64_t inode_number_;
  const uint64_t linked_sequence_;
  std::atomic<bool> is_lost_ = false;
  std::atomic<SessionId> locking_session_ = 0;  // 0 without locks.
  std::atomic<uint64_t> write_count_ = 0;
  std::atomic<uint64_t> published_write_count_ = 0;
  std::atomic<bool> is_object_name_durable_ = false;
  std::atomic<int> writeback_error_ = 0;
  std::atomic<int> object_descriptor_ = -1;

  // Held from an uncached write, or the detection of a growth, until its pages are dropped.
  std::timed_mutex invalidation_mutex_;
  // Guards the next two members; a change under a shared lock also requires `data_mutex_`. Never
  // held during a PageCache call.
  std::shared_mutex cache_mutex_;
  uint64_t cached_size_;  // The kernel's size, once it has processed all replies.
  bool is_raising_size_ = false;
  std::optional<PendingOverwrite> pending_overwrite_;

  std::mutex sync_mutex_;  // Keeps a sync from succeeding before a concurrent failure is recorded.
  std::mutex data_mutex_;  // Guards the next four members.
  std::optional<uint64_t> cached_content_version_;
  FileDescriptor object_;
  Credentials last_writer_;
  std::map<LockOwner, OwnerState> lock_owners_;  // A change also requires the CallLock.

  std::timed_mutex call_mutex_;  // Guards the members below.
  PendingResponse pending_call_;
  Handle handle_;
  Registration registration_;
  bool is_registered_ = false;
  bool may_be_registered_ = false;
  bool is_released_ = false;
};

}  // namespace canopy::fuse
