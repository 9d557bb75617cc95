// Reads and writes open regular files.
#include <linux/capability.h>

#include "fuse/kernel/calling_thread.h"
#include "fuse/kernel/file_descriptions.h"
#include "fuse/kernel/mapped_read.h"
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
  const bool is_fill = info->lock_owner == 0;
  FileCache& cache = *description.cache;
  // Before Linux 6.6, the kernel writes back no page for such a read.
  if (!is_fill && description.bypasses_cache && cache.size.has_cached_reads &&
      cache.pages.is_mappable())
    cache.pages.invalidate_pages(get_page_range(offset, offset + size));
  ASSIGN_OR_RETURN(read_size, is_fill ? file.fill_pages(request, buffer, offset)
                                      : read_uncached_bytes(request, file, buffer, offset));
  // Even after a missed announcement, a mapping must reach the bytes that a read has returned.
  if (!is_fill && read_size > 0 && cache.pages.is_mappable() &&
      offset + read_size > cache.size.get_min_size())
    std::ignore = cache.size.update_size(request, offset + read_size, /*may_lower=*/false);
  if (is_fill) {
    get_connection(request.native).mappings.add_file(cache.pages);
  } else {
    RETURN_IF_ERROR(store_mapped_bytes(request, inode_number, offset, {buffer.data(), read_size}));
  }
  return send_reply(request, fuse_reply_buf, buffer.data(), read_size);
}

// The close that reports the kernel's own record of an error sends no flush, and so would keep its
// locks. That record also outlasts the last close. But if the node is open for a usable file too,
// the kernel can write back its pages through a lost one.
Result<size_t> execute_writeback(KernelRequest& request, OpenFile& file, std::string_view bytes,
                                 uint64_t offset) {
  const Status result = file.write_back_pages(request, bytes, offset);
  if (file.is_lost()) {
    const auto usable = request.file_system.files.find_file(file.get_inode_number());
    if (usable && usable->mappable_node == request.node) RETURN_IF_ERROR(result);
  }
  return bytes.size();
}

Result<size_t> execute_write(KernelRequest& request, const FileDescription& description,
                             const KernelWrite& write, bool is_synchronous) {
  OpenFile& file = *description.file;
  // The order matters only for a part of an append, or of a write that extends the file.
  const SizeRange sizes = description.cache->size.get_usable_sizes();
  if (write.offset + write.bytes.size() > sizes.min && !sizes.is_exactly(write.offset))
    get_connection(request.native).receiver.wait_for_received_requests();
  RETURN_IF_ERROR(file.writes.wait_for_requests(request, RequestReceiver::get_write_id() - 1));
  ASSIGN_OR_RETURN(size, file.write_bytes(request, get_writer(request, description), write));
  if (!is_synchronous) return size;
  // The kernel follows only a cached write with an fsync.
  if (!write.is_cached)
    RETURN_IF_ERROR(file.object.sync_contents(request, &description.error_cursor));
  // After EINTR, the caller would write the bytes again.
  const Status locks = file.registration.check_locks(request);
  if (locks.error != EINTR) RETURN_IF_ERROR(locks);
  return size;
}

Status handle_write(KernelRequest& request, uint64_t /*inode_number*/, const char* bytes,
                    size_t size, off_t offset, fuse_file_info* info) {
  const FileDescription& description = get_file_description(info);
  const std::shared_ptr<OpenFile> file = description.file;  // A release can follow the reply.
  if (info->writepage) {
    Result<size_t> result = execute_writeback(request, *file, {bytes, size}, offset);
    file->writebacks.remove_request(RequestReceiver::get_write_id());
    ASSIGN_OR_RETURN(written_size, result);
    return send_reply(request, fuse_reply_write, written_size);
  }
  const pid_t thread = request.get_thread();
  std::optional<PageRange> outdated_pages;
  const KernelWrite write{.bytes = {bytes, size},
                          .offset = static_cast<uint64_t>(offset),
                          .has_append_mode = (info->flags & O_APPEND) != 0,
                          .is_cached = !description.bypasses_cache && info->lock_owner == 0,
                          .thread = thread,
                          .read_call = [thread] { return read_write_call(thread); },
                          .outdated_pages = &outdated_pages};
  // O_SYNC includes the bit of O_DSYNC.
  Result<size_t> result = execute_write(request, description, write, (info->flags & O_DSYNC) != 0);
  file->writes.remove_request(RequestReceiver::get_write_id());
  if (!result.get_status().is_ok()) file->failed_writes.add_thread(thread);
  UninterruptibleCaller caller(get_connection(request.native).session);
  std::ignore = result.get_status().is_ok()
                    ? send_reply(request, fuse_reply_write, result.get_value())
                    : send_status(request, result.get_status());
  // The kernel may have held the lock of such a page until the reply.
  if (outdated_pages) file->drop_written_pages(caller, *outdated_pages);
  return {};
}

