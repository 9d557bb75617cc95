// Extended attributes in the user, trusted and security namespaces.
#include "model/acl.h"
#include "namespace/operations/operations.h"

namespace canopy {
namespace {

Status check_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) return {ERANGE};
  return {name.find('\0') == std::string_view::npos ? 0 : EINVAL};
}

Status check_xattr_access(const OperationContext& context, const Inode& inode, uint32_t access) {
  const Credentials& user = context.user;
  const std::string_view name = context.request.name;
  const std::string_view prefix = name.substr(0, name.find('.') + 1);
  const bool is_write = access == W_OK;
  const Status refusal{is_write ? EPERM : ENODATA};
  if (prefix == "trusted." || prefix == "security.") {
    if (!is_root(user) && (is_write || prefix == "trusted.")) return refusal;
  } else if (prefix == "user.") {
    const uint32_t mode = inode.attributes.mode;
    if (!S_ISREG(mode) && !S_ISDIR(mode)) return refusal;
    if (is_write && S_ISDIR(mode) && (mode & S_ISVTX) != 0 && !has_owner_rights(user, inode))
      return refusal;
    RETURN_IF_ERROR(check_access(user, inode, access));
  } else {
    if (prefix != "system.") RETURN_IF_ERROR(check_access(user, inode, access));
    return {EOPNOTSUPP};
  }
  return {name == prefix ? EINVAL : 0};
}

Result<Node> resolve_xattr_node(OperationContext& context, uint32_t access) {
  RETURN_IF_ERROR(check_name(context.request.name));
  if (context.request.operation == Operation::kSetXattr &&
      context.request.value.size() > kMaxXattrSize) {
    return Status{E2BIG};
  }
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  if (access == W_OK) RETURN_IF_ERROR(check_unsealed(node.inode));
  RETURN_IF_ERROR(check_xattr_access(context, node.inode, access));
  return std::move(node);
}

// Removes the attribute `name` from `inode` and returns its value.
std::optional<std::string> take_xattr(Inode& inode, std::string_view name) {
  const auto found = std::find_if(inode.xattrs.begin(), inode.xattrs.end(),
                                  [&](const Xattr& xattr) { return xattr.name == name; });
  if (found == inode.xattrs.end()) return std::nullopt;
  std::string value = std::move(found->value);
  inode.xattrs.erase(found);
  return value;
}

}  // namespace

Status check_xattr_space(const OperationContext& context, const Node& node) {
  size_t total_size = 0;
  for (const Xattr& xattr : node.inode.xattrs) total_size += xattr.name.size() + xattr.value.size();
  return {total_size > kMaxXattrSize || context.execution.is_full_at(node.key) ? ENOSPC : 0};
}

Status execute_get_xattr(OperationContext& context) {
  if (is_acl_xattr(context.request.name)) return execute_get_acl(context);
  ASSIGN_OR_RETURN(node, resolve_xattr_node(context, R_OK));
  std::optional<std::string> value = take_xattr(node.inode, context.request.name);
  if (!value) return {ENODATA};
  context.response.value = std::move(*value);
  return {};
}

Status execute_list_xattr(OperationContext& context) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  for (const Xattr& xattr : node.inode.xattrs) {
    if (xattr.name.starts_with("trusted.") && !is_root(context.user)) continue;
    context.response.value.append(xattr.name).push_back('\0');
  }
  return {};
}

Status execute_set_xattr(OperationContext& context) {
  const Request& request = context.request;
  if (is_acl_xattr(request.name)) return execute_set_acl(context, request.value);
  ASSIGN_OR_RETURN(node, resolve_xattr_node(context, W_OK));
  const bool did_exist = take_xattr(node.inode, request.name).has_value();
  if (did_exist && context.has_flag(kExclusive)) return {EEXIST};
  if (!did_exist && context.has_flag(kMustExist)) return {ENODATA};

  std::vector<Xattr>& xattrs = node.inode.xattrs;
  const auto successor = std::find_if(
      xattrs.begin(), xattrs.end(), [&](const Xattr& xattr) { return xattr.name > request.name; });
  xattrs.insert(successor, {request.name, request.value});
  RETURN_IF_ERROR(check_xattr_space(context, node));
  update_node(context.execution, node);
  return {};
}

Status execute_remove_xattr(OperationContext& context) {
  if (is_acl_xattr(context.request.name)) return execute_set_acl(context, {});
  ASSIGN_OR_RETURN(node, resolve_xattr_node(context, W_OK));
  if (!take_xattr(node.inode, context.request.name)) return {ENODATA};
  update_node(context.execution, node);
  return {};
}

}  // namespace canopy
