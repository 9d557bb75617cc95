#include "fuse/open_file.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

namespace canopy::fuse {
namespace {

constexpr std::chrono::milliseconds kSynchronizationTimeout{100};

}  // namespace

OpenFile::OpenFile(const MountServices& services, const KnownInode& inode, uint64_t open_id)
    : calls(services, inode),
      registration(calls, inode.linked_sequence, open_id),
      writer(calls, registration, object, open_id) {
  writer.set_listener(this);
  writer.on_settled = [this](uint64_t content_version) {
    if (const std::shared_ptr<FileCache> cache = find_cache())
      cache->pages.advance_version(content_version);
  };
}

std::shared_ptr<FileCache> OpenFile::make_cache(std::unique_ptr<KernelFile> kernel,
                                                bool is_file_new) {
  const auto read_size = [weak_file = weak_from_this()](Caller& caller) -> Result<uint64_t> {
    const std::shared_ptr<OpenFile> file = weak_file.lock();
    if (file == nullptr) return Status{ESTALE};
    return file->object.read_size(caller);
  };
  auto cache = std::make_shared<FileCache>(std::move(kernel), is_file_new, read_size);
  cache->kernel->owner = cache;
  return cache;
}

std::shared_ptr<FileCache> OpenFile::attach_node(
    absl::FunctionRef<std::unique_ptr<KernelFile>()> make_file,
    absl::FunctionRef<SizeRange(KernelFile&)> take_sizes, bool is_file_new) {
  const std::lock_guard attach_lock(attach_mutex_);
  if (attach_count_++ > 0) return find_cache();
  std::shared_ptr<FileCache> cache = make_cache(make_file(), is_file_new);
  if (const std::lock_guard lock(mutex_); true) cache_ = cache;
  cache->size.start_tracking(take_sizes(*cache->kernel));
  return cache;
}

void OpenFile::detach_node(absl::FunctionRef<void(SizeRange)> return_sizes) {
  const std::lock_guard attach_lock(attach_mutex_);
  if (--attach_count_ > 0) return;
  std::unique_lock lock(mutex_);
  const std::shared_ptr<FileCache> cache = std::move(cache_);
  open_call_.reset();
  lock.unlock();
  return_sizes(cache->size.stop_tracking());
}

std::shared_ptr<FileCache> OpenFile::find_cache() const {
  const std::lock_guard lock(mutex_);
  return cache_;
}

std::shared_ptr<FileCache> OpenFile::get_cache() {
  if (std::shared_ptr<FileCache> cache = find_cache()) return cache;
  std::shared_ptr<FileCache> cache =
      make_cache(std::make_unique<KernelFile>(), /*is_file_new=*/true);
  cache->size.start_tracking(kUnknownSizes);
  return cache;
}

// The sizes differ after a restore, or after a host has lost writes that were not synced.
Status OpenFile::prepare_reading(Caller& caller) {
  const bool was_open = object.is_open();
  ASSIGN_OR_RETURN(has_object, object.open_for_reading(caller));
  const Attributes attributes = get_attributes();
  if (was_open || !has_object || attributes.writer_count > 0) return {};
  ASSIGN_OR_RETURN(size, object.read_cached_size());
  return size == attributes.size ? Status{}
                                 : writer.settle_object(caller, WriterRelease::kNever).get_status();
}

Status OpenFile::revalidate_cache(Caller& caller, FileCache& cache, bool opens_for_writing) {
  const bool is_writable = opens_for_writing || writable_description_count > 0;
  // The size is read first, so that no older page ends with zeros below it.
  Result<uint64_t> current_size =
      writer.is_inode_current() ? get_attributes().size : object.read_size(caller);
  remove_lost_pages(caller, cache);
  cache.pages.revalidate_pages(writer.get_exclusive_version());
  ASSIGN_OR_RETURN(size, current_size);
  RETURN_IF_ERROR(cache.size.update_size(caller, size, /*may_lower=*/is_writable).get_status());
  if (!is_writable || cache.size.get_usable_sizes().is_exactly(size)) return {};
  if (writable_description_count == 0) {
    cache.size.forget_earlier_sizes();
  } else if (cache.size.needs_exact_sizes) {
    cache.size.wait_for_synchronization(cache.size.start_synchronization(),
                                        kSynchronizationTimeout);
  }
  return {};
}

Result<uint64_t> OpenFile::report_size(Caller& caller, uint64_t observed_size, SizeReply reply) {
  const std::shared_ptr<FileCache> cache = find_cache();
  return cache ? cache->size.report_size(caller, observed_size, reply) : observed_size;
}

Status OpenFile::check_absent_object(Caller& caller) {
  if (object.is_open() || get_attributes().sealed_tree != 0) return {};
  return registration.register_if_older(caller);
}

Result<size_t> OpenFile::read_bytes(Caller& caller, std::span<char> buffer, uint64_t offset) {
  RETURN_IF_ERROR(registration.check_locks(caller));
  ASSIGN_OR_RETURN(size, object.read_bytes(caller, buffer, offset));
  RETURN_IF_ERROR(check_absent_object(caller));
  return size;
}

Result<size_t> OpenFile::fill_pages(Caller& caller, std::span<char> buffer, uint64_t offset) {
  const std::shared_ptr<FileCache> cache = get_cache();
  CachedPages& pages = cache->pages;
  const PageRange range = get_page_range(offset, offset + buffer.size());
  bool is_added = false;
  bool is_stalled = false;
  // The pages are added first, so that a later takeover or append finds them.
  const auto add_mappable_pages = [&](const GrantHolder::Use& use) {
    --cache->size.waiting_fill_count;
    const absl::Cleanup resume_wait = [&] { ++cache->size.waiting_fill_count; };
    is_added = pages.try_add_pages(range, /*has_exclusive=*/true, is_stalled);
    if (!is_added) return Status{};
    const auto cover_pages = [&] {
      RETURN_IF_ERROR(writer.check_grant(caller, use.grant_id));
      ASSIGN_OR_RETURN(size, grants_.read_size(caller));
      const Status coverage = cache->size.cover_fill(range, size);
      if (!coverage.is_ok()) {
        spdlog::info("inode {}: refusing a page fault during a truncation, which can raise SIGBUS",
                     calls.inode_number);
      }
      return coverage;
    };
    const Status status = cover_pages();
    if (!status.is_ok()) pages.remove_empty_pages(range);
    return status;
  };
  pages.remove_empty_pages(range);
  while (true) {
    if (pages.is_mappable()) {
      ++cache->size.waiting_fill_count;
      const absl::Cleanup end_wait = [&] { --cache->size.waiting_fill_count; };
      RETURN_IF_ERROR(run_with_grant(
          caller, {.capability = Capability::kExclusive, .range = {range.offset, range.end_offset}},
          /*drops_pages=*/false, add_mappable_pages));
    } else {
      is_added = pages.try_add_pages(range, /*has_exclusive=*/false, is_stalled);
    }
    if (is_added) break;
    is_stalled = pages.wait_until_addable(range);
  }
  ASSIGN_OR_RETURN(size, read_bytes(caller, buffer, offset));
  if (size < buffer.size()) cache->size.prepare_short_fill(offset + size);
  return size;
}

Result<uint64_t> OpenFile::seek_extent(Caller& caller, uint64_t offset, int whence) {
  RETURN_IF_ERROR(registration.check_locks(caller));
  Result<uint64_t> result = object.seek_extent(caller, offset, whence);
  RETURN_IF_ERROR(check_absent_object(caller));
  return result;
}

Status OpenFile::sync_contents(Caller& caller, WritebackErrors::Cursor* cursor) {
  RETURN_IF_ERROR(registration.check_locks(caller));
  if (const Status status = object.sync_contents(caller, cursor); !status.is_ok()) {
    // If the object has been reclaimed, later calls must fail too.
    std::ignore = registration.register_if_older(caller);
    return status;
  }
  RETURN_IF_ERROR(writer.settle_writes(caller, WriterRelease::kFirstTime));
  RETURN_IF_ERROR(object.errors.report_error(cursor));
  return registration.confirm_locks(caller);
}

Result<std::optional<FileLock>> OpenFile::set_lock(Caller& caller, const FileLock& lock,
                                                   FileRegistration::Description description,
                                                   LockWait* wait) {
  if (lock.type != LockType::kExclusive)
    RETURN_IF_ERROR(writer.settle_writes(caller, WriterRelease::kNever));
  const auto undo = registration.plan_undo(lock);
  auto result = registration.set_lock(caller, lock, description, wait);
  if (registration.needs_retry(result.get_status())) was_lock_interrupted = true;
  if (!result.get_status().is_ok() || result.get_value() || lock.type == LockType::kUnlocked)
    return result;
  const Status fencing = writer.recall_for_lock(caller);
  // Without `undo`, the owner had a lock, whose request has fenced the earlier holders.
  if (fencing.is_ok() || !undo) return result;
  if (registration.needs_retry(registration.undo_lock(caller, *undo, description)))
    was_lock_interrupted = true;
  return fencing;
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

}  // namespace canopy::fuse
