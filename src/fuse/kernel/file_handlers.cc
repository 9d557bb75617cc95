// Open regular files.
#include "fuse/kernel/handlers.h"

namespace canopy::fuse {
namespace {

constexpr int kOpenForExecution = 0x20;  // The kernel's __FMODE_EXEC.

Status close_node(KernelRequest& request, const std::shared_ptr<OpenFile>& file) {
  request.nodes.remove_open(request.node);
  return request.file_system.files.close_file(request, file);
}

// Opens the file through `request.node`, and closes it again unless `prepare` succeeds.
Result<std::shared_ptr<OpenFile>> open_and_prepare(KernelRequest& request, uint64_t inode_number,
                                                   absl::FunctionRef<Status(OpenFile&)> prepare) {
  OpenFileTable& files = request.file_system.files;
  ASSIGN_OR_RETURN(file, files.open_file(request, inode_number));
  if (const Status status = request.nodes.add_open(request.node); !status.is_ok()) {
    std::ignore = files.close_file(request, file);
    return status;
  }
  const Status status = prepare(*file);
  if (status.is_ok()) return std::move(file);
  std::ignore = close_node(request, file);
  // ESTALE makes the kernel repeat the lookup and the open.
  return file->is_lost() ? Status{ESTALE} : status;
}

Status open_description(KernelRequest& request, uint64_t inode_number, fuse_file_info* info,
                        bool is_new) {
  const uint32_t access = get_open_access(info->flags);
  if (!is_new) RETURN_IF_ERROR(check_open_access(request, inode_number, access));
  const auto prepare = [&](OpenFile& file) -> Status {
    RETURN_IF_ERROR(file.check_locks(request));
    if (is_new || (access & W_OK) == 0) return {};
    RETURN_IF_ERROR(file.attach_contents(request));
    if ((info->flags & O_TRUNC) == 0) return {};
    return file.resize_contents(request, request.get_user(), 0);
  };
  ASSIGN_OR_RETURN(file, open_and_prepare(request, inode_number, prepare));
  // The page cache splits appends, and a read from it can return zeros while the file grows. An
  // older kernel needs it for every description that can be mapped, and for writes that readers
  // must see in place; see journal/mount-page-cache.md.
  const bool bypasses_cache = (get_connection(request.native).features & kDirectIoAllowMmap) != 0 ||
                              (info->flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND);
  info->direct_io = bypasses_cache;
  info->fh = request.get_descriptions().add_description(
      FileDescription{std::move(file), request.get_user(), bypasses_cache});
  return {};
}

Status handle_open(KernelRequest& request, uint64_t inode_number, fuse_file_info* info) {
  RETURN_IF_ERROR(open_description(request, inode_number, info, /*is_new=*/false));
  return send_reply(request, fuse_reply_open, info);
}

// The kernel treats the result of a create as a new regular file, and does not check its mode.
bool may_open_unchecked(KernelRequest& request, const Attributes& attributes, int flags) {
  const uint32_t access = get_open_access(flags);
  const uint32_t allowed = fuse_req_ctx(request.native)->uid == attributes.uid
                               ? attributes.mode >> 6
                               : attributes.mode >> 3 & attributes.mode;
  return S_ISREG(attributes.mode) && (access & ~allowed) == 0;
}

// Another client may have added `name` since the kernel's lookup. After ESTALE, the kernel opens
// that file itself.
Result<Response> create_or_find_file(KernelRequest& request, uint64_t directory, const char* name,
                                     mode_t mode, int flags) {
  while (true) {
    Result<Response> result = request.execute_at(
        directory, {Operation::kCreate, {{}, name}, {}, kExclusive | kWithContents, mode});
    if (result.get_status().error != EEXIST || (flags & O_EXCL) != 0) return result;
    result = request.execute_at(directory, {Operation::kStat, {{}, name}});
    if (result.get_status().is_ok() &&
        !may_open_unchecked(request, result.get_value().attributes, flags))
      return Status{ESTALE};
    if (result.get_status().error != ENOENT) return result;
  }
}

Status handle_create(KernelRequest& request, uint64_t directory, const char* name, mode_t mode,
                     fuse_file_info* info) {
  const uint64_t sequence = request.file_system.session.get_status().sequence;
  ASSIGN_OR_RETURN(response, create_or_find_file(request, directory, name, mode, info->flags));
  ASSIGN_OR_RETURN(entry,
                   request.make_entry({request.node, name},
                                      KnownInode{response.handle, response.attributes, sequence}));
  request.node = entry.ino;
  const Status status =
      open_description(request, response.attributes.inode_number, info, response.created);
  if (status.is_ok()) return send_reply(request, fuse_reply_create, &entry, info);
  request.remove_references(entry.ino, 1);
  return status;
}

// The kernel sends no getattr before an uncached read, so a short one looks for a newer size
// itself.
Result<size_t> read_uncached_bytes(KernelRequest& request, OpenFile& file, std::span<char> buffer,
                                   uint64_t offset) {
  ASSIGN_OR_RETURN(read_size, file.read_bytes(request, buffer, offset));
  if (read_size == buffer.size()) return read_size;
  Result<uint64_t> size = file.read_object_size();
  if (size.get_status().error == ENOENT) {
    const Status refreshed = request.refresh_inode(file.get_inode_number()).get_status();
    if (refreshed.error != ESTALE) RETURN_IF_ERROR(refreshed);
  } else {
    RETURN_IF_ERROR(size.get_status());
    if (size.get_value() <= offset + read_size) return read_size;
  }
  return file.read_bytes(request, buffer, offset);
}

Status handle_read(KernelRequest& request, uint64_t /*inode_number*/, size_t size, off_t offset,
                   fuse_file_info* info) {
  OpenFile& file = *get_description(info).file;
  const auto storage = std::make_unique_for_overwrite<char[]>(size);
  const std::span buffer(storage.get(), size);
  // Only a read that bypasses the page cache names its process.
  ASSIGN_OR_RETURN(read_size, info->lock_owner == 0
                                  ? file.read_pages(request, buffer, offset)
                                  : read_uncached_bytes(request, file, buffer, offset));
  return send_reply(request, fuse_reply_buf, buffer.data(), read_size);
}

Result<size_t> execute_write(KernelRequest& request, const FileDescription& description,
                             const KernelWrite& write, bool is_writeback) {
  OpenFile& file = *description.file;
  if (is_writeback) return file.write_pages(request, description.user, write);
  return description.bypasses_cache
             ? file.write_uncached_bytes(request, description.user, write, request)
             : file.write_cached_bytes(request, description.user, write);
}

Status handle_write(KernelRequest& request, uint64_t inode_number, const char* bytes, size_t size,
                    off_t offset, fuse_file_info* info) {
  const FileDescription& description = get_description(info);
  const KernelWrite write{{bytes, size},
                          static_cast<uint64_t>(offset),
                          (info->flags & O_APPEND) != 0 && !info->writepage};
  ASSIGN_OR_RETURN(written_size, execute_write(request, description, write, info->writepage));
  ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(inode_number));
  if ((inode.attributes.mode & (S_ISUID | S_ISGID)) != 0 && description.user.uid != 0)
    RETURN_IF_ERROR(description.file->publish_writes(request));  // Clears those bits.
  if (!write.is_append || description.bypasses_cache)
    return send_reply(request, fuse_reply_write, written_size);
  // After another mount's append, the kernel has cached these bytes at a wrong offset. It may hold
  // that page's lock until the reply, after which `description` may be released.
  const std::shared_ptr<OpenFile> file = description.file;
  const Status status = send_reply(request, fuse_reply_write, written_size);
  std::ignore = file->report_attributes(request);
  return status;
}

Status handle_fsync(KernelRequest& request, uint64_t /*inode_number*/, int /*is_data_only*/,
                    fuse_file_info* info) {
  return send_status(request, get_description(info).file->sync_contents(request));
}

// Each close(2) sends a flush, and removes the fcntl locks of its process.
Status handle_flush(KernelRequest& request, uint64_t /*inode_number*/, fuse_file_info* info) {
  OpenFile& file = *get_description(info).file;
  RETURN_IF_ERROR(file.publish_writes(request));
  const auto is_closing_process = [&](const LockOwner& owner, OpenFile::Description) {
    return owner == LockOwner{LockKind::kFcntl, info->lock_owner};
  };
  RETURN_IF_ERROR(file.unlock_owners(request, is_closing_process));
  return send_status(request, file.get_writeback_status());
}

// Follows the last close asynchronously. The locks that remain are flock and OFD locks.
Status handle_release(KernelRequest& request, uint64_t /*inode_number*/, fuse_file_info* info) {
  const FileDescription& released = get_description(info);
  std::ignore = released.file->unlock_owners(
      request, [&](const LockOwner&, OpenFile::Description description) {
        return description == &released;
      });
  const Status status = close_node(request, released.file);
  request.get_descriptions().remove_description(info->fh);
  return send_status(request, status);
}

}  // namespace

