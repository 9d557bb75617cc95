// Opens and closes regular files.
#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>

#include <cstring>
#include <fstream>

#include "fuse/kernel/acl_handlers.h"
#include "fuse/kernel/authorization.h"
#include "fuse/kernel/file_descriptions.h"
#include "fuse/kernel/release_caller.h"
#include "fuse/kernel/sealed_replies.h"

namespace canopy::fuse {
namespace {

constexpr int kOpenForExecution = 0x20;         // The kernel's __FMODE_EXEC.
constexpr uint32_t kOpenPassthrough = 1U << 7;  // FOPEN_PASSTHROUGH.

// fuse_open_out of Linux 6.9, which libfuse 3.14 cannot send.
struct OpenReply {
  uint64_t handle = 0;
  uint32_t flags = 0;
  int32_t backing_id = 0;
};

// Waits until the mount ends, whatever signal the calling process receives.
class UninterruptibleCaller : public Caller {
 public:
  explicit UninterruptibleCaller(fuse_session* session) : session_(session) {}
  bool is_interrupted(bool /*is_repeatable*/) override {
    return fuse_session_exited(session_) != 0;
  }

 private:
  fuse_session* session_;
};

// The mutex ensures that no open of a usable file is retired with those of a lost one.
Status open_node(KernelRequest& request, uint64_t inode_number) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  request.nodes.retire_node(request.file_system.files.find_lost_mappable_node(inode_number));
  return request.nodes.add_open(request.node);
}

Status close_node(KernelRequest& request, const std::shared_ptr<OpenFile>& file) {
  request.nodes.remove_open(request.node);
  return request.file_system.files.close_file(request, file);
}

// Opens the file through `request.node`, and closes it again unless `prepare` succeeds.
Result<std::shared_ptr<OpenFile>> open_and_prepare(KernelRequest& request, uint64_t inode_number,
                                                   absl::FunctionRef<Status(OpenFile&)> prepare) {
  OpenFileTable& files = request.file_system.files;
  ASSIGN_OR_RETURN(file, files.open_file(request, inode_number));
  if (const Status status = open_node(request, inode_number); !status.is_ok()) {
    std::ignore = files.close_file(request, file);
    return status;
  }
  const Status status = prepare(*file);
  if (status.is_ok()) return std::move(file);
  std::ignore = close_node(request, file);
  // ESTALE makes the kernel repeat the lookup and the open.
  return file->is_lost() ? Status{ESTALE} : status;
}

// Except at the descriptor limit, a failure to open the object is left to the call that needs it.
// With `is_new`, so is ENFILE, because the create has been committed.
Status prepare_contents(KernelRequest& request, OpenFile& file, int flags, bool is_new,
                        bool wants_passthrough) {
  RETURN_IF_ERROR(file.registration.check_locks(request));
  const int mode = flags & O_ACCMODE;
  if (!is_new && (flags & O_TRUNC) != 0) return file.set_size(request, request.get_user(), 0);
  if (mode != O_RDONLY) RETURN_IF_ERROR(file.prepare_writing(request));
  Status status;
  if (!is_new && (mode != O_WRONLY || wants_passthrough)) status = file.prepare_reading(request);
  // Without an object, this and all overlapping opens would be proxied.
  if (status.is_ok() && mode == O_RDONLY && wants_passthrough)
    status = file.create_readable_object(request, is_new);
  // This excludes other mounts' leases, which would fail the kernel's open with O_NONBLOCK.
  if (status.is_ok() && mode != O_RDONLY && wants_passthrough)
    status = file.open_writable_object(request);
  return status.error == EINTR || (status.error == ENFILE && !is_new) ? status : Status{};
}

// Passthrough serves mappings, and read-only descriptions altogether. All writes come to the mount,
// which registers, timestamps and fences them. See journal/mount-contents.md.
Status select_data_path(KernelRequest& request, OpenFile& file, int flags, bool is_new,
                        bool wants_passthrough, FileDescription& description) {
  KernelConnection& connection = get_connection(request.native);
  const int device = fuse_session_fd(connection.session);
  const bool is_mappable = (flags & O_ACCMODE) == O_RDWR;
  description.backing_id = connection.backings.add_open(
      device, request.node, wants_passthrough ? file.object.get_descriptor() : -1);
  if (description.backing_id != 0) {
    description.bypasses_cache = true;
    if (is_mappable) mark_mappable_object(file.object.get_descriptor());
    const Status status = is_mappable ? file.writer.register_mappable(request) : Status{};
    if (!status.is_ok()) connection.backings.remove_open(device, request.node);
    return status;
  }
  // The page cache splits appends, and a read from it can return zeros while the file grows. An
  // older kernel needs it for every description that can be mapped, and for writes that readers
  // must see in place; see journal/mount-page-cache.md.
  description.bypasses_cache = (connection.features & kDirectIoAllowMmap) != 0 ||
                               (flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND);
  description.can_dirty_pages = is_mappable;
  if (is_mappable) file.mappable_node = request.node;
  if (is_mappable) file.pages.add_mappable_description(request);
  if (is_mappable || !description.bypasses_cache) file.pages.expect_pages();
  if (!is_new) std::ignore = file.revalidate_cache(request, request.node);
  return {};
}

// A sealed file does not grow, so reads can use the page cache. While that is current, the open
// does not touch the data directory.
Status prepare_sealed_reading(KernelRequest& request, OpenFile& file, const SealedCache::Hit& hit) {
  const bool has_current_pages = hit.validated_node == request.node;
  if (!has_current_pages) {
    RETURN_IF_ERROR(
        prepare_contents(request, file, O_RDONLY, /*is_new=*/false, /*wants_passthrough=*/false));
    if (file.revalidate_cache(request, request.node).is_ok())
      request.file_system.sealed.set_validated_node(hit, request.node);
  }
  RETURN_IF_ERROR(file.registration.check_locks(request));
  file.pages.expect_pages();
  return {};
}

// A write-back error ends with the last close. The kernel queues its RELEASE before a later OPEN,
// but another thread may still be receiving it.
void clear_error_after_last_close(KernelConnection& connection, OpenFile& file) {
  if (!file.object.has_reported_error()) return;
  connection.receiver.wait_for_queued_requests(connection.session);
  if (file.description_count == 0) file.object.clear_reported_error();
}

// `writer` is the registration that the file's kCreate has made, if this call has created it.
// It is reset once the file has adopted it.
Result<OpenReply> open_description(KernelRequest& request, uint64_t inode_number, int flags,
                                   bool is_new, std::optional<Registration>* writer = nullptr,
                                   mode_t creation_mode = 0) {
  if (!is_new) RETURN_IF_ERROR(check_open_access(request, inode_number, get_open_access(flags)));
  KernelConnection& connection = get_connection(request.native);
  const bool wants_passthrough =
      (connection.features & kPassthrough) != 0 && connection.backings.is_usable();
  FileDescription description{.is_writable = (flags & O_ACCMODE) != O_RDONLY};
  if (description.is_writable || is_new) request.begin_change();
  if (description.is_writable) {
    description.user = request.get_user();
    description.unsquashed_uid = fuse_req_ctx(request.native)->uid;
    description.appends = std::make_shared<AppendDetector>();
  }
  const std::optional<SealedCache::Hit> sealed = find_sealed_inode(request, inode_number);
  const auto prepare_description = [&](OpenFile& file) {
    if (sealed && !wants_passthrough) {
      RETURN_IF_ERROR(prepare_sealed_reading(request, file, *sealed));
      description.backing_id =
          connection.backings.add_open(fuse_session_fd(connection.session), request.node, -1);
      description.bypasses_cache = description.backing_id != 0;
      return Status{};
    }
    if (writer != nullptr && *writer)
      file.writer.adopt_registration(*std::exchange(*writer, {}), description.user, creation_mode);
    RETURN_IF_ERROR(prepare_contents(request, file, flags, is_new, wants_passthrough));
    return select_data_path(request, file, flags, is_new, wants_passthrough, description);
  };
  const auto prepare_and_count = [&](OpenFile& file) {
    clear_error_after_last_close(connection, file);
    RETURN_IF_ERROR(prepare_description(file));
    ++file.description_count;
    file.writable_description_count += description.is_writable;
    return Status{};
  };
  const auto prepare = [&](OpenFile& file) {
    if (!description.is_writable) return prepare_and_count(file);
    const auto writable_use = file.retain_writable_object();
    return prepare_and_count(file);
  };
  ASSIGN_OR_RETURN(file, open_and_prepare(request, inode_number, prepare));
  description.file = std::move(file);

  OpenReply reply{.backing_id = description.backing_id};
  if (description.backing_id != 0) {
    reply.flags = kOpenPassthrough | (description.is_writable ? FOPEN_DIRECT_IO : 0);
  } else {
    reply.flags = FOPEN_KEEP_CACHE | (description.bypasses_cache ? FOPEN_DIRECT_IO : 0);
  }
  reply.handle = request.get_descriptions().add_description(std::move(description));
  return reply;
}

Status handle_open(KernelRequest& request, uint64_t inode_number, fuse_file_info* info) {
  ASSIGN_OR_RETURN(reply, open_description(request, inode_number, info->flags, /*is_new=*/false));
  return send_reply(request, fuse_reply_buf, reinterpret_cast<const char*>(&reply), sizeof reply);
}

Status send_create_reply(KernelRequest& request, const fuse_entry_param& entry,
                         const OpenReply& reply) {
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
  std::optional<Registration> writer;
  if ((info->flags & O_ACCMODE) != O_RDONLY) writer = file_system.files.make_writer_registration();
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
  Result<OpenReply> reply = permission.is_ok()
                                ? open_description(request, inode.attributes.inode_number,
                                                   info->flags, response.created, &writer, mode)
                                : permission;
  if (reply.get_status().is_ok()) return send_create_reply(request, entry, reply.get_value());
  request.remove_references(entry.ino, 1);
  return reply.get_status();
}

// Each close(2) sends a flush, and removes the fcntl locks of its process. The kernel never
// repeats it, and a killed process sends it with the signal still pending.
Status handle_flush(KernelRequest& request, uint64_t /*inode_number*/, fuse_file_info* info) {
  const FileDescription& description = get_file_description(info);
  OpenFile& file = *description.file;
  std::ignore = file.publish_stores();
  const Status settlement = description.is_writable
                                ? file.writer.settle_writes(request, WriterRelease::kFirstTime)
                                : Status{};
  if (file.is_lost()) return {EIO};
  UninterruptibleCaller caller(get_connection(request.native).session);
  RETURN_IF_ERROR(file.unlock_owner(caller, {LockKind::kFcntl, info->lock_owner}, &description));
  RETURN_IF_ERROR(settlement);
  return send_status(request, file.object.get_writeback_status());
}

// Follows the last close asynchronously. The locks that remain are flock and OFD locks.
Status handle_release(KernelRequest& request, uint64_t /*inode_number*/, fuse_file_info* info) {
  const FileDescription& released = get_file_description(info);
  KernelConnection& connection = get_connection(request.native);
  connection.backings.remove_open(fuse_session_fd(connection.session), request.node);
  ReleaseCaller caller(request.native);
  if (released.can_dirty_pages) released.file->pages.remove_mappable_description();
  std::ignore = released.file->unlock_description(caller, &released);
  // The stores of a mapping that has outlasted its descriptor.
  std::ignore = released.file->publish_stores();
  released.file->writable_description_count -= released.is_writable;
  request.nodes.remove_open(request.node);  // find_lost_mappable_node ignores this one by now.
  std::ignore = request.file_system.files.close_file(caller, released.file);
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
                      fuse_file_info* info) {
  request.begin_change();
  if (info != nullptr && get_file_description(info).is_writable) {  // Not O_RDONLY | O_TRUNC.
    const FileDescription& description = get_file_description(info);
    RETURN_IF_ERROR(description.file->set_size(request, get_writer(request, description), size));
    return description.file->writer.settle_writes(request, WriterRelease::kNever);
  }
  RETURN_IF_ERROR(check_open_access(request, inode_number, W_OK));
  const auto resize = [&](OpenFile& file) {
    RETURN_IF_ERROR(file.set_size(request, request.get_user(), size));
    return file.writer.settle_writes(request, WriterRelease::kFirstTime);
  };
  ASSIGN_OR_RETURN(file, open_and_prepare(request, inode_number, resize));
  return close_node(request, file);
}

void add_file_handlers(fuse_lowlevel_ops& handlers) {
  handlers.open = dispatch_request<handle_open>;
  handlers.create = dispatch_request<handle_create>;
  handlers.flush = dispatch_request<handle_flush>;
  handlers.release = dispatch_request<handle_release, /*kEndsLookups=*/false>;
}

}  // namespace canopy::fuse
