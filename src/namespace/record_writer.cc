#include "namespace/record_writer.h"

namespace canopy {

void update_node(Execution& execution, Node& node) {
  node.inode.attributes.ctime_ns = execution.get_time_ns();
  execution.write_record(node.key, encode_record(node.inode));
}

std::string make_reference(Execution& execution, const Node& node) {
  return encode_record(
      Reference{node.get_address(), node.inode.attributes.mode & S_IFMT, execution.get_time_ns()});
}

Status separate_node(Execution& execution, Node& node) {
  if (!node.is_inline()) return {};
  std::string inode_key = make_inode_key(node.key, node.get_inode_number());
  RETURN_IF_ERROR(execution.read_record(inode_key).get_status());
  const std::string entry_key = std::exchange(node.key, std::move(inode_key));
  execution.write_record(entry_key, make_reference(execution, node));
  return {};
}

Status drop_link(Execution& execution, Node& node) {
  if (node.is_inline()) {
    if (!node.inode.file_state) return {};
    node.key = make_inode_key(node.key, node.get_inode_number());
    RETURN_IF_ERROR(execution.read_record(node.key).get_status());
  }
  if (--node.inode.attributes.link_count == 0 && !node.inode.file_state) {
    execution.write_record(node.key, {});
  } else {
    update_node(execution, node);
  }
  return {};
}

}  // namespace canopy
