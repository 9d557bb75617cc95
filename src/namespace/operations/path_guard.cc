#include "namespace/operations/tree_queries.h"

namespace canopy {
namespace {

constexpr size_t kMaxGuardedDepth = 256;

// Replaces the errors that mean that a name does not lead to a directory.
Status convert_absence(Status status, int error) {
  const bool is_absent = status.error == ENOENT || status.error == ENOTDIR ||
                         status.error == ELOOP || status.error == ESTALE;
  return {is_absent ? error : status.error};
}

Result<Node> read_subdirectory(OperationContext& context, const Node& directory,
                               std::string_view name) {
  RETURN_IF_ERROR(check_access(context.user, directory.inode, X_OK));
  ASSIGN_OR_RETURN(entry, read_entry(context.execution, directory, name, ReadMode::kShared));
  ASSIGN_OR_RETURN(node,
                   read_entry_node(context.execution, entry, ReadMode::kShared, ReadMode::kShared));
  if (!node.inode.is_directory()) return Status{ENOTDIR};
  return std::move(node);
}

// PathResolver::resolve_node would make a mutation lock the directory.
Result<Node> read_base(OperationContext& context) {
  ASSIGN_OR_RETURN(parent, context.resolver.resolve_parent(context.request.destination));
  if (!parent.has_ordinary_name()) return *parent.directory;
  return read_subdirectory(context, *parent.directory, parent.name);
}

}  // namespace

Status check_path_guard(OperationContext& context, const PathGuard& guard, const Node& directory) {
  if (guard.base_inode_number == 0) return {};
  if (static_cast<size_t>(std::ranges::count(guard.path, '/')) > kMaxGuardedDepth ||
      (!guard.path.empty() && !guard.path.ends_with('/'))) {
    return {EINVAL};
  }
  Result<Node> reached_result = read_base(context);
  RETURN_IF_ERROR(convert_absence(reached_result.get_status(), ENOENT));
  Node& reached = reached_result.get_value();
  if (reached.get_inode_number() != guard.base_inode_number) return {ENOENT};
  if (guard.top_inode_number != 0) {
    ASSIGN_OR_RETURN(is_inside, is_within(context.execution, reached, guard.top_inode_number));
    if (!is_inside) return {ESTALE};
  }
  for (std::string_view path = guard.path; !path.empty(); path.remove_prefix(path.find('/') + 1)) {
    Result<Node> child = read_subdirectory(context, reached, path.substr(0, path.find('/')));
    RETURN_IF_ERROR(convert_absence(child.get_status(), ESTALE));
    reached = std::move(child.get_value());
  }
  return {reached.get_inode_number() == directory.get_inode_number() ? 0 : ESTALE};
}

}  // namespace canopy
