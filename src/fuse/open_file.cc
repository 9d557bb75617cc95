#include "fuse/open_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

namespace canopy::fuse {

OpenFile::OpenFile(const MountServices& services, const KnownInode& inode, uint64_t open_id)
    : calls(services, inode),
      registration(calls, inode.linked_sequence, open_id),
      object(services, registration, inode.attributes.inode_number),
      pages(object, services.page_tokens, inode.attributes.inode_number, inode.attributes.size),
      remote_pages(services.page_tokens, object, inode.attributes.inode_number),
      writer(calls, object, pages, open_id) {}

// The sizes differ after a restore, or after a host has lost writes that were not synced.
Status OpenFile::prepare_reading(Caller& caller) {
  if (object.is_open()) return {};
  RETURN_IF_ERROR(open_existing_object().get_status());
  const Attributes attributes = get_attributes();
  if (!object.is_open() || attributes.writer_count > 0) return {};
  ASSIGN_OR_RETURN(size, object.read_cached_size());
  return size == attributes.size ? Status{}
                                 : writer.settle_object(caller, WriterRelease::kNever).get_status();
}

Status OpenFile::register_if_unwritten(Caller& caller) {
  const Attributes attributes = get_attributes();
  if (attributes.content_version > 0 || attributes.writer_count > 0 || attributes.sealed_tree != 0)
    return {};
  return registration.register_if_older(caller, UINT64_MAX);
}

Status OpenFile::create_readable_object(Caller& caller, bool is_new) {
  const Attributes attributes = get_attributes();
  if (object.is_open() || attributes.sealed_tree != 0 ||
      (!is_new && attributes.content_version == 0 && attributes.writer_count == 0))
    return {};
  const auto create_object = [&] {
    const auto writable_use = retain_writable_object();
    RETURN_IF_ERROR(prepare_writing(caller));
    return open_writable_object(caller);
  };
  const Status status = create_object();
  close_writable_object();
  if (writable_description_count == 0)
    RETURN_IF_ERROR(writer.settle_writes(caller, WriterRelease::kAlways));
  return status;
}

Status OpenFile::prepare_writing(Caller& caller) {
  const Attributes attributes = get_attributes();
  const bool has_file_state = attributes.content_version > 0 || attributes.writer_count > 0;
  return has_file_state ? Status{} : writer.register_writer(caller, nullptr);
}

Result<std::optional<uint64_t>> OpenFile::open_existing_object() {
  if (object.is_open()) return std::optional<uint64_t>();
  const Attributes attributes = get_attributes();  // First, because an object can appear any time.
  if (attributes.content_version > 0 || attributes.writer_count > 0) {
    const Status status = object.open_object(/*is_writable=*/false);
    if (status.is_ok()) return std::optional<uint64_t>();
    if (status.error != ENOENT) return status;
    if (attributes.block_count > 0) return Status{EIO};
  }
  return std::optional(attributes.size);
}

Status OpenFile::open_writable_object(Caller& caller, bool replaces_contents) {
  if (object.is_writable()) return {};
  const Attributes attributes = get_attributes();
  if (!writer.is_file_new() || attributes.size > 0) {
    const Status status = object.open_object(/*is_writable=*/true);
    if (status.error != ENOENT) return status;
    if (attributes.block_count > 0 && !replaces_contents) return {EIO};
  }
  // Without a session, a new object could outlive its inode.
  RETURN_IF_ERROR(registration.register_if_older(caller));
  return object.create_object(attributes.size);
}

void OpenFile::close_writable_object() {
  if (calls.services.data.get_storage_kind() != StorageKind::kLocal) return;
  const std::lock_guard lock(writable_mutex_);
  // In this order, because an open counts its description before it ends its use.
  if (writable_use_count_ > 0 || writable_description_count > 0) return;
  append_lock.end_retention();
  object.make_read_only();
}

Result<size_t> OpenFile::read_bytes(Caller& caller, std::span<char> buffer, uint64_t offset,
                                    bool fills_pages) {
  RETURN_IF_ERROR(registration.check_locks(caller));
  const auto read = [&]() -> Result<size_t> {
    ASSIGN_OR_RETURN(unwritten_size, open_existing_object());
    if (!unwritten_size) return object.read_bytes(buffer, offset);
    const size_t size = std::min(buffer.size(), std::max(*unwritten_size, offset) - offset);
    std::fill_n(buffer.begin(), size, 0);
    return size;
  };
  return fills_pages ? pages.read_pages(offset, buffer, read) : read();
}

Result<uint64_t> OpenFile::seek_extent(Caller& caller, uint64_t offset, int whence) {
  RETURN_IF_ERROR(registration.check_locks(caller));
  ASSIGN_OR_RETURN(unwritten_size, open_existing_object());
  if (!unwritten_size) return object.seek_extent(offset, whence);
  if (whence == SEEK_HOLE && offset < *unwritten_size) return offset;
  return Status{ENXIO};
}

Status OpenFile::change_contents(Caller& caller, const Credentials* user,
                                 absl::FunctionRef<Status()> change, bool replaces_contents,
                                 CallPart part) {
  RETURN_IF_ERROR(registration.check_locks(caller));
  const auto open_and_change = [&] {
    RETURN_IF_ERROR(open_writable_object(caller, replaces_contents));
    RETURN_IF_ERROR(registration.check_locks(caller));  // The previous calls may have waited.
    return change();
  };
  const auto writable_use = retain_writable_object();
  return writer.change_object(caller, user, open_and_change, part);
}

Result<AppendLock::Guard> OpenFile::acquire_append_lock(Caller& caller, bool is_exclusive) {
  // Local storage makes each single call atomic by itself.
  is_exclusive |= calls.services.data.get_storage_kind() != StorageKind::kLocal;
  return append_lock.acquire_lock(is_exclusive, [&] {
    if (caller.is_interrupted(/*is_repeatable=*/false)) return Status{EINTR};
    RETURN_IF_ERROR(writer.register_writer(caller, nullptr));
    return registration.check_locks(caller);
  });
}

// The retained lock expires while a part waits for the lease. Each part does that if the file has
// locks, or if the size of the call is unknown.
Status OpenFile::check_append_continuity(const KernelWrite& write, const AppendLock::Guard& guard,
                                         bool may_be_part) {
  // Without a wait for the lease, only the end of the previous call has released the lock.
  may_be_part &= calls.services.session.get_lapse_count() != part_lapse_count_;
  if ((write.part.is_first && !may_be_part) || guard.was_retained()) return {};
  ASSIGN_OR_RETURN(state, read_object_state(object.get_descriptor()));
  return {state.size == part_end_offset_ ? 0 : EINTR};
}

Result<size_t> OpenFile::append_bytes(const KernelWrite& write) {
  const uint64_t lapse_count = calls.services.session.get_lapse_count();
  ASSIGN_OR_RETURN(size, object.write_bytes(write.bytes, std::nullopt));
  RETURN_IF_ERROR(object.flush_writes());
  if (write.part.is_last && !(write.is_continued && size >= kMinFullPartSize)) return size;
  part_lapse_count_ = lapse_count;
  Result<ObjectState> state = read_object_state(object.get_descriptor());
  part_end_offset_ = state.get_status().is_ok() ? state.get_value().size : UINT64_MAX;
  return size;
}

Result<WriteOutcome> OpenFile::write_bytes(Caller& caller, const Credentials& user,
                                           const KernelWrite& write, PageCache* cache) {
  if (write.path == WritePath::kWriteback) {
    ++calls.services.page_tokens.writeback_count;
    const absl::Cleanup end_writeback = [&] { --calls.services.page_tokens.writeback_count; };
    const auto write_changes = [&](std::string_view bytes, const std::vector<ByteRange>& changes) {
      if (changes.empty()) return Status{};
      const Status status = object.write_ranges(bytes, write.offset, changes,
                                                [&] { remote_pages.report_writeback_progress(); });
      // Also after an error, which can follow some of the writes.
      remote_pages.defer_recall({write.offset, bytes.size()});
      return status;
    };
    const auto write_pages = [&] {
      return pages.write_pages(write.bytes, write.offset, write_changes);
    };
    // The kernel reports a failure only once, and marks the pages as clean.
    RETURN_IF_ERROR(object.record_writeback(change_contents(caller, nullptr, write_pages)));
    return WriteOutcome{write.bytes.size()};
  }
  ASSIGN_OR_RETURN(outcome, write.is_append ? write_to_end(caller, user, write, cache)
                                            : write_at_offset(caller, user, write, cache));
  // The last part recalls the ranges of all parts, but it may never come.
  remote_pages.defer_recall(write.is_append ? kWholeFile
                                            : ByteRange{write.offset, write.bytes.size()});
  // The write has taken effect, so a failure is left to the next fsync, which repeats the recall.
  if (write.part.is_last) {
    std::ignore =
        remote_pages.run_deferred_recall(/*blocks_own_pages=*/write.path == WritePath::kCached);
  }
  if (write.is_continued) last_append_time_ = std::chrono::steady_clock::now();
  return outcome;
}

Result<size_t> OpenFile::write_through_pages(const KernelWrite& write, PageCache* cache,
                                             absl::FunctionRef<Result<size_t>()> write_object) {
  if (write.path == WritePath::kUncached)
    return pages.write_uncached_bytes(*cache, write.offset, write_object);
  return pages.write_cached_bytes(cache, write.notifications, write.bytes, write.offset,
                                  write_object);
}

// The first recall orders other mounts' earlier stores before this write.
Result<WriteOutcome> OpenFile::write_at_offset(Caller& caller, const Credentials& user,
                                               const KernelWrite& write, PageCache* cache) {
  RETURN_IF_ERROR(remote_pages.recall_pages({write.offset, write.bytes.size()},
                                            /*blocks_own_pages=*/write.path == WritePath::kCached));
  WriteOutcome outcome;
  const auto write_object = [&]() -> Result<size_t> {
    ASSIGN_OR_RETURN(size, object.write_bytes(write.bytes, write.offset));
    return outcome.size = size;
  };
  RETURN_IF_ERROR(change_contents(
      caller, &user, [&] { return write_through_pages(write, cache, write_object).get_status(); },
      /*replaces_contents=*/false, write.part));
  return outcome;
}

Result<WriteOutcome> OpenFile::write_to_end(Caller& caller, const Credentials& user,
                                            const KernelWrite& write, PageCache* cache) {
  WriteOutcome outcome;
  const bool may_be_part =
      write.may_follow_full_part &&
      std::chrono::steady_clock::now() - last_append_time_.load() < kPartTimeout;
  const auto write_object = [&] {
    ASSIGN_OR_RETURN(guard,
                     acquire_append_lock(caller, write.is_continued || !write.part.is_first));
    RETURN_IF_ERROR(check_append_continuity(write, guard, may_be_part));
    const auto append = [&]() -> Result<size_t> {
      ASSIGN_OR_RETURN(size, append_bytes(write));
      // A last part then waits for the lease, during which a retained lock could not expire.
      const Session& session = calls.services.session;
      if (write.is_continued && size == write.bytes.size() &&
          (!write.part.is_last || session.has_lease(session.get_status().session)))
        outcome.retention_id = guard.retain_lock();
      guard.release_lock();
      return outcome.size = size;
    };
    return write_through_pages(write, cache, append).get_status();
  };
  RETURN_IF_ERROR(
      change_contents(caller, &user, write_object, /*replaces_contents=*/false, write.part));
  return outcome;
}

// The first recall ends the write-backs of earlier stores, which could extend the object again.
Status OpenFile::set_size(Caller& caller, const Credentials& user, uint64_t size) {
  RETURN_IF_ERROR(remote_pages.recall_pages(kWholeFile, /*blocks_own_pages=*/true));
  const auto truncate_object = [&] {
    if (size == 0) RETURN_IF_ERROR(writer.settle_empty_object(caller));
    ASSIGN_OR_RETURN(guard, acquire_append_lock(caller, /*is_exclusive=*/false));
    return pages.set_size(size, [&] { return object.set_size(size); });
  };
  RETURN_IF_ERROR(change_contents(caller, &user, truncate_object, /*replaces_contents=*/size == 0));
  return remote_pages.recall_pages(kWholeFile, /*blocks_own_pages=*/true);
}

Status OpenFile::allocate_range(Caller& caller, PageCache& cache, const Credentials& user, int mode,
                                uint64_t offset, uint64_t length) {
  const bool is_zeroing = (mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0;
  if (is_zeroing) RETURN_IF_ERROR(remote_pages.recall_pages({offset, length}));
  const auto allocate = [&] { return object.allocate_range(mode, offset, length); };
  RETURN_IF_ERROR(change_contents(caller, &user, [&] {
    if ((mode & FALLOC_FL_KEEP_SIZE) != 0) RETURN_IF_ERROR(writer.settle_empty_object(caller));
    return is_zeroing ? pages.zero_range(cache, {offset, length}, allocate) : allocate();
  }));
  return remote_pages.recall_pages({offset, length});
}

// With passthrough, any store may have reached the object.
Status OpenFile::publish_stores() {
  if (writer.is_mappable()) remote_pages.defer_recall(kWholeFile);
  return remote_pages.run_deferred_recall();
}

Status OpenFile::sync_object(Caller& caller) {
  RETURN_IF_ERROR(registration.check_locks(caller));
  RETURN_IF_ERROR(open_existing_object().get_status());
  return object.is_open() ? object.sync_contents() : object.get_writeback_status();
}

Status OpenFile::sync_contents(Caller& caller) {
  RETURN_IF_ERROR(sync_object(caller));
  RETURN_IF_ERROR(publish_stores());
  RETURN_IF_ERROR(writer.settle_writes(caller, WriterRelease::kFirstTime));
  return registration.confirm_locks(caller);
}

Result<std::optional<FileLock>> OpenFile::set_lock(Caller& caller, const FileLock& lock,
                                                   FileRegistration::Description description,
                                                   LockWait* wait) {
  if (lock.type != LockType::kExclusive)
    RETURN_IF_ERROR(writer.settle_writes(caller, WriterRelease::kNever));
  auto result = registration.set_lock(caller, lock, description, wait);
  if (registration.needs_retry(result.get_status())) was_lock_interrupted = true;
  return result;
}

// After a failed settlement this mount remains a writer, so the next holder reads the object.
Status OpenFile::unlock_owner(Caller& caller, const LockOwner& owner,
                              FileRegistration::Description description) {
  if (!registration.may_have_locks(owner)) return {};
  const Status settlement = writer.settle_writes(caller, WriterRelease::kNever);
  const Status status = registration.set_lock(caller, {.owner = owner}, description).get_status();
  if (registration.needs_retry(status)) was_lock_interrupted = true;
  return status.is_ok() ? settlement : status;
}

Status OpenFile::unlock_description(Caller& caller, FileRegistration::Description description) {
  if (!registration.may_have_locks(description)) return {};
  const Status settlement = writer.settle_writes(caller, WriterRelease::kNever);
  const Status status = registration.unlock_description(caller, description);
  if (registration.needs_retry(status)) was_lock_interrupted = true;
  return status.is_ok() ? settlement : status;
}

Status OpenFile::revalidate_cache(PageCache& cache, uint64_t node) {
  const std::optional<uint64_t> version = writer.get_exclusive_version();
  pages.revalidate_pages(cache, node, version);
  // An unsettled append of this mount may have followed bytes that the kernel's size omits.
  const Attributes attributes = get_attributes();
  const bool is_settled = version && attributes.writer_count == 0;
  return pages.raise_size(cache, is_settled ? attributes.size : UINT64_MAX);
}

}  // namespace canopy::fuse
