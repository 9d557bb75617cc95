// Attributes, extended attributes and statfs.
#include <sys/xattr.h>

#include "fuse/kernel/handlers.h"

namespace canopy::fuse {
namespace {

// The kernel queries this before every write. A nosuid mount ignores it, so none is stored.
constexpr std::string_view kCapabilityXattr = "security.capability";
// SELinux labels a FUSE mount as a whole. `ls -l` queries each entry unless it gets EOPNOTSUPP.
constexpr std::string_view kSelinuxXattr = "security.selinux";

Status send_attributes(KernelRequest& request, uint64_t inode_number, bool is_removed = false) {
  ASSIGN_OR_RETURN(attributes, request.make_stat(inode_number));
  if (is_removed) attributes.st_nlink = 0;
  return request.send_attributes(attributes);
}

// Only a read or a seek at the end of the file passes `info`, and needs only the size.
bool has_current_size(KernelRequest& request, uint64_t inode_number, fuse_file_info* info) {
  Result<KnownInode> inode = request.file_system.inodes.find_inode(inode_number);
  Result<uint64_t> size = get_description(info).file->read_object_size();
  return inode.get_status().is_ok() && size.get_status().is_ok() &&
         (size.get_value() == inode.get_value().attributes.size ||
          get_description(info).file->has_unpublished_writes());
}

// Otherwise the close would later change an mtime that the caller has read or set.
// Returns whether that has fetched the attributes.
Result<bool> publish_writes(KernelRequest& request, uint64_t inode_number) {
  const std::shared_ptr<OpenFile> file = request.file_system.files.find_file(inode_number);
  return file ? file->publish_size(request) : false;
}

Status handle_getattr(KernelRequest& request, uint64_t inode_number, fuse_file_info* info) {
  if (info != nullptr && has_current_size(request, inode_number, info))
    return send_attributes(request, inode_number);
  Result<Attributes> attributes = info == nullptr ? request.fetch_attributes(inode_number)
                                                  : request.refresh_inode(inode_number);
  const Status status = attributes.get_status();
  if (!status.is_ok() && status.error != ESTALE) return status;
  // A directory's times bypass the InodeTable, where concurrent lookups store incomplete ones.
  if (status.is_ok() && S_ISDIR(attributes.get_value().mode))
    return request.send_attributes(convert_attributes(attributes.get_value()));
  if (info == nullptr) RETURN_IF_ERROR(publish_writes(request, inode_number).get_status());
  return send_attributes(request, inode_number, /*is_removed=*/!status.is_ok());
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

Status handle_truncation(KernelRequest& request, uint64_t inode_number, uint64_t size,
                         fuse_file_info* info) {
  if (info != nullptr) {
    const FileDescription& description = get_description(info);
    RETURN_IF_ERROR(description.file->resize_contents(request, description.user, size));
  } else {
    RETURN_IF_ERROR(truncate_inode(request, inode_number, size));
  }
  // A truncation must not make PageCache calls, so its reply omits any later growth.
  ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(inode_number));
  inode.attributes.size = size;
  return request.send_attributes(convert_attributes(inode.attributes));
}

Status handle_setattr(KernelRequest& request, uint64_t inode_number, struct stat* values,
                      int fields, fuse_file_info* info) {
  // The other fields of a truncation are its side effects.
  if ((fields & FUSE_SET_ATTR_SIZE) != 0)
    return handle_truncation(request, inode_number, values->st_size, info);
  RETURN_IF_ERROR(publish_writes(request, inode_number).get_status());
  RETURN_IF_ERROR(request.refresh_inode(inode_number, make_setattr(*values, fields)).get_status());
  return send_attributes(request, inode_number);
}

Status handle_statfs(KernelRequest& request, uint64_t /*inode_number*/) {
  ASSIGN_OR_RETURN(usage, request.file_system.data.read_usage());
  usage.f_namemax = kMaxNameSize;
  return send_reply(request, fuse_reply_statfs, &usage);
}

Status send_xattr_value(KernelRequest& request, uint64_t inode_number, Request query,
                        size_t buffer_size) {
  ASSIGN_OR_RETURN(response, request.execute_at(inode_number, std::move(query)));
  const std::string& value = response.value;
  if (buffer_size == 0) return send_reply(request, fuse_reply_xattr, value.size());
  if (buffer_size < value.size()) return {ERANGE};
  return send_reply(request, fuse_reply_buf, value.data(), value.size());
}

Status handle_getxattr(KernelRequest& request, uint64_t inode_number, const char* name,
                       size_t buffer_size) {
  if (name == kCapabilityXattr) return {ENODATA};
  const bool is_posix_acl = std::string_view(name).starts_with("system.");
  if (is_posix_acl || name == kSelinuxXattr) return {EOPNOTSUPP};
  return send_xattr_value(request, inode_number, {.operation = Operation::kGetXattr, .name = name},
                          buffer_size);
}

Status handle_listxattr(KernelRequest& request, uint64_t inode_number, size_t buffer_size) {
  return send_xattr_value(request, inode_number, {Operation::kListXattr}, buffer_size);
}

Status handle_setxattr(KernelRequest& request, uint64_t inode_number, const char* name,
                       const char* value, size_t size, int flags) {
  if (name == kCapabilityXattr || name == kSelinuxXattr) return {EOPNOTSUPP};
  Request change{.operation = Operation::kSetXattr, .name = name, .value = {value, size}};
  if ((flags & XATTR_CREATE) != 0) change.flags |= kExclusive;
  if ((flags & XATTR_REPLACE) != 0) change.flags |= kMustExist;
  return send_status(request, request.execute_at(inode_number, std::move(change)).get_status());
}

Status handle_removexattr(KernelRequest& request, uint64_t inode_number, const char* name) {
  const Request change{.operation = Operation::kRemoveXattr, .name = name};
  return send_status(request, request.execute_at(inode_number, change).get_status());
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
