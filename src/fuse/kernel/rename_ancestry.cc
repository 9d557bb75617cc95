#include "fuse/kernel/rename_ancestry.h"

namespace canopy::fuse {
namespace {

constexpr std::string_view kParentComponent = "../";

// Returns the inode number of the directory that is `distance` levels above `directory`.
Result<uint64_t> fetch_ancestor(KernelRequest& request, uint64_t directory, int distance) {
  ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(directory));
  while (distance > 0) {
    std::string path;
    for (; distance > 0 && path.size() + kParentComponent.size() < kMaxPathSize; --distance)
      path += kParentComponent;
    ASSIGN_OR_RETURN(response,
                     request.execute_as_caller(
                         {Operation::kStat, {inode.handle, path}, {}, kSkipDirectoryTimes}));
    inode = {std::move(response.handle), response.attributes};
  }
  return inode.attributes.inode_number;
}

}  // namespace

Status check_rename_ancestry(KernelRequest& request) {
  const std::optional<CachedAncestor> cached =
      request.nodes.find_rename_ancestor(request.get_thread());
  if (!cached) return {};
  NodeTable& nodes = request.nodes;
  Result<uint64_t> actual =
      fetch_ancestor(request, nodes.get_inode_number(cached->descendant), cached->distance);
  // If the walk fails, only the cluster can decide the rename.
  if (actual.get_status().is_ok() && actual.get_value() == nodes.get_inode_number(cached->node))
    return {};
  nodes.supersede_node(cached->node);
  return {ESTALE};
}

}  // namespace canopy::fuse
