#include "namespace/confinement.h"

#include "namespace/link_reader.h"

namespace canopy {

Result<Node> Confinement::read_handle_node(std::string_view handle, ReadMode mode) {
  if (handle.empty()) return read_addressed_node(execution_, root_, mode);
  const std::optional<InodeAddress> address = decode_handle(handle);
  if (!address) return Status{EBADF};
  if (const std::optional<EntryAddress> entry = decode_handle_entry(handle)) {
    Result<Node> named = read_named_node(*entry, address->inode_number, mode);
    if (named.get_status().error != ESTALE) return named;
  }
  ASSIGN_OR_RETURN(node, read_addressed_node(execution_, *address, mode));
  RETURN_IF_ERROR(node.inode.is_directory() ? check_directory(node) : check_links(node));
  return std::move(node);
}

void Confinement::extend_target_handle(Response& response) const {
  if (response.handle.empty() || S_ISDIR(response.attributes.mode)) return;
  append_handle_entry(response.handle, target_entry_);
}

void Confinement::extend_page_handles(const Node& directory, std::vector<DirectoryEntry>& page) {
  for (DirectoryEntry& entry : page) {
    if (entry.handle.empty() || S_ISDIR(entry.file_type)) continue;
    append_handle_entry(entry.handle, {directory.get_address(), entry.name});
  }
}

Status Confinement::check_directory(const Node& directory) {
  if (!directory.inode.is_directory()) return {ESTALE};
  ASSIGN_OR_RETURN(is_inside, is_within(execution_, directory, root_.inode_number));
  return {is_inside ? 0 : ESTALE};
}

Status Confinement::check_links(const Node& file) {
  if (execution_.is_in_snapshot()) return {ESTALE};  // There, the entry in a handle never changes.
  std::optional<std::string> outside_placement;  // Consecutive links are often in one directory.
  const auto is_inside = [&](const Link& link) -> Result<bool> {
    const std::string_view placement = get_placement(link.key);
    if (link.is_in_trash() || placement == outside_placement) return false;
    ASSIGN_OR_RETURN(directory, read_link_directory(execution_, link));
    ASSIGN_OR_RETURN(is_within_root, is_within(execution_, directory, root_.inode_number));
    if (is_within_root) target_entry_ = {directory.get_address(), std::string(link.get_name())};
    outside_placement = placement;
    return is_within_root;
  };
  ASSIGN_OR_RETURN(link, find_link(execution_, file, is_inside));
  return {link ? 0 : ESTALE};
}

Result<Node> Confinement::read_named_node(const EntryAddress& address, uint64_t inode_number,
                                          ReadMode mode) {
  ASSIGN_OR_RETURN(directory,
                   read_addressed_node(execution_, address.directory, ReadMode::kShared));
  RETURN_IF_ERROR(check_directory(directory));
  ASSIGN_OR_RETURN(entry, read_entry(execution_, directory, address.name, mode));
  if (!entry.exists()) return Status{ESTALE};
  ASSIGN_OR_RETURN(node, read_entry_node(execution_, entry, mode, ReadMode::kShared));
  if (node.get_inode_number() != inode_number || node.inode.is_directory()) return Status{ESTALE};
  target_entry_ = address;
  return std::move(node);
}

}  // namespace canopy