Status handle_fsync(KernelRequest& request, uint64_t /*inode_number*/, int /*is_data_only*/,
                    fuse_file_info* info) {
  const FileDescription& description = get_file_description(info);
  OpenFile& file = *description.file;
  std::ignore = file.end_unused_grant(request, request.get_thread());
  return send_status(request, file.sync_contents(request, &description.error_cursor));
}

Status handle_fallocate(KernelRequest& request, uint64_t /*inode_number*/, int mode, off_t offset,
                        off_t length, fuse_file_info* info) {
  const FileDescription& description = get_file_description(info);
  return send_status(
      request, description.file->allocate_range(request, get_writer(request, description), mode,
                                                offset, length, request.get_thread()));
}

// A store to a mapping may have filled a hole, and a write-back would drop pinned pages. So each of
// `pages` counts as data.
Result<uint64_t> seek_mapped_extent(KernelRequest& request, OpenFile& file,
                                    const CachedPages& pages, uint64_t offset, int whence) {
  // In this order, a concurrent write-back cannot hide a page from both sources.
  const std::vector<PageRange> runs = pages.list_pages(get_page_range(offset));
  Result<uint64_t> result = file.seek_extent(request, offset, whence);
  if (!result.get_status().is_ok() && result.get_status().error != ENXIO) return result;
  ASSIGN_OR_RETURN(size, file.object.read_size(request));
  if (whence == SEEK_DATA) {
    const uint64_t page_offset = runs.empty() ? size : std::max(offset, runs.front().offset);
    const bool is_object_first = result.get_status().is_ok() && result.get_value() <= page_offset;
    return is_object_first || page_offset >= size ? result : uint64_t{page_offset};
  }
  for (const PageRange& run : runs) {
    if (!result.get_status().is_ok() || result.get_value() < run.offset) break;
    if (result.get_value() >= run.end_offset) continue;
    if (run.end_offset >= size) return uint64_t{size};
    result = file.seek_extent(request, run.end_offset, SEEK_HOLE);
  }
  return result;
}

Status handle_lseek(KernelRequest& request, uint64_t /*inode_number*/, off_t offset, int whence,
                    fuse_file_info* info) {
  const FileDescription& description = get_file_description(info);
  OpenFile& file = *description.file;
  RETURN_IF_ERROR(refresh_unopened_file(request, file));
  const CachedPages& pages = description.cache->pages;
  ASSIGN_OR_RETURN(result, pages.may_have_dirty_pages()
                               ? seek_mapped_extent(request, file, pages, offset, whence)
                               : file.seek_extent(request, offset, whence));
  return send_reply(request, fuse_reply_lseek, result);
}

// After EOPNOTSUPP, unlike ENOSYS, the kernel splices the range from the source's cached pages, and
// sends this request again for the next call. It has cut `size` at the source's cached size.
Status handle_copy_file_range(KernelRequest& request, uint64_t inode_number, off_t offset,
                              fuse_file_info* info, fuse_ino_t /*destination_node*/,
                              off_t /*destination_offset*/, fuse_file_info* /*destination_info*/,
                              size_t size, int /*flags*/) {
  const FileDescription& source = get_file_description(info);
  if (source.file->is_lost() || find_sealed_inode(request, inode_number)) return {EOPNOTSUPP};
  Result<uint64_t> source_size = source.file->object.read_size(request);
  FileCache& cache = *source.cache;
  source.file->remove_lost_pages(request, cache);
  if (!cache.pages.is_mappable())
    cache.pages.invalidate_pages(get_page_range(offset, offset + size));
  if (source_size.get_status().is_ok())
    std::ignore = cache.size.update_size(request, source_size.get_value(), /*may_lower=*/false);
  return {EOPNOTSUPP};
}

}  // namespace

Credentials get_writer(KernelRequest& request, const FileDescription& description) {
  const fuse_ctx& context = *fuse_req_ctx(request.native);
  // Reading /proc is slow, and only these bits depend on the groups and capabilities.
  const uint32_t mode =
      request.file_system.inodes.find_attributes(description.file->get_inode_number()).mode;
  if ((mode & (S_ISUID | S_ISGID)) != 0 && request.get_thread() != 0) return request.get_user();
  // Another client may have set such a bit since. In the cluster, uid 0 stands for CAP_FSETID.
  if (const pid_t thread = request.get_thread();
      thread != 0 && !request.file_system.squashes_root) {
    const bool has_capability = has_effective_capability(thread, CAP_FSETID);
    if (context.uid == 0 && !has_capability) return {make_group_member({}).uid, context.gid};
    if (context.uid != 0 && has_capability && !is_in_other_user_namespace(thread))
      return request.get_user(/*may_have_set_id_bits=*/true);
  }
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
