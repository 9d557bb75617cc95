// The two xattrs that hold POSIX ACLs. As in Linux, kExclusive and kMustExist do not apply to them.
#include "model/acl.h"
#include "namespace/operations/operations.h"

namespace canopy {

Status execute_get_acl(OperationContext& context) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  const uint32_t mode = node.inode.attributes.mode;
  if (S_ISLNK(mode)) return {EOPNOTSUPP};
  const std::string_view value = find_stored_acl(node.inode, context.request.name);
  if (value.empty()) return {ENODATA};
  ASSIGN_OR_RETURN(acl, context.request.name == kAccessAclXattr ? apply_mode_to_acl(value, mode)
                                                                : std::string(value));
  context.response.value = std::move(acl);
  context.response.attributes = node.inode.attributes;
  return {};
}

Status execute_set_acl(OperationContext& context, std::string_view value) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  Inode& inode = node.inode;
  RETURN_IF_ERROR(check_unsealed(inode));
  ASSIGN_OR_RETURN(acl, decode_acl(value));
  if (S_ISLNK(inode.attributes.mode)) return {EOPNOTSUPP};
  const bool is_default = context.request.name == kDefaultAclXattr;
  if (is_default && !inode.is_directory()) {
    if (!acl.empty()) return {EACCES};
    describe_node(node, context.response);
    return {};
  }
  if (!has_owner_rights(context.user, inode)) return {EPERM};
  if (!acl.empty() && !is_valid_acl(acl)) return {EINVAL};
  if (acl.size() > kMaxAclEntryCount) return {E2BIG};

  const InodePermissions previous = get_inode_permissions(inode.attributes);
  if (is_default) {
    set_default_acl(inode, acl);
  } else {
    if (!acl.empty() && !may_keep_setgid(context.user, inode.attributes))
      inode.attributes.mode &= ~S_ISGID;
    set_access_acl(inode, std::move(acl));
  }
  // Mounts have cached the path to the tree.
  if (inode.seal.contains_tree() && get_inode_permissions(inode.attributes) != previous)
    return {EBUSY};
  if (!find_stored_acl(inode, context.request.name).empty())
    RETURN_IF_ERROR(check_xattr_space(context, node));
  update_node(context.execution, node);
  describe_node(node, context.response);
  return {};
}

}  // namespace canopy
