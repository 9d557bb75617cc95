#include "namespace/record_writer.h"

namespace canopy {

Nanoseconds compute_next_time(Execution& execution, const Inode& inode, Nanoseconds previous_ns) {
  return execution.get_time_after(std::min(previous_ns, inode.attributes.ctime_ns));
}

void raise_ctime(Execution& execution, Inode& inode) {
  inode.attributes.ctime_ns = execution.get_time_after(inode.attributes.ctime_ns);
}

void update_node(Execution& execution, Node& node) {
  raise_ctime(execution, node.inode);
  execution.write_record(node.key, encode_record(node.inode));
}

void write_entry(Execution& execution, const Node& directory, std::string_view key,
                 std::string value) {
  execution.write_entry(key, std::move(value), directory.inode.attributes.ctime_ns);
}

std::string make_reference(const Node& node, LinkId link_id) {
  const Attributes& attributes = node.inode.attributes;
  return encode_record(
      Reference{node.get_address(), attributes.mode & S_IFMT, attributes.ctime_ns, link_id});
}

Status separate_node(Execution& execution, Node& node) {
  if (!node.is_inline()) return {};
  std::string inode_key = make_inode_key(node.key, node.get_inode_number());
  RETURN_IF_ERROR(execution.read_record(inode_key).get_status());
  node.inode.links.first = {std::exchange(node.key, std::move(inode_key))};
  execution.write_record(node.inode.links.first.key, make_reference(node, kFirstLinkId));
  return {};
}

Status write_unlinked_node(Execution& execution, Node& node) {
  if (node.is_inline()) {
    if (!node.inode.file_state) return {};
    node.key = make_inode_key(node.key, node.get_inode_number());
    RETURN_IF_ERROR(execution.read_record(node.key).get_status());
  }
  if (node.inode.is_unused()) {
    execution.write_record(node.key, {});
  } else {
    update_node(execution, node);
  }
  return {};
}

}  // namespace canopy
