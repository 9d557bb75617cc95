// The operations that make an inode separate: link and kRetainHandle.
#include "model/acl.h"
#include "namespace/links.h"
#include "namespace/operations/operations.h"

namespace canopy {
namespace {

// fs.protected_hardlinks=1.
bool may_link(const Credentials& user, const Inode& inode) {
  // A kernel's approval must cover the ACL.
  if (get_acl_digest(inode.attributes) != 0 && user.uid != inode.attributes.uid &&
      !check_access(user, inode, R_OK | W_OK).is_ok()) {
    return false;
  }
  return has_owner_rights(user, inode) || (is_safe_link_source(inode.attributes.mode) &&
                                           check_access(user, inode, R_OK | W_OK).is_ok());
}

}  // namespace

Status execute_link(OperationContext& context) {
  // The new name is read first, so that the transaction decides at the inode, which many links may
  // share, without locking it. An error in the source path still takes precedence.
  Result<NewName> name = resolve_new_name(context, context.request.destination, false);
  if (name.get_status().error == kBlocked) return name.get_status();
  if (name.get_status().is_ok() &&
      (context.execution.is_full_at(name.get_value().key) ||
       context.execution.has_too_many_collisions(name.get_value().key))) {
    name = Status{ENOSPC};
  }
  if (!name.get_status().is_ok()) context.execution.declare_read_only();
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  RETURN_IF_ERROR(name.get_status());
  RETURN_IF_ERROR(check_unsealed(node.inode));
  if (!may_link(context.user, node.inode)) return {EPERM};
  RETURN_IF_ERROR(check_may_create(context.user, name.get_value().directory->inode));
  if (node.inode.is_directory()) return {EPERM};
  if (node.inode.is_orphan()) return {ENOENT};
  RETURN_IF_ERROR(context.charges.prepare_new_name(*name.get_value().directory));

  RETURN_IF_ERROR(separate_node(context.execution, node));
  const NewName& new_name = name.get_value();
  ASSIGN_OR_RETURN(link_id, add_link(context.execution, node, new_name.key));
  if (Confinement* confinement = context.resolver.find_confinement()) {
    confinement->set_target_entry(
        {new_name.directory->get_address(), std::string(split_record_key(new_name.key).suffix)});
  }
  update_node(context.execution, node);
  write_entry(context.execution, *new_name.directory, new_name.key, make_reference(node, link_id));
  describe_node(node, context.response);
  return {};
}

Status execute_retain_handle(OperationContext& context) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  if (node.is_inline() && !node.inode.is_directory()) {
    RETURN_IF_ERROR(separate_node(context.execution, node));
    context.execution.write_record(node.key, encode_record(node.inode));
  }
  describe_node(node, context.response);
  return {};
}

}  // namespace canopy
