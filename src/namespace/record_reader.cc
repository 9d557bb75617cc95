#include "namespace/record_reader.h"

#include <bit>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Ends a cycle, which only a deposed primary can see. RenameCounter keeps chains far shorter.
constexpr int kMaxForwardingCount = 8192;

Result<std::string_view> read_value(Execution& execution, std::string_view key, ReadMode mode) {
  return mode == ReadMode::kShared ? execution.read_shared_record(key) : execution.read_record(key);
}

}  // namespace

Result<Entry> read_entry(Execution& execution, const Node& directory, std::string_view name,
                         ReadMode mode) {
  if (name.size() > kMaxNameSize) return Status{ENAMETOOLONG};
  std::string key = make_entry_key(directory.inode.placement, name);
  ASSIGN_OR_RETURN(value, read_value(execution, key, mode));
  return Entry{std::move(key), value};
}

Result<Node> read_entry_node(Execution& execution, const Entry& entry, ReadMode file_mode,
                             ReadMode directory_mode) {
  if (!entry.exists()) return Status{ENOENT};
  Record record = decode_record(entry.value);
  if (auto* inode = std::get_if<Inode>(&record)) return Node{std::move(*inode), entry.key};
  auto& reference = std::get<Reference>(record);
  return read_addressed_node(execution, std::move(reference.address),
                             S_ISDIR(reference.file_type) ? directory_mode : file_mode);
}

Result<Node> read_addressed_node(Execution& execution, InodeAddress address, ReadMode mode) {
  std::string& key = address.key;
  for (int forwarding_count = 0; forwarding_count <= kMaxForwardingCount;) {
    ASSIGN_OR_RETURN(value, read_value(execution, key, mode));
    if (!value.empty()) {
      Record record = decode_record(value);
      auto* inode = std::get_if<Inode>(&record);
      if (inode != nullptr && inode->attributes.inode_number == address.inode_number) {
        return Node{std::move(*inode), std::move(key)};
      }
      if (auto* forwarding = std::get_if<Forwarding>(&record)) {
        mark_trace_point("namespace.followed_forwarding");
        key = std::move(forwarding->entry_key);
        ++forwarding_count;
        continue;
      }
    }
    if (split_record_key(key).kind == KeyKind::kInode) break;
    key = make_inode_key(key, address.inode_number);
  }
  return Status{ESTALE};
}

Result<Node> read_any_node(Execution& execution, const InodeAddress& address, ReadMode mode) {
  Result<Node> result = read_addressed_node(execution, address, mode);
  if (result.get_status().error != ESTALE) return result;
  std::string key = make_inode_key(address.key, address.inode_number);
  ASSIGN_OR_RETURN(value, read_value(execution, key, mode));
  if (value.empty()) return Status{ESTALE};
  Record record = decode_record(value);
  Inode* inode = find_any_inode(record);
  if (inode == nullptr) return Status{ESTALE};
  return Node{std::move(*inode), std::move(key)};
}

Result<bool> is_within(Execution& execution, const Node& directory, uint64_t inode_number) {
  ASSIGN_OR_RETURN(ancestor, find_ancestor(execution, directory, inode_number));
  return ancestor.has_value();
}

Result<std::optional<InodeAddress>> find_ancestor(Execution& execution, const Node& directory,
                                                  uint64_t inode_number) {
  if (directory.get_inode_number() == inode_number) return std::optional(directory.get_address());
  InodeAddress ancestor = directory.inode.parent;
  // A deposed primary can combine its outdated records with current grants into a cycle. Its
  // result is discarded, but the walk must end, so it applies Brent's cycle detection.
  uint64_t marked_inode_number = 0;
  for (uint64_t depth = 1; ancestor.inode_number != inode_number; ++depth) {
    if (ancestor.inode_number == kRootInodeNumber) return std::optional<InodeAddress>();
    if (depth == kMaxAncestorCount) return Status{ENAMETOOLONG};
    if (ancestor.inode_number == marked_inode_number) return Status{EIO};
    if (std::has_single_bit(depth)) marked_inode_number = ancestor.inode_number;
    ASSIGN_OR_RETURN(node, read_addressed_node(execution, ancestor, ReadMode::kShared));
    ancestor = std::move(node.inode.parent);
  }
  return std::optional(std::move(ancestor));
}

}  // namespace canopy
