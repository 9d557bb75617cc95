// A regular file that is open on this mount: the operations that involve several of its parts.
#pragma once

#include <sys/types.h>

#include "fuse/cached_size.h"
#include "fuse/failed_writes.h"
#include "fuse/file_registration.h"
#include "fuse/grant_holder.h"
#include "fuse/quota_guard.h"
#include "fuse/write_call.h"
#include "fuse/write_order.h"

namespace canopy::fuse {

struct KernelWrite {
  std::string_view bytes;
  uint64_t offset = 0;  // For an append, the kernel's size, which can ignore other mounts' writes.
  bool has_append_mode = false;  // O_APPEND.
  bool is_cached = false;        // The kernel has also stored the bytes in its pages.
  pid_t thread = 0;
  // Returns std::nullopt for a caller that the mount cannot trace.
  std::function<std::optional<WriteCall>()> read_call = [] { return WriteCall{}; };
  // Required with `is_cached`. Receives the pages for OpenFile::drop_written_pages.
  std::optional<PageRange>* outdated_pages = nullptr;
};

// The kernel's state of a file, from the first open of its node to the last release.
struct FileCache {
  FileCache(std::unique_ptr<KernelFile> file, bool is_file_new, CachedSize::SizeReader read_size)
      : kernel(std::move(file)),
        pages(*kernel, is_file_new),
        size(*kernel, pages, std::move(read_size)) {}

  const std::unique_ptr<KernelFile> kernel;
  CachedPages pages;
  CachedSize size;
};

// Shared by all opens of one inode. Thread-safe. Once the file is lost, every call that accesses
// its contents fails with EIO.
class OpenFile : public CapabilityListener, public std::enable_shared_from_this<OpenFile> {
 public:
  OpenFile(const MountServices& services, const KnownInode& inode, uint64_t open_id);

  uint64_t get_inode_number() const { return calls.inode_number; }
  bool is_lost() const { return calls.is_lost(); }

  // These two enclose each use of the kernel's node. Only the first open calls `make_file` and then
  // `take_sizes`, which returns the sizes that earlier replies can have left to the kernel. Only
  // the last close calls `return_sizes`.
  std::shared_ptr<FileCache> attach_node(absl::FunctionRef<std::unique_ptr<KernelFile>()> make_file,
                                         absl::FunctionRef<SizeRange(KernelFile&)> take_sizes,
                                         bool is_file_new);
  void detach_node(absl::FunctionRef<void(SizeRange)> return_sizes);
  // Returns nullptr without a node.
  std::shared_ptr<FileCache> find_cache() const;

  // Opens the object, if the inode in the InodeTable can have one. Settles a size that differs.
  Status prepare_reading(Caller& caller);
  // After an open or a granted lock, shows the kernel what other mounts have written.
  Status revalidate_cache(Caller& caller, FileCache& cache, bool opens_for_writing = false);
  // Follows a refresh of the inode. Removes the pages of a grant that has been lost. The caller
  // must neither hold a page lock nor suspend write-backs.
  void remove_lost_pages(Caller& caller, FileCache& cache);
  // CachedSize::report_size, if the file has a node.
  Result<uint64_t> report_size(Caller& caller, uint64_t observed_size, SizeReply reply);

  Result<size_t> read_bytes(Caller& caller, std::span<char> buffer, uint64_t offset);
  // A read of pages that the kernel will cache.
  Result<size_t> fill_pages(Caller& caller, std::span<char> buffer, uint64_t offset);
  // lseek(2) with SEEK_DATA or SEEK_HOLE.
  Result<uint64_t> seek_extent(Caller& caller, uint64_t offset, int whence);

  // Fails with ESTALE if the write of an untraceable caller may be an append at an outdated size,
  // unless it fills a hole. Fails with EIO for a part of an append that can no longer
  // follow the previous one, which makes the system call return a short count.
  Result<size_t> write_bytes(Caller& caller, const Credentials& user, const KernelWrite& write);
  // Follows the reply to a write that has set KernelWrite::outdated_pages.
  void drop_written_pages(Caller& caller, PageRange range);
  // The write-back of dirty pages. Never extends the file. Also records a failure in `object`.
  Status write_back_pages(Caller& caller, std::string_view bytes, uint64_t offset);
  // With `may_be_rollback`, fails with ESTALE if `size` may be an outdated size of the kernel.
  Status set_size(Caller& caller, const Credentials& user, uint64_t size,
                  bool may_be_rollback = false, pid_t thread = 0);
  // fallocate(2).
  Status allocate_range(Caller& caller, const Credentials& user, int mode, uint64_t offset,
                        uint64_t length, pid_t thread = 0);
  // fsync(2). Its success also proves that the file's locks were held until the call.
  Status sync_contents(Caller& caller, WritebackErrors::Cursor* cursor = nullptr);

  // Ends the grant, unless a request or a page needs it, so that a settlement can release the
  // capability. `thread` has left its previous system call; 0 stands for all threads.
  Status end_unused_grant(Caller& caller, pid_t thread = 0);
  // Ends the grant of a lost file, or after the unmount. No page can be written back any more.
  void abandon_node(Caller& caller) { abandon_grant(caller, grants_.get_grant_id()); }
  // The periodic step of a file that is open for writing.
  void maintain_grant(Caller& caller);

