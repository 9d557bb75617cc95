// Reads and writes open regular files.
#include <thread>

#include "fuse/kernel/file_descriptions.h"
#include "fuse/kernel/sealed_replies.h"
#include "namespace/permissions.h"

namespace canopy::fuse {
namespace {

// The kernel sends no getattr before an uncached read.
Result<size_t> read_uncached_bytes(KernelRequest& request, OpenFile& file, std::span<char> buffer,
                                   uint64_t offset) {
  const bool had_object = file.object.is_open();
  ASSIGN_OR_RETURN(size, file.read_bytes(request, buffer, offset));
  if (size == buffer.size() || had_object) return size;
  RETURN_IF_ERROR(refresh_unopened_file(request, file));
  return file.read_bytes(request, buffer, offset);
}

Status handle_read(KernelRequest& request, uint64_t inode_number, size_t size, off_t offset,
                   fuse_file_info* info) {
  const FileDescription& description = get_file_description(info);
  OpenFile& file = *description.file;
  const auto storage = std::make_unique_for_overwrite<char[]>(size);
  const std::span buffer(storage.get(), size);
  // Only a read that bypasses the page cache names its process.
  const bool fills_pages = info->lock_owner == 0;
  CachedPages::PendingNotifications notifications;
  if (fills_pages && (get_connection(request.native).features & kDirectIoAllowMmap) == 0) {
    file.pages.order_read(
        {static_cast<uint64_t>(offset), size}, [&] { request.wait_for_inode_lock(request.node); },
        notifications);
  }
  Result<size_t> read_size = fills_pages ? file.read_bytes(request, buffer, offset, fills_pages)
                                         : read_uncached_bytes(request, file, buffer, offset);
  const auto raise_size = [&](uint64_t file_size) {
    std::future<void> notification = request.start_raising_size(inode_number, file_size);
    if (!notification.valid()) return false;
    notifications.push_back(std::move(notification));
    return true;
  };
  if (fills_pages && read_size.get_status().is_ok() && read_size.get_value() > 0)
    file.pages.cover_read({static_cast<uint64_t>(offset), read_size.get_value()}, raise_size);
  // Some kernels cache these pages for a splice, although stores to a mapping bypass them.
  const bool drops_pages = fills_pages && description.backing_id != 0;
  std::ignore = read_size.get_status().is_ok()
                    ? send_reply(request, fuse_reply_buf, buffer.data(), read_size.get_value())
                    : send_status(request, read_size.get_status());
  if (drops_pages) request.invalidate_pages(inode_number, offset, size);
  for (const std::future<void>& notification : notifications) notification.wait();
  return {};
}

// After another mount's change of the size, the kernel has cached an append at a wrong offset. It
// may hold that page's lock until the reply.
void correct_cached_append(KernelRequest& request, OpenFile& file, uint64_t end_offset) {
  Result<ObjectState> object = read_object_state(file.object.get_descriptor());
  if (!object.get_status().is_ok() || object.get_value().size == end_offset) return;
  file.pages.drop_pages(request);
  std::ignore = file.pages.raise_size(request);
}

// After another mount's append, the reply leaves the kernel's size below the appended bytes. An
// asynchronous read ends at that size without a request.
void report_appended_size(KernelRequest& request, OpenFile& file, uint64_t end_offset) {
  Result<uint64_t> size = file.object.read_cached_size();
  if (size.get_status().is_ok() && size.get_value() > end_offset)
    std::ignore = file.pages.raise_size(request, size.get_value());
}

// Follows the reply to a part of an append. Also returns once the system call has ended, unless
// `check_delay` is std::nullopt.
void wait_for_next_part(const KernelPageCache& cache, KernelNodeId node, AppendLock& lock,
                        uint64_t retention_id,
                        std::optional<std::chrono::milliseconds> check_delay) {
  if (lock.wait_for_retention_end(retention_id, check_delay.value_or(kPartTimeout)) || !check_delay)
    return;
  std::jthread timeout;  // Another call can hold the inode's lock while it waits for the cluster.
  try {
    timeout = std::jthread([&] {
      lock.wait_for_retention_end(retention_id, kPartTimeout);
      lock.end_retention(retention_id);
    });
  } catch (const std::system_error&) {
    lock.wait_for_retention_end(retention_id, kPartTimeout);
    return;
  }
  cache.wait_for_inode_lock(node);  // A write holds it across its parts.
  lock.end_retention(retention_id);
}

Status check_byte_quota(KernelRequest& request, OpenFile& file) {
  return file.quota.check_write(request, request.file_system, file.get_inode_number(),
                                file.writer.is_file_new());
}

Status handle_write(KernelRequest& request, uint64_t inode_number, const char* bytes, size_t size,
                    off_t offset, fuse_file_info* info) {
  const FileDescription& description = get_file_description(info);
  const std::shared_ptr<OpenFile> file = description.file;  // A release can follow the reply.
  request.begin_change();
  KernelWrite write{{bytes, size}, static_cast<uint64_t>(offset), WritePath::kWriteback};
  if (info->writepage) {
    // The close that reports the kernel's own record of an error sends no flush, and so would keep
    // its locks. That record also outlasts the last close. But if the node is open for a usable
    // file too, the kernel can write back its pages through a lost one.
    const Status result = file->write_bytes(request, description.user, write).get_status();
    file->writebacks.remove_writeback(offset);
    if (file->is_lost()) {
      const std::shared_ptr<OpenFile> usable = request.file_system.files.find_file(inode_number);
      if (usable && usable->mappable_node == request.node) RETURN_IF_ERROR(result);
    }
    return send_reply(request, fuse_reply_write, size);
  }
  write.path = description.bypasses_cache ? WritePath::kUncached : WritePath::kCached;
  CachedPages::PendingNotifications notifications;
  write.notifications = &notifications;
  write.is_append = (info->flags & O_APPEND) != 0;
  const std::optional<std::chrono::milliseconds> check_delay = description.appends->classify_write(
      request.get_thread(), {get_connection(request.native).device, inode_number}, write);
  // An asynchronous write keeps the inode's lock only if it extends the file.
  if (write.is_append) file->pages.confirm_truncations();
  if (const Status refusal = write.part.is_first ? check_byte_quota(request, *file) : Status{};
      !refusal.is_ok()) {
    description.appends->abort_call();
    file->failed_writes.add_thread(request.get_thread());
    return refusal;
  }
  Result<WriteOutcome> result =
      file->write_bytes(request, get_writer(request, description), write, &request);
  Status status = result.get_status();
  const WriteOutcome outcome = status.is_ok() ? result.get_value() : WriteOutcome{};
  // O_SYNC includes this bit. The kernel follows only a cached write with an fsync.
  if (status.is_ok() && (info->flags & O_DSYNC) != 0 && description.bypasses_cache)
    status = file->object.sync_contents();
  if (status.is_ok() && (info->flags & O_DSYNC) != 0 && write.part.is_last) {
    // The lock must not stay retained during a wait for the lease.
    const Session& session = request.file_system.session;
    if (outcome.retention_id && !session.has_lease(session.get_status().session))
      file->append_lock.end_retention(outcome.retention_id);
    // After EINTR, the caller would write the bytes again.
    if (const Status locks = file->registration.check_locks(request); locks.error != EINTR)
      status = locks;
  }
  if (!status.is_ok() || outcome.size < size) description.appends->abort_call();
  if (!status.is_ok()) file->failed_writes.add_thread(request.get_thread());
  if (status.is_ok() && write.is_append && write.path == WritePath::kUncached && write.part.is_last)
    report_appended_size(request, *file, write.offset + outcome.size);

  std::ignore = status.is_ok() ? send_reply(request, fuse_reply_write, outcome.size)
                               : send_status(request, status);
  if (outcome.retention_id) {
    if (status.is_ok())
      wait_for_next_part(request, request.node, file->append_lock, *outcome.retention_id,
                         check_delay);
    file->append_lock.end_retention(outcome.retention_id);
  }
  if (status.is_ok() && write.is_append && write.path == WritePath::kCached)
    correct_cached_append(request, *file, write.offset + outcome.size);
  for (const std::future<void>& notification : notifications) notification.wait();
  return {};
}

Status handle_fsync(KernelRequest& request, uint64_t /*inode_number*/, int /*is_data_only*/,
                    fuse_file_info* info) {
  request.begin_change();
  return send_status(request, get_file_description(info).file->sync_contents(request));
}

Status handle_fallocate(KernelRequest& request, uint64_t /*inode_number*/, int mode, off_t offset,
                        off_t length, fuse_file_info* info) {
  const FileDescription& description = get_file_description(info);
  const std::shared_ptr<OpenFile> file = description.file;  // A release can follow the reply.
  request.begin_change();
  file->pages.confirm_truncations();
  if ((mode & FALLOC_FL_PUNCH_HOLE) == 0) RETURN_IF_ERROR(check_byte_quota(request, *file));
  const Status status = file->allocate_range(request, request, get_writer(request, description),
                                             mode, offset, length);
  // The reply raises the kernel's size.
  if (status.is_ok() && (mode & FALLOC_FL_KEEP_SIZE) == 0)
    std::ignore = file->pages.raise_size(request, offset + length);
  const std::shared_ptr<CachedPages::Zeroing> zeroing = file->pages.record_zeroing_reply();
  std::ignore = send_status(request, status);
  if (!zeroing) return {};
  request.wait_for_inode_lock(request.node);
  file->pages.end_zeroing(request, zeroing);
  return {};
}

Status handle_lseek(KernelRequest& request, uint64_t /*inode_number*/, off_t offset, int whence,
                    fuse_file_info* info) {
  const FileDescription& description = get_file_description(info);
  OpenFile& file = *description.file;
  // A store to a mapping may have filled a hole.
  if (description.backing_id == 0 && file.writable_description_count > 0)
    file.pages.drop_pages(request);
  RETURN_IF_ERROR(refresh_unopened_file(request, file));
  ASSIGN_OR_RETURN(result, file.seek_extent(request, offset, whence));
  return send_reply(request, fuse_reply_lseek, result);
}

// After EOPNOTSUPP, unlike ENOSYS, the kernel splices the range from the source's cached pages, and
// sends this request again for the next call. It has cut `size` at the source's cached size.
Status handle_copy_file_range(KernelRequest& request, uint64_t inode_number, off_t offset,
                              fuse_file_info* info, fuse_ino_t /*destination_node*/,
                              off_t /*destination_offset*/, fuse_file_info* /*destination_info*/,
                              size_t size, int /*flags*/) {
  OpenFile& source = *get_file_description(info).file;
  if (source.is_lost() || find_sealed_inode(request, inode_number)) return {EOPNOTSUPP};
  if (source.pages.may_have_pages() && !source.pages.has_mappable_description())
    request.invalidate_pages(inode_number, offset, size);
  std::ignore = source.pages.raise_size(request);
  return {EOPNOTSUPP};
}

}  // namespace

Credentials get_writer(KernelRequest& request, const FileDescription& description) {
  const fuse_ctx& context = *fuse_req_ctx(request.native);
  // Reading /proc is slow, and only these bits depend on the groups and capabilities.
  const uint32_t mode =
      request.file_system.inodes.find_attributes(description.file->get_inode_number()).mode;
  if ((mode & (S_ISUID | S_ISGID)) != 0 && request.get_thread() != 0) return request.get_user();
  if (context.uid == description.unsquashed_uid) return description.user;
  Credentials user{context.uid, context.gid};
  if (request.file_system.squashes_root) squash_root(user);
  return user;
}

Status refresh_unopened_file(KernelRequest& request, const OpenFile& file) {
  if (file.object.is_open()) return {};
  const Status status = request.refresh_inode(file.get_inode_number()).get_status();
  return status.error == ESTALE ? Status{} : status;
}

void add_content_handlers(fuse_lowlevel_ops& handlers) {
  handlers.read = dispatch_request<handle_read, /*kEndsLookups=*/false>;
  handlers.write = dispatch_request<handle_write, /*kEndsLookups=*/false>;
  handlers.fsync = dispatch_request<handle_fsync>;
  handlers.fallocate = dispatch_request<handle_fallocate>;
  handlers.lseek = dispatch_request<handle_lseek>;
  handlers.copy_file_range = dispatch_request<handle_copy_file_range>;
}

}  // namespace canopy::fuse