uint32_t get_open_access(int flags) {
  if ((flags & kOpenForExecution) != 0) return X_OK;
  const int mode = flags & O_ACCMODE;
  return (mode != O_WRONLY ? R_OK : 0) | (mode != O_RDONLY || (flags & O_TRUNC) != 0 ? W_OK : 0);
}

Status check_open_access(KernelRequest& request, uint64_t inode_number, uint32_t access) {
  ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(inode_number));
  return request.check_access(inode.attributes, access);
}

Status truncate_inode(KernelRequest& request, uint64_t inode_number, uint64_t size) {
  RETURN_IF_ERROR(check_open_access(request, inode_number, W_OK));
  const auto resize = [&](OpenFile& file) {
    RETURN_IF_ERROR(file.attach_contents(request));
    return file.resize_contents(request, request.get_user(), size);
  };
  ASSIGN_OR_RETURN(file, open_and_prepare(request, inode_number, resize));
  return close_node(request, file);
}

void add_file_handlers(fuse_lowlevel_ops& handlers) {
  handlers.open = dispatch_request<handle_open>;
  handlers.create = dispatch_request<handle_create>;
  handlers.read = dispatch_request<handle_read, /*kEndsLookups=*/false>;
  handlers.write = dispatch_request<handle_write, /*kEndsLookups=*/false>;
  handlers.fsync = dispatch_request<handle_fsync>;
  handlers.flush = dispatch_request<handle_flush>;
  handlers.release = dispatch_request<handle_release, /*kEndsLookups=*/false>;
}

}  // namespace canopy::fuse
