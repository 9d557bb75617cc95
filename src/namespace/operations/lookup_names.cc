#include "model/mount_messages.h"
#include "namespace/operations/operations.h"

namespace canopy {
namespace {

Result<Node> lookup_name(OperationContext& context, const Node& directory, std::string_view name,
                         ReadMode mode) {
  if (!directory.inode.is_directory()) return Status{ENOTDIR};
  RETURN_IF_ERROR(check_access(context.user, directory.inode, X_OK));
  ASSIGN_OR_RETURN(entry, read_entry(context.execution, directory, name, mode));
  return read_entry_node(context.execution, entry, mode, ReadMode::kShared);
}

}  // namespace

Status execute_lookup_names(OperationContext& context) {
  const Location& location = context.request.location;
  std::optional<InodeAddress> address = decode_handle(location.base);
  if (!address) return {EBADF};
  if (location.path.size() >= kMaxPathSize) return {ENAMETOOLONG};
  ASSIGN_OR_RETURN(node,
                   read_addressed_node(context.execution, std::move(*address), ReadMode::kShared));
  const Attributes base_attributes = node.inode.attributes;
  Status last_lookup;
  for (std::string_view path = location.path; !path.empty();) {
    const std::string_view name = path.substr(0, path.find('/'));
    if (name.empty()) return {EINVAL};
    path.remove_prefix(std::min(path.size(), name.size() + 1));
    Result<Node> child =
        lookup_name(context, node, name, path.empty() ? ReadMode::kExclusive : ReadMode::kShared);
    last_lookup = child.get_status();
    if (!last_lookup.is_ok()) break;
    node = std::move(child.get_value());
    if (path.empty() && context.has_flag(kWithAttributes)) {
      RETURN_IF_ERROR(add_entry_times(context.execution, node));
      context.response.attributes = node.inode.attributes;
    }
    const Attributes& attributes = node.inode.attributes;
    context.response.entries.push_back(
        {std::string(name), attributes.inode_number, attributes.mode & S_IFMT,
         encode_directory_handle({node.get_inode_number(), node.key}, node.inode.placement),
         attributes});
  }
  if (last_lookup.error == kBlocked) return last_lookup;
  context.response.value =
      encode(LookupEnd{last_lookup.error, node.inode.symlink_target, base_attributes});
  return {};
}

}  // namespace canopy
