#include "fuse/kernel/acl_handlers.h"

#include "fuse/kernel/sealed_replies.h"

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
  if (name == kDefaultAclXattr) RETURN_IF_ERROR(refresh_cached_ancestor(request, inode_number));
  // A permission check follows a getattr, and a getxattr(2) of a path follows a lookup.
  const Attributes attributes = request.file_system.inodes.find_attributes(inode_number);
  if (name == kDefaultAclXattr) {
    // Otherwise the kernel keeps the reply for as long as the dentry. Offset -1 spares the pages.
    if (may_be_cached_ancestor(request, attributes))
      fuse_lowlevel_notify_inval_inode(get_connection(request.native).session, request.node, -1, 0);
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