  // FileRegistration::set_lock, after which the next holder sees what was written under the lock.
  // Undoes the lock, and fails, if FileWriter::recall_for_lock fails.
  Result<std::optional<FileLock>> set_lock(Caller& caller, const FileLock& lock,
                                           FileRegistration::Description description,
                                           LockWait* wait = nullptr);
  // The last close(2) of a description returns before its locks are released. Waits up to 2 s until
  // the mount of `holder` has done that for the closes so far. Returns whether it has.
  bool wait_for_releases(Caller& caller, const Registration& holder);
  // These two also unlock after a failed settlement, and send no request if there is no lock.
  Status unlock_owner(Caller& caller, const LockOwner& owner,
                      FileRegistration::Description description);
  Status unlock_description(Caller& caller, FileRegistration::Description description);

  FileCalls calls;
  FileRegistration registration;
  FileObject object{calls};
  FileWriter writer;
  QuotaGuard quota;
  WriteOrder writes;
  WriteOrder writebacks;
  FailedWrites failed_writes;
  // The kernel's node of the last description that can dirty pages, or 0.
  std::atomic<uint64_t> mappable_node = 0;
  std::atomic<size_t> writable_description_count = 0;
  std::atomic<size_t> description_count = 0;     // Of those whose RELEASE has not been received.
  std::atomic<size_t> pending_unlock_count = 0;  // Of received RELEASEs before their unlock.
  // Once set, the file needs the periodic register_if_older, which repeats a failed unlock.
  std::atomic<bool> was_lock_interrupted = false;

 private:
  enum class Placement : uint8_t { kOffset, kEnd, kUnknown };

  // The last request of a system call that may still be running, and that needs the exclusive
  // capability until it ends.
  struct OpenCall {
    pid_t thread = 0;
    Placement placement = Placement::kOffset;  // kOffset for a truncation or an fallocate.
    size_t size = 0;
    uint64_t end_offset = 0;  // Where the kernel would begin its next part.
    uint64_t object_end_offset = 0;
    bool is_full = false;  // The request had the largest size that a single buffer permits.
    bool is_idle = false;  // Since the previous maintain_grant.
  };

  // One write_bytes.
  struct WriteState {
    const KernelWrite& write;
    FileCache& cache;
    Placement placement = Placement::kUnknown;
    bool is_traced = false;
    std::optional<WriteCall> call;
    bool has_changed_size = false;
    bool may_leave_hole = false;
    bool is_in_pages = write.is_cached;  // Until evict_append.
  };

  Attributes get_attributes() const { return calls.get_attributes(); }
  std::shared_ptr<FileCache> make_cache(std::unique_ptr<KernelFile> kernel, bool is_file_new);
  // Follows a read. Fails with EIO if that has found no object, and the file has been reclaimed.
  Status check_absent_object(Caller& caller);
  // Without a node, returns an empty one.
  std::shared_ptr<FileCache> get_cache();

  // In open_file_changes.cc.
  // Runs `change` on the writable object, while the grant and the file's locks are valid.
  Status change_contents(Caller& caller, const Credentials* user, uint64_t grant_id,
                         uint64_t first_offset, absl::FunctionRef<Status()> change);
  // Calls `attempt` with a grant, and again with a new one after kGrantLost or kObjectFrozen.
  Status run_with_grant(Caller& caller, const CapabilityRequest& request, bool drops_pages,
                        absl::FunctionRef<Status(const GrantHolder::Use&)> attempt);
  Status reserve_bytes(Caller& caller, uint64_t size, uint64_t end_offset);
  void trace_write(WriteState& state);
  Status find_placement(WriteState& state);
  Status check_placement(Caller& caller, WriteState& state, uint64_t size);
  void evict_append(WriteState& state);
  void correct_cached_size(Caller& caller, const WriteState& state, uint64_t size);
  bool is_split_append(WriteState& state, uint64_t size);
  Result<size_t> execute_write(Caller& caller, const Credentials& user, WriteState& state,
                               const GrantHolder::Use& use);
  void record_write(const WriteState& state, uint64_t offset, size_t size, bool is_exclusive);
  void set_open_call(std::optional<OpenCall> call);

  // In open_file_recalls.cc.
  void handle_recall(Caller& caller, uint64_t grant_id, std::optional<ByteInterval> range,
                     bool is_lost) override;
  void handle_size_change(Caller& caller) override;
  void finish_releases(Caller& caller) override;
  // Another mount has taken the capability over. Waits for no page.
  void abandon_grant(Caller& caller, uint64_t grant_id);
  // Fails the write-backs of all pages, and starts to remove them.
  void discard_mapped_pages();
  // Calls `action` between the system calls on the file, with the argument true. If that seems to
  // deadlock or cannot be done, the argument is false.
  void run_between_calls(Caller& caller, const std::shared_ptr<FileCache>& cache,
                         absl::FunctionRef<void(bool)> action);
  std::optional<OpenCall> get_open_call() const;

  GrantHolder grants_{calls.services.metadata, writer, object, [this] { discard_mapped_pages(); }};
  std::atomic<bool> has_remote_size_change_ = false;
  // Of the writes that have got a grant, and of the write-backs of copies.
  std::atomic<uint64_t> started_write_count_ = 0;
  std::atomic<uint64_t> finished_write_count_ = 0;
  std::atomic<bool> has_traced_write_ = false;
  std::atomic<bool> has_untraceable_write_ = false;

  std::mutex attach_mutex_;  // Guards the next member. Precedes `mutex_`.
  size_t attach_count_ = 0;

  mutable std::mutex mutex_;  // Guards the members below. Never held during a call.
  std::shared_ptr<FileCache> cache_;
  std::optional<OpenCall> open_call_;
};

}  // namespace canopy::fuse
