// Attributes, extended attributes and statfs.
#include <absl/strings/str_split.h>
#include <sys/xattr.h>

#include "fuse/kernel/acl_handlers.h"
#include "fuse/kernel/authorization.h"
#include "fuse/kernel/file_descriptions.h"
#include "fuse/kernel/parent_dentries.h"
#include "fuse/kernel/permission_refresh.h"
#include "fuse/kernel/sealed_replies.h"
#include "fuse/kernel/search_replies.h"
#include "fuse/kernel/timed_replies.h"
#include "fuse/mount_point.h"
#include "namespace/permissions.h"

namespace canopy::fuse {
namespace {

// The kernel queries this before every write. A nosuid mount ignores it, so none is stored.
constexpr std::string_view kCapabilityXattr = "security.capability";
// SELinux labels a FUSE mount as a whole. `ls -l` queries each entry unless it gets EOPNOTSUPP.
constexpr std::string_view kSelinuxXattr = "security.selinux";

bool is_unsupported_xattr(std::string_view name) {
  return (name.starts_with("system.") && !is_acl_xattr(name)) || name == kSelinuxXattr;
}

Result<Attributes> fetch_settled_attributes(KernelRequest& request, uint64_t inode_number) {
  OpenFileTable& files = request.file_system.files;
  if (const std::shared_ptr<OpenFile> file = files.find_file(inode_number);
      file && file->writer.has_unsettled_writes())
    std::ignore = file->end_unused_grant(request, request.get_thread());
  ASSIGN_OR_RETURN(settled, files.settle_own_writes(request, inode_number));
  if (settled) return *settled;
  ASSIGN_OR_RETURN(attributes, request.fetch_attributes(inode_number));
  // A directory's times bypass the InodeTable, where concurrent lookups store incomplete ones.
  if (S_ISDIR(attributes.mode)) return attributes;
  return files.report_attributes(request, inode_number);
}

Result<Attributes> read_current_attributes(KernelRequest& request, uint64_t inode_number) {
  Result<Attributes> attributes = fetch_settled_attributes(request, inode_number);
  const bool is_erased = attributes.get_status().error == ESTALE;
  const bool is_orphan = attributes.get_status().is_ok() && attributes.get_value().link_count == 0;
  // The size of its last writes is unknown. The object of an orphan is deleted before its inode.
  if ((is_erased || is_orphan) && request.file_system.files.is_file_lost(inode_number))
    return Status{EIO};
  if (!is_erased) return attributes;
  ASSIGN_OR_RETURN(removed, request.file_system.files.report_size(request, inode_number));
  removed.link_count = 0;
  return removed;
}

// The descriptors of a reclaimed file fail with EIO.
Result<Response> execute_xattr_request(KernelRequest& request, uint64_t inode_number,
                                       Request xattr_request) {
  Result<Response> result = request.execute_at(inode_number, std::move(xattr_request));
  if (result.get_status().error == ESTALE && request.file_system.files.is_file_lost(inode_number))
    return Status{EIO};
  return result;
}

// Likewise. If this call loses the file and may have a path, ESTALE repeats the lookup of that.
Status execute_setattr(KernelRequest& request, uint64_t inode_number, Request change) {
  const OpenFileTable& files = request.file_system.files;
  const bool was_lost = files.is_file_lost(inode_number);
  const Status status = request.set_attributes(inode_number, std::move(change));
  const bool is_reclaimed = status.error == ESTALE && files.is_file_lost(inode_number) &&
                            (was_lost || is_in_descriptor_setattr(request.get_thread()));
  return is_reclaimed ? Status{EIO} : status;
}

// Only the size of the result is current.
Result<Attributes> read_open_size(KernelRequest& request, OpenFile& file) {
  ASSIGN_OR_RETURN(size, file.object.read_size(request));
  ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(file.get_inode_number()));
  inode.attributes.size = size;
  return inode.attributes;
}

// For a seek or a cached read at the end of a file. The kernel then uses its cached size, also if
// it has discarded the reply. See journal/bug-seek-end-outdated-during-stat.md.
Result<Attributes> report_description_size(KernelRequest& request,
                                           const FileDescription& description) {
  OpenFile& file = *description.file;
  RETURN_IF_ERROR(refresh_unopened_file(request, file));
  ASSIGN_OR_RETURN(attributes, read_open_size(request, file));
  // The OpenFile that has replaced a lost one tracks the size of its node.
  if (file.is_lost()) {
    OpenFileTable& files = request.file_system.files;
    const uint64_t inode_number = file.get_inode_number();
    return files.find_file(inode_number) ? files.report_size(request, inode_number) : attributes;
  }
  CachedSize& cached_size = description.cache->size;
  if (description.bypasses_cache) cached_size.record_call_boundary();  // A seek has the inode lock.
  ASSIGN_OR_RETURN(size, cached_size.update_size(request, attributes.size, /*may_lower=*/true));
  ASSIGN_OR_RETURN(reported_size, file.report_size(request, size, SizeReply::kDiscardable));
  attributes.size = reported_size;
  return attributes;
}

// Any getattr without a description may precede the kernel's check of `attributes`, and then "..".
Status prepare_permission_check(KernelRequest& request, const Attributes& attributes) {
  bool is_call_known = false;
  RETURN_IF_ERROR(request.use_prefetch([&](PathPrefetch& prefetch) {
    is_call_known = prefetch.get_call_number().has_value();
    return prefetch.check_predicted_access(request, attributes);
  }));
  if (!is_call_known) RETURN_IF_ERROR(update_dentry_if_moved(request, attributes));
  if (S_ISDIR(attributes.mode)) prepare_directory_getattr(request);
  return refresh_kernel_permissions(request, request.node, get_inode_permissions(attributes));
}

Status handle_getattr(KernelRequest& request, uint64_t inode_number, fuse_file_info* info) {
  if (const auto status = try_own_getattr(request, inode_number)) return *status;
  // A request of refresh_kernel_permissions must not wait for the cluster: no signal interrupts it.
  if (request.file_system.files.find_file(inode_number) && request.is_from_mount_process()) {
    ASSIGN_OR_RETURN(attributes, request.make_stat(inode_number));
    return request.send_attributes(attributes);
  }
  if (const auto status = try_sealed_getattr(request, inode_number)) return *status;
  const FetchStamp stamp = make_fetch_stamp(request);
  if (info == nullptr && has_timed_replies(request)) {
    if (const auto status = try_timed_getattr(request, inode_number)) return *status;
  } else if (info == nullptr) {
    RETURN_IF_ERROR(request.begin_getattr(inode_number));
  }
  ASSIGN_OR_RETURN(attributes, info == nullptr
                                   ? read_current_attributes(request, inode_number)
                                   : report_description_size(request, get_file_description(info)));
  double timeout_s = 0;
  if (info == nullptr) {
    RETURN_IF_ERROR(prepare_permission_check(request, attributes));
    timeout_s = compute_attribute_timeout(request, inode_number, attributes, stamp);
    // Otherwise vfs_link fails without a request, although the name may have another file.
    if (attributes.link_count == 0 && is_in_call(request.get_thread(), is_link_of_entry))
      attributes.link_count = !S_ISDIR(attributes.mode);
  }
  return request.send_attributes(convert_attributes(attributes), timeout_s);
}

// Like other file systems, clamps a time to the range that it can store.
Nanoseconds convert_time(const timespec& time) {
  constexpr int64_t kMaxSeconds = INT64_MAX / kSecond - 1;
  return std::clamp<int64_t>(time.tv_sec, -kMaxSeconds, kMaxSeconds) * kSecond + time.tv_nsec;
}

Request make_setattr(const struct stat& values, int fields) {
  constexpr std::array<std::pair<int, RequestFlag>, 7> kFlags{{
      {FUSE_SET_ATTR_MODE, kSetMode},
      {FUSE_SET_ATTR_UID, kSetUid},
      {FUSE_SET_ATTR_GID, kSetGid},
      {FUSE_SET_ATTR_ATIME, kSetAtime},
      {FUSE_SET_ATTR_MTIME, kSetMtime},
      {FUSE_SET_ATTR_ATIME_NOW, kSetAtimeNow},
      {FUSE_SET_ATTR_MTIME_NOW, kSetMtimeNow},
  }};
  uint32_t flags = 0;
  for (const auto& [field, flag] : kFlags) {
    if ((fields & field) != 0) flags |= flag;
  }
  if ((flags & kSetAtimeNow) != 0) flags &= ~kSetAtime;
  if ((flags & kSetMtimeNow) != 0) flags &= ~kSetMtime;
  return {.operation = Operation::kSetattr,
          .flags = flags,
          .mode = values.st_mode,
          .uid = values.st_uid,
          .gid = values.st_gid,
          .atime_ns = convert_time(values.st_atim),
          .mtime_ns = convert_time(values.st_mtim)};
}

// After a failed direct write beyond its cached size, the kernel truncates the file to that size.
// The request equals that of ftruncate(2), which however follows a query of kCapabilityXattr.
// Returns std::nullopt if that is unknown.
std::optional<bool> is_write_rollback(KernelRequest& request, const FileDescription& description) {
  if (!description.is_writable) return false;
  const bool follows_failed_write =
      description.file->failed_writes.remove_thread(request.get_thread());
  // A write can also fail without a request, as with EFAULT.
  const std::optional<bool> is_in_write = is_in_write_call(request.get_thread());
  return is_in_write || !follows_failed_write ? is_in_write : true;
}

Status handle_truncation(KernelRequest& request, uint64_t inode_number, uint64_t size,
                         fuse_file_info* info) {
  const std::optional<bool> is_rollback =
      info != nullptr ? is_write_rollback(request, get_file_description(info)) : false;
  // It would remove other mounts' appends. The kernel ignores the error.
  if (is_rollback.value_or(false)) return {ECANCELED};
  RETURN_IF_ERROR(truncate_inode(request, inode_number, size, info, !is_rollback.has_value()));
  ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(inode_number));
  inode.attributes.size = size;  // CachedSize expects that, and omits any later growth.
  return request.send_attributes(convert_attributes(inode.attributes));
}

