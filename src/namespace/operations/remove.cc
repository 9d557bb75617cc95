// unlink and rmdir.
#include "namespace/links.h"
#include "namespace/operations/operations.h"
#include "namespace/operations/trash.h"

namespace canopy {
namespace {

// Fails with ENOTEMPTY; otherwise discards the directory's time. Must be the operation's last read.
Status prepare_directory_removal(Execution& execution, const Node& directory) {
  const std::string& placement = directory.inode.placement;
  ASSIGN_OR_RETURN(
      scan, execution.scan_directory(directory.key, {QueryKind::kEmptiness, placement, 0, 1}));
  if (!scan.entries.empty()) return {ENOTEMPTY};
  execution.erase_directory_time(placement, scan.time_ns);
  return {};
}

Status remove_entry(OperationContext& context, const Parent& parent, bool expects_directory) {
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(entry,
                   read_entry(execution, *parent.directory, parent.name, ReadMode::kExclusive));
  // A call that is certain to fail must not lock a directory that others use.
  if (!check_may_create(context.user, parent.directory->inode).is_ok())
    execution.declare_read_only();
  ASSIGN_OR_RETURN(node,
                   read_entry_node(execution, entry, ReadMode::kExclusive,
                                   expects_directory ? ReadMode::kExclusive : ReadMode::kShared));
  if (!expects_directory && parent.has_trailing_slash)
    return {node.inode.is_directory() ? EISDIR : ENOTDIR};
  RETURN_IF_ERROR(
      check_may_delete(context.user, parent.directory->inode, node.inode, expects_directory));
  RETURN_IF_ERROR(unlink_node(context, *parent.directory, entry, node));
  write_entry(execution, *parent.directory, entry.key, {});
  return {};
}

}  // namespace

Status unlink_node(OperationContext& context, const Node& directory, const Entry& entry,
                   Node& node) {
  Execution& execution = context.execution;
  RETURN_IF_ERROR(remove_link(execution, node, get_link_id(entry), entry.key));
  RETURN_IF_ERROR(apply_trash_policy(context, directory, entry, node));
  if (node.inode.is_directory()) RETURN_IF_ERROR(prepare_directory_removal(execution, node));
  return write_unlinked_node(execution, node);
}

Status execute_unlink(OperationContext& context) {
  ASSIGN_OR_RETURN(parent, context.resolver.resolve_parent(context.request.location));
  if (!parent.has_ordinary_name()) return {EISDIR};
  return remove_entry(context, parent, false);
}

Status execute_rmdir(OperationContext& context) {
  ASSIGN_OR_RETURN(parent, context.resolver.resolve_parent(context.request.location));
  if (parent.name.empty()) return {EBUSY};
  if (parent.name == ".") return {EINVAL};
  if (parent.name == "..") return {ENOTEMPTY};
  return remove_entry(context, parent, true);
}

}  // namespace canopy
