// Opens and closes regular files.
#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>

#include <cstring>
#include <fstream>

#include "fuse/kernel/access_time.h"
#include "fuse/kernel/acl_handlers.h"
#include "fuse/kernel/authorization.h"
#include "fuse/kernel/file_descriptions.h"
#include "fuse/kernel/kernel_node_file.h"
#include "fuse/kernel/release_caller.h"
#include "fuse/kernel/sealed_replies.h"
#include "fuse/kernel/timed_replies.h"

namespace canopy::fuse {
namespace {

constexpr int kOpenForExecution = 0x20;  // The kernel's __FMODE_EXEC.

// The mutex ensures that no open of a usable file is retired with those of a lost one.
Status open_node(KernelRequest& request, uint64_t inode_number) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  request.nodes.retire_node(request.file_system.files.find_lost_mappable_node(inode_number));
  return request.nodes.add_open(request.node);
}

// The kernel may apply an earlier reply at any time, unless that has been discarded.
std::shared_ptr<FileCache> attach_node(KernelRequest& request,
                                       const std::shared_ptr<OpenFile>& file, bool is_new,
                                       bool is_size_fixed) {
  const auto make_file = [&] {
    return std::make_unique<KernelNodeFile>(get_connection(request.native), request.node,
                                            std::shared_ptr<WriteOrder>(file, &file->writebacks));
  };
  const auto take_sizes = [&](KernelFile& kernel) {
    if (!is_new && !is_size_fixed) kernel.discard_outstanding_attributes();
    return request.nodes.exchange_sizes(request.node, kUnknownSizes);
  };
  return file->attach_node(make_file, take_sizes, is_new);
}

Status close_node(KernelRequest& request, Caller& caller, const std::shared_ptr<OpenFile>& file) {
  file->detach_node([&](SizeRange sizes) {
    request.nodes.exchange_sizes(request.node, file->is_lost() ? kUnknownSizes : sizes);
  });
  request.nodes.remove_open(request.node);
  return request.file_system.files.close_file(caller, file);
}

// Opens the file through `request.node` as that of `description`, and closes it again unless
// `prepare` succeeds.
Status open_and_prepare(KernelRequest& request, uint64_t inode_number, bool is_new, bool is_sealed,
                        FileDescription& description,
                        absl::FunctionRef<Status(OpenFile&)> prepare) {
  OpenFileTable& files = request.file_system.files;
  ASSIGN_OR_RETURN(file, files.open_file(request, inode_number));
  if (const Status status = open_node(request, inode_number); !status.is_ok()) {
    std::ignore = files.close_file(request, file);
    return status;
  }
  description.file = file;
  description.cache = attach_node(request, file, is_new, is_sealed);
  const Status status = prepare(*file);
  if (status.is_ok()) return {};
  std::ignore = close_node(request, request, file);
  // ESTALE makes the kernel repeat the lookup and the open.
  return file->is_lost() ? Status{ESTALE} : status;
}

bool writes_at_offsets(int flags) {
  return (flags & O_ACCMODE) != O_RDONLY &&
         (flags & (O_ACCMODE | O_APPEND)) != (O_WRONLY | O_APPEND);
}

// Except at the descriptor limit, a failure to open the object is left to the call that needs it.
// With `is_new`, so is ENFILE, because the create has been committed.
Status prepare_contents(KernelRequest& request, OpenFile& file, int flags, bool is_new) {
  RETURN_IF_ERROR(file.registration.check_locks(request));
  const int mode = flags & O_ACCMODE;
  if (mode != O_RDONLY) {
    RETURN_IF_ERROR(file.writer.open_writer(request, request.get_user(), writes_at_offsets(flags),
                                            /*will_write=*/mode == O_WRONLY));
  }
  if (!is_new && (flags & O_TRUNC) != 0) return file.set_size(request, request.get_user(), 0);
  const Status status = !is_new && mode != O_WRONLY ? file.prepare_reading(request) : Status{};
  return status.error == EINTR || status.error == ENFILE ? status : Status{};
}

// The page cache splits appends, and a read from it can return zeros while the file grows. An older
// kernel needs it for every description that can be mapped, and for writes that readers must see in
// place; see journal/mount-page-cache.md.
void prepare_cache(KernelRequest& request, int flags, bool is_new, FileDescription& description) {
  FileCache& cache = *description.cache;
  const bool can_map_direct_io =
      (get_connection(request.native).features & kDirectIoAllowMmap) != 0;
  description.bypasses_cache =
      can_map_direct_io || (description.is_writable && (flags & O_APPEND) != 0);
  if (!description.bypasses_cache) cache.size.has_cached_reads = true;
  if (writes_at_offsets(flags)) cache.size.needs_exact_sizes = true;
  description.can_dirty_pages =
      (flags & O_ACCMODE) == O_RDWR && (can_map_direct_io || !description.bypasses_cache);
  if (description.can_dirty_pages) {
    description.file->mappable_node = request.node;
    cache.pages.add_mappable_description();
    // A cached write adds pages without a fill.
    if (!description.bypasses_cache) get_connection(request.native).mappings.add_file(cache.pages);
  }
  if (!is_new)
    std::ignore = description.file->revalidate_cache(request, cache, description.is_writable);
}

// For a file that is sealed or has no writer. While the page cache `is_current`, the open does not
// touch the data directory. Otherwise `on_validated` is called once it is.
Status prepare_cached_reading(KernelRequest& request, const FileDescription& description,
                              bool is_current, absl::FunctionRef<void()> on_validated) {
  OpenFile& file = *description.file;
  description.cache->size.has_cached_reads = true;
  if (!is_current) {
    RETURN_IF_ERROR(prepare_contents(request, file, O_RDONLY, /*is_new=*/false));
    if (file.revalidate_cache(request, *description.cache).is_ok()) on_validated();
  }
  return file.registration.check_locks(request);
}

// With timed replies, the state of a file that an open with `flags` may read through the page
// cache.
std::optional<ContentStamp> find_cacheable_contents(KernelRequest& request, uint64_t inode_number,
                                                    int flags) {
  if (!has_timed_replies(request) || (flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY)
    return std::nullopt;
  const Attributes attributes = request.file_system.inodes.find_attributes(inode_number);
  if (may_have_writer(request, attributes)) return std::nullopt;
  return ContentStamp{attributes.ctime_ns, attributes.content_version};
}

// A write-back error ends with the last close. The kernel queues its RELEASE before a later OPEN,
// but another thread may still be receiving it.
void clear_error_after_last_close(KernelConnection& connection, OpenFile& file) {
  if (!file.object.errors.has_reported_storage_error()) return;
  connection.receiver.wait_for_queued_requests(connection.session);
  if (file.description_count == 0) file.object.errors.clear_reported_storage_error();
}

// `writer` is the registration that the file's kCreate has made, if this call has created it.
// It is reset once the file has adopted it.
Result<fuse_open_out> open_description(KernelRequest& request, uint64_t inode_number, int flags,
                                       bool is_new, std::optional<RegisterWriter>* writer = nullptr,
                                       mode_t creation_mode = 0) {
  if (!is_new) RETURN_IF_ERROR(check_open_access(request, inode_number, get_open_access(flags)));
  FileDescription description{.is_writable = (flags & O_ACCMODE) != O_RDONLY};
  if (description.is_writable) {
    description.user = request.get_user();
    description.unsquashed_uid = fuse_req_ctx(request.native)->uid;
  }
  const std::optional<SealedCache::Hit> sealed = find_sealed_inode(request, inode_number);
  const std::optional<ContentStamp> contents =
      is_new ? std::nullopt : find_cacheable_contents(request, inode_number, flags);
  const bool is_unchanged = contents == request.nodes.get_content_stamp(request.node);
  const auto prepare = [&](OpenFile& file) {
    clear_error_after_last_close(get_connection(request.native), file);
    description.error_cursor = file.object.errors.make_cursor();
    if (sealed) {
      RETURN_IF_ERROR(prepare_cached_reading(
          request, description, sealed->validated_node == request.node,
          [&] { request.file_system.sealed.set_validated_node(*sealed, request.node); }));
    } else if (contents) {
      RETURN_IF_ERROR(prepare_cached_reading(request, description, is_unchanged, [&] {
        description.cache->kernel->discard_outstanding_attributes();
        request.nodes.set_content_stamp(request.node, *contents);
      }));
    } else {
      if (writer != nullptr && *writer) {
        file.writer.adopt_registration(*std::exchange(*writer, {}), description.user,
                                       creation_mode);
      }
      RETURN_IF_ERROR(prepare_contents(request, file, flags, is_new));
      prepare_cache(request, flags, is_new, description);
    }
    ++file.description_count;
    file.writable_description_count += description.is_writable;
    return Status{};
  };
  RETURN_IF_ERROR(open_and_prepare(request, inode_number, is_new, sealed || is_unchanged,
                                   description, prepare));
  if (has_timed_replies(request) && !sealed && !contents && !is_new) expire_attributes(request);
  const uint32_t open_flags = FOPEN_KEEP_CACHE | (description.bypasses_cache ? FOPEN_DIRECT_IO : 0);
  return fuse_open_out{request.get_descriptions().add_description(std::move(description)),
                       open_flags};
}

Status handle_open(KernelRequest& request, uint64_t inode_number, fuse_file_info* info) {
  if (const auto status = try_own_open(request)) return *status;
  const bool is_timed = has_timed_replies(request) && !find_sealed_inode(request, inode_number);
  const Status status = is_timed ? revalidate_for_open(request, inode_number) : Status{};
  Result<fuse_open_out> result =
      status.is_ok() ? open_description(request, inode_number, info->flags, /*is_new=*/false)
                     : status;
  if (is_timed && result.get_status().error == ESTALE) record_refused_open(request);
  RETURN_IF_ERROR(result.get_status());
  const fuse_open_out& reply = result.get_value();
  record_access(request, inode_number, info->flags);
  return send_reply(request, fuse_reply_buf, reinterpret_cast<const char*>(&reply), sizeof reply);
}

Status send_create_reply(KernelRequest& request, const fuse_entry_param& entry,
                         const fuse_open_out& reply) {
  // The encoding of a directory entry starts with that of `entry`.
  std::array<char, sizeof(fuse_direntplus) + sizeof reply> bytes{};
  fuse_add_direntry_plus(request.native, bytes.data(), bytes.size(), "", &entry, 0);
  std::memcpy(&bytes[sizeof(fuse_entry_out)], &reply, sizeof reply);
  return send_reply(request, fuse_reply_buf, bytes.data(), sizeof(fuse_entry_out) + sizeof reply);
}

// Checks that a create in `directory` may open an existing inode with `attributes`. The kernel
// accepts only a regular file, and would apply fs.protected_regular only after the truncation.
Status check_open_in_create(KernelRequest& request, uint64_t directory,
                            const Attributes& attributes, int flags) {
  if (!S_ISREG(attributes.mode)) return {ESTALE};
  const Attributes parent = request.file_system.inodes.find_attributes(directory);
  if ((flags & O_TRUNC) == 0 || (parent.mode & S_ISVTX) == 0 || attributes.uid == parent.uid ||
      attributes.uid == fuse_req_ctx(request.native)->uid) {
    return {};
  }
  int protection_level = 0;
  std::ifstream setting("/proc/sys/fs/protected_regular");
  if (!(setting >> protection_level)) return {ESTALE};
  const bool is_protected = (protection_level >= 1 && (parent.mode & S_IWOTH) != 0) ||
                            (protection_level >= 2 && (parent.mode & S_IWGRP) != 0);
  return {is_protected ? EACCES : 0};
}

// Another client may have added `name` since the kernel's lookup. After ESTALE, the kernel opens
// that file itself.
Result<Response> create_or_find_file(KernelRequest& request, uint64_t directory,
                                     const Request& creation, int flags) {
  while (true) {
    Result<Response> result = request.execute_at(directory, creation);
    if (result.get_status().error != EEXIST || (flags & O_EXCL) != 0) return result;
    result = request.execute_at(directory, {Operation::kStat, creation.location});
    if (result.get_status().is_ok())
      RETURN_IF_ERROR(
          check_open_in_create(request, directory, result.get_value().attributes, flags));
    if (result.get_status().error != ENOENT) return result;
  }
}

Status handle_create(KernelRequest& request, uint64_t directory, const char* name, mode_t mode,
                     fuse_file_info* info) {
  FileSystem& file_system = request.file_system;
  const uint64_t sequence = file_system.session.get_status().sequence;
  std::optional<RegisterWriter> writer;
  if ((info->flags & O_ACCMODE) != O_RDONLY)
    writer = file_system.files.make_writer_registration(writes_at_offsets(info->flags));
  const Request creation{.operation = Operation::kCreate,
                         .location = {{}, name},
                         .flags = kExclusive | kWithContents,
                         .mode = mode,
                         .value = writer ? encode(RegisterWriter{*writer}) : ""};
  Result<Response> result =
      create_or_find_file(request, directory, apply_umask(request, creation), info->flags);
  if (writer && request.interrupted_response.valid())
    file_system.files.abandon_creation(std::move(request.interrupted_response), *writer);
  ASSIGN_OR_RETURN(response, std::move(result));
  if (!response.created) writer.reset();
  const KnownInode inode{response.handle, response.attributes, sequence};
  absl::Cleanup abandon_writer = [&] {
    if (writer) file_system.files.abandon_writer(inode, *writer);
  };
  KnownInode unwritten = inode;  // Spares make_entry the search for an object.
  if (writer) unwritten.attributes.writer_count = 0;
  ASSIGN_OR_RETURN(entry, request.make_entry({request.node, name}, std::move(unwritten)));
  file_system.inodes.update_inode(inode.attributes.inode_number, inode);
  request.node = entry.ino;
  // The kernel treats the result as a new file, and does not check its mode.
  const Status permission = response.created
                                ? Status{}
                                : check_access_by_credentials(request, entry.ino, inode.attributes,
                                                              get_open_access(info->flags));
  Result<fuse_open_out> reply = permission.is_ok()
                                    ? open_description(request, inode.attributes.inode_number,
                                                       info->flags, response.created, &writer, mode)
                                    : permission;
  if (!reply.get_status().is_ok()) {
    request.remove_references(entry.ino, 1);
    return reply.get_status();
  }
  if (!response.created) {
    // The open may have changed the size, or have given the kernel a later one.
    const fuse_file_info opened{.fh = reply.get_value().fh};
    entry.attr.st_size = get_file_description(&opened).cache->size.bind_min_size();
  }
  return send_create_reply(request, entry, reply.get_value());
}

// Each close(2) sends a flush, and removes the fcntl locks of its process. The kernel never
// repeats it, and a killed process sends it with the signal still pending.
Status handle_flush(KernelRequest& request, uint64_t /*inode_number*/, fuse_file_info* info) {
  const FileDescription& description = get_file_description(info);
  OpenFile& file = *description.file;
  if (description.is_writable) std::ignore = file.end_unused_grant(request, request.get_thread());
  // O_RDONLY | O_TRUNC changes a file too.
  if (description.is_writable || file.writable_description_count == 0) file.object.sync_changes();
  const Status settlement = description.is_writable
                                ? file.writer.settle_writes(request, WriterRelease::kFirstTime)
                                : Status{};
  if (file.is_lost()) return {EIO};
  UninterruptibleCaller caller(get_connection(request.native).session);
  RETURN_IF_ERROR(file.unlock_owner(caller, {LockKind::kFcntl, info->lock_owner}, &description));
  RETURN_IF_ERROR(settlement);
  return send_status(request,
                     file.object.errors.report_error(&description.error_cursor, /*is_close=*/true));
}

// Follows the last close asynchronously. The locks that remain are flock and OFD locks.
Status handle_release(KernelRequest& request, uint64_t /*inode_number*/, fuse_file_info* info) {
  if (info->fh == kOwnHandle) return send_status(request, {});
  const FileDescription& released = get_file_description(info);
  KernelConnection& connection = get_connection(request.native);
  ReleaseCaller caller(request.native);
  if (released.can_dirty_pages) {
    released.cache->pages.remove_mappable_description();
    connection.mappings.remove_unmappable_file(released.cache->pages);
  }
  std::ignore = released.file->unlock_description(caller, &released);
  --released.file->pending_unlock_count;
  // A mapping can outlast the last close.
  if (released.can_dirty_pages) released.file->object.sync_changes();
  // From now on, find_lost_mappable_node ignores this description.
  released.file->writable_description_count -= released.is_writable;
  std::ignore = close_node(request, caller, released.file);
  connection.descriptions.remove_description(info->fh);
  return {};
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

Status truncate_inode(KernelRequest& request, uint64_t inode_number, uint64_t size,
                      fuse_file_info* info, bool may_be_rollback) {
  if (info != nullptr && get_file_description(info).is_writable) {  // Not O_RDONLY | O_TRUNC.
    const FileDescription& description = get_file_description(info);
    RETURN_IF_ERROR(description.file->set_size(request, get_writer(request, description), size,
                                               may_be_rollback, request.get_thread()));
    return description.file->writer.settle_writes(request, WriterRelease::kNever);
  }
  RETURN_IF_ERROR(check_open_access(request, inode_number, W_OK));
  const auto resize = [&](OpenFile& file) {
    RETURN_IF_ERROR(file.set_size(request, request.get_user(), size, /*may_be_rollback=*/false,
                                  request.get_thread()));
    file.object.sync_changes();
    // The truncation of an open with O_TRUNC names no description.
    if (file.writable_description_count > 0)
      return file.writer.settle_writes(request, WriterRelease::kNever);
    std::ignore = file.end_unused_grant(request);
    return file.writer.settle_writes(request, WriterRelease::kFirstTime);
  };
  FileDescription description;
  RETURN_IF_ERROR(open_and_prepare(request, inode_number, /*is_new=*/false, /*is_sealed=*/false,
                                   description, resize));
  return close_node(request, request, description.file);
}

void add_file_handlers(fuse_lowlevel_ops& handlers) {
  handlers.open = dispatch_request<handle_open>;
  handlers.create = dispatch_request<handle_create>;
  handlers.flush = dispatch_request<handle_flush>;
  handlers.release = dispatch_request<handle_release, /*kEndsLookups=*/false>;
}

}  // namespace canopy::fuse