// A setattr without fields is a chown(-1, -1), or precedes a write that removes set-ID bits. Fails
// with EPERM for a chown that would remove them without the rights of the owner.
Result<bool> should_send_empty_chown(KernelRequest& request, uint64_t inode_number) {
  const Attributes attributes = request.file_system.inodes.find_attributes(inode_number);
  if (!S_ISDIR(attributes.mode) &&
      compute_unprivileged_mode(request.get_user(), attributes) != attributes.mode &&
      is_in_chown_call(request.get_thread()).value_or(!request.is_open_for_writing())) {
    ASSIGN_OR_RETURN(acts_as_owner, may_act_as_owner(request, attributes));
    if (!acts_as_owner) return Status{EPERM};
    return true;
  }
  const uid_t uid = fuse_req_ctx(request.native)->uid;
  return uid == 0 ? !request.file_system.squashes_root : uid == attributes.uid;
}

Status handle_setattr(KernelRequest& request, uint64_t inode_number, struct stat* values,
                      int fields, fuse_file_info* info) {
  if (const auto status = try_own_setattr(request)) return *status;
  // The other fields of a truncation are its side effects.
  if ((fields & FUSE_SET_ATTR_SIZE) != 0)
    return handle_truncation(request, inode_number, values->st_size, info);
  Request change = make_setattr(*values, fields);
  if (change.flags == 0) {
    ASSIGN_OR_RETURN(is_chown, should_send_empty_chown(request, inode_number));
    if (is_chown) change.flags = kSetUid | kSetGid;
    change.uid = change.gid = kUnchangedId;
  }
  if (const std::shared_ptr<OpenFile> file = request.file_system.files.find_file(inode_number)) {
    std::ignore = file->end_unused_grant(request);
  }
  RETURN_IF_ERROR(execute_setattr(request, inode_number, std::move(change)));
  ASSIGN_OR_RETURN(attributes, request.make_stat(inode_number, SizeReply::kBinding));
  // The kernel never discards the reply to a setattr.
  const InodePermissions permissions = get_permissions(attributes);
  request.nodes.report_permissions(request.node, permissions);
  request.nodes.confirm_permissions(request.node, permissions);
  return request.send_attributes(attributes);
}

