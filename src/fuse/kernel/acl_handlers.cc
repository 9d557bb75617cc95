#include "fuse/kernel/acl_handlers.h"

#include "fuse/kernel/permission_refresh.h"
#include "fuse/kernel/sealed_replies.h"
#include "fuse/kernel/timed_replies.h"

namespace canopy::fuse {
namespace {

std::string make_minimal_acl(uint32_t mode) {
  const auto make_entry = [](AclTag tag, uint32_t bits) {
    return AclEntry{tag, static_cast<uint16_t>(bits & S_IRWXO)};
  };
  return encode_acl({make_entry(AclTag::kOwner, mode >> 6),
                     make_entry(AclTag::kOwningGroup, mode >> 3),
                     make_entry(AclTag::kOther, mode)});
}

// Makes the InodeTable current for a getxattr(2), which sends no getattr or lookup for a
// descriptor, a mount point or "..". A permission check always follows a getattr.
Status refresh_inode_for_getxattr(KernelRequest& request, uint64_t inode_number,
                                  bool is_default_acl) {
  const Attributes attributes = request.file_system.inodes.find_attributes(inode_number);
  const auto is_prefetched = [&](PathPrefetch& prefetch) {
    return prefetch.has_current_attributes(request, attributes.inode_number);
  };
  // A seal fixes the access ACL of its ancestors, but not their default ACL.
  if (!(is_default_acl && may_be_cached_ancestor(request, attributes)) &&
      (find_sealed_inode(request, inode_number) || has_recent_attributes(request, inode_number) ||
       request.use_prefetch(is_prefetched) || !may_be_in_getxattr_call(request.get_thread()))) {
    return {};
  }
  const Status status = request.refresh_inode(inode_number).get_status();
  return status.error == ESTALE ? Status{} : status;  // A removed inode keeps its last ACLs.
}

}  // namespace

Result<AccessAcl> fetch_access_acl(KernelRequest& request, KernelNodeId node,
                                   Attributes attributes) {
  AclCache& cache = get_connection(request.native).acls;
  while (const uint64_t digest = get_acl_digest(attributes)) {
    if (const std::optional<std::string> cached = cache.find_acl(digest)) {
      ASSIGN_OR_RETURN(value, apply_mode_to_acl(*cached, attributes.mode));
      return AccessAcl{attributes, std::move(value)};
    }
    const uint64_t inode_number = request.nodes.get_inode_number(node);
    Result<Response> result = request.execute_at(
        inode_number, {.operation = Operation::kGetXattr, .name = std::string(kAccessAclXattr)});
    if (result.get_status().error != ENODATA) {
      ASSIGN_OR_RETURN(response, std::move(result));
      cache.store_acl(get_acl_digest(response.attributes), response.value);
      return AccessAcl{response.attributes, std::move(response.value)};
    }
    ASSIGN_OR_RETURN(current, request.refresh_inode(inode_number));
    if (current.ctime_ns == attributes.ctime_ns && get_acl_digest(current) == digest)
      return Status{EIO};  // fsck reports invalid_acl.
    attributes = current;
  }
  return AccessAcl{attributes};
}

Result<std::string> read_acl_xattr(KernelRequest& request, uint64_t inode_number,
                                   std::string_view name) {
  RETURN_IF_ERROR(refresh_inode_for_getxattr(request, inode_number, name == kDefaultAclXattr));
  const Attributes attributes = request.file_system.inodes.find_attributes(inode_number);
  // The kernel caches the reply unless an invalidation precedes it; offset -1 spares the pages.
  // That also discards concurrent attribute replies, which only refresh_kernel_permissions repairs.
  if (attributes.sealed_tree == 0 && !has_timed_replies(request) &&
      (can_open_by_handle() ||
       (name == kDefaultAclXattr && may_be_cached_ancestor(request, attributes))))
    fuse_lowlevel_notify_inval_inode(get_connection(request.native).session, request.node, -1, 0);
  if (name == kDefaultAclXattr) {
    if (!has_default_acl(attributes)) return Status{ENODATA};
    ASSIGN_OR_RETURN(response, request.execute_at(inode_number, {.operation = Operation::kGetXattr,
                                                                 .name = std::string(name)}));
    return std::move(response.value);
  }
  ASSIGN_OR_RETURN(acl, fetch_access_acl(request, request.node, attributes));
  request.nodes.report_acl(request.node, get_inode_permissions(acl.attributes));
  if (!acl.value.empty()) return std::move(acl.value);
  // The kernel would fall back on an earlier mode, whose group bits may be the mask of a removed
  // ACL.
  const uint32_t reported_mode =
      request.nodes.get_reported_permissions(request.node).get_latest_mode();
  if ((reported_mode & ~acl.attributes.mode & ACCESSPERMS) != 0)
    return make_minimal_acl(acl.attributes.mode);
  return Status{ENODATA};
}

Status change_acl_xattr(KernelRequest& request, uint64_t inode_number, Request change) {
  const uint32_t uid = request.make_approved_user().uid;
  const Attributes attributes = request.file_system.inodes.find_attributes(inode_number);
  const bool is_owner = uid == 0 || uid == attributes.uid;
  // `cp -a` removes the default ACL of each directory.
  if (change.operation == Operation::kRemoveXattr && change.name == kDefaultAclXattr && is_owner &&
      !has_default_acl(attributes) && attributes.sealed_tree == 0 &&
      !may_be_cached_ancestor(request, attributes) &&
      request.use_prefetch([&](PathPrefetch& prefetch) {
        return prefetch.has_current_attributes(request, attributes.inode_number);
      })) {
    return {};
  }
  return request.refresh_inode(inode_number, std::move(change)).get_status();
}

Request apply_umask(const KernelRequest& request, Request creation) {
  creation.limit = creation.mode & fuse_req_ctx(request.native)->umask;
  creation.mode &= ~creation.limit;
  return creation;
}

}  // namespace canopy::fuse
