// The operations that read one inode: stat, access and readlink.
#include "namespace/operations/operations.h"

namespace canopy {

void apply_entry_times(const DirectoryScan& scan, Inode& directory) {
  if (scan.time_ns > directory.mtime_set_ns) directory.attributes.mtime_ns = scan.mtime_ns;
  directory.attributes.ctime_ns = std::max(directory.attributes.ctime_ns, scan.time_ns);
}

Status add_entry_times(Execution& execution, Node& node) {
  Inode& inode = node.inode;
  if (!inode.is_directory()) return {};
  ASSIGN_OR_RETURN(scan, execution.scan_directory(node.key, {QueryKind::kTime, inode.placement}));
  apply_entry_times(scan, inode);
  return {};
}

Status execute_stat(OperationContext& context) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  if (!context.has_flag(kSkipDirectoryTimes))
    RETURN_IF_ERROR(add_entry_times(context.execution, node));
  describe_node(node, context.response);
  return {};
}

Status execute_access(OperationContext& context) {
  if (context.request.mode > (R_OK | W_OK | X_OK)) return {EINVAL};
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  return check_access(context.user, node.inode, context.request.mode);
}

Status execute_readlink(OperationContext& context) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_node(context.request.location, false));
  if (!S_ISLNK(node.inode.attributes.mode)) return {EINVAL};
  context.response.value = std::move(node.inode.symlink_target);
  return {};
}

}  // namespace canopy