// The used inodes are the cluster's. A file with contents also needs a free one of the storage.
void count_inodes(uint64_t entry_count, struct statvfs& usage) {
  // Btrfs reports no inodes, and CephFS UINT64_MAX free ones.
  constexpr fsfilcnt_t kUnlimitedCount = fsfilcnt_t{1} << 40;
  if (usage.f_files == 0 || usage.f_ffree > kUnlimitedCount) usage.f_ffree = kUnlimitedCount;
  usage.f_favail = usage.f_ffree;
  usage.f_files = usage.f_ffree + entry_count;
}

Status handle_statfs(KernelRequest& request, uint64_t inode_number) {
  ASSIGN_OR_RETURN(usage, request.file_system.directories->read_usage());
  count_inodes(request.file_system.session.get_status().entry_count, usage);
  RETURN_IF_ERROR(apply_quota(request, request.file_system, inode_number, usage));
  usage.f_namemax = kMaxNameSize;
  return send_reply(request, fuse_reply_statfs, &usage);
}

Status send_xattr_value(const KernelRequest& request, std::string_view value, size_t buffer_size) {
  if (buffer_size == 0) return send_reply(request, fuse_reply_xattr, value.size());
  if (buffer_size < value.size()) return {ERANGE};
  return send_reply(request, fuse_reply_buf, value.data(), value.size());
}

