#include "namespace/confinement.h"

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
  if (!node.inode.is_directory()) {
    for (const EntryAddress& hint : node.inode.entry_hint) {
      Result<Node> named = read_named_node(hint, address->inode_number, mode);
      if (named.get_status().error != ESTALE) return named;
    }
  }
  RETURN_IF_ERROR(check_directory(node));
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