Status handle_getxattr(KernelRequest& request, uint64_t inode_number, const char* name,
                       size_t buffer_size) {
  if (name == kCapabilityXattr) {
    if (const auto file = request.file_system.files.find_file(inode_number)) {
      file->failed_writes.remove_thread(request.get_thread());
      if (const auto cache = file->find_cache()) cache->size.record_write_start();
    }
    return {ENODATA};
  }
  if (is_acl_xattr(name)) {
    ASSIGN_OR_RETURN(value, read_acl_xattr(request, inode_number, name));
    return send_xattr_value(request, value, buffer_size);
  }
  if (std::string_view(name) == kSettingsXattr)
    return send_xattr_value(request, get_connection(request.native).settings, buffer_size);
  if (is_unsupported_xattr(name)) return {EOPNOTSUPP};
  if (std::string_view(name).starts_with("user.")) {
    RETURN_IF_ERROR(
        check_node_access(request, request.file_system.inodes.find_attributes(inode_number), R_OK));
  }
  ASSIGN_OR_RETURN(response,
                   execute_xattr_request(request, inode_number,
                                         {.operation = Operation::kGetXattr, .name = name}));
  return send_xattr_value(request, response.value, buffer_size);
}

Status handle_listxattr(KernelRequest& request, uint64_t inode_number, size_t buffer_size) {
  ASSIGN_OR_RETURN(response, execute_xattr_request(request, inode_number, {Operation::kListXattr}));
  // An import or the library can store xattrs that handle_getxattr does not return.
  const std::vector<std::string> names = absl::StrSplit(response.value, '\0', absl::SkipEmpty());
  std::string readable_names;
  for (const std::string& name : names) {
    if (name != kCapabilityXattr && !is_unsupported_xattr(name))
      readable_names.append(name).push_back('\0');
  }
  return send_xattr_value(request, readable_names, buffer_size);
}

Status handle_setxattr(KernelRequest& request, uint64_t inode_number, const char* name,
                       const char* value, size_t size, int flags) {
  if (name == kCapabilityXattr || is_unsupported_xattr(name)) return {EOPNOTSUPP};
  Request change{.operation = Operation::kSetXattr, .name = name, .value = {value, size}};
  if ((flags & XATTR_CREATE) != 0) change.flags |= kExclusive;
  if ((flags & XATTR_REPLACE) != 0) change.flags |= kMustExist;
  if (is_acl_xattr(name))
    return send_status(request, change_acl_xattr(request, inode_number, std::move(change)));
  return send_status(request,
                     execute_xattr_request(request, inode_number, std::move(change)).get_status());
}

Status handle_removexattr(KernelRequest& request, uint64_t inode_number, const char* name) {
  if (is_unsupported_xattr(name)) return {EOPNOTSUPP};
  const Request change{.operation = Operation::kRemoveXattr, .name = name};
  if (is_acl_xattr(name))
    return send_status(request, change_acl_xattr(request, inode_number, change));
  return send_status(request, execute_xattr_request(request, inode_number, change).get_status());
}

}  // namespace

void add_attribute_handlers(fuse_lowlevel_ops& handlers) {
  handlers.getattr = dispatch_request<handle_getattr, /*kEndsLookups=*/false>;
  handlers.setattr = dispatch_request<handle_setattr>;
  handlers.statfs = dispatch_request<handle_statfs>;
  handlers.getxattr = dispatch_request<handle_getxattr, /*kEndsLookups=*/false>;
  handlers.listxattr = dispatch_request<handle_listxattr>;
  handlers.setxattr = dispatch_request<handle_setxattr>;
  handlers.removexattr = dispatch_request<handle_removexattr>;
}

}  // namespace canopy::fuse
