// An inode together with the record that holds it.
#pragma once

#include <memory>
#include <string>

#include "model/key.h"
#include "model/record.h"

namespace canopy {

struct Node {
  Inode inode;
  std::string key;

  bool is_inline() const { return split_record_key(key).kind == KeyKind::kEntry; }
  uint64_t get_inode_number() const { return inode.attributes.inode_number; }
  InodeAddress get_address() const { return {get_inode_number(), key}; }
};

// Shared with the path cache.
using DirectoryNode = std::shared_ptr<const Node>;

// Sets the attributes and the handle in `response`.
inline void describe_node(const Node& node, Response& response) {
  response.attributes = node.inode.attributes;
  response.handle =
      encode_directory_handle({node.get_inode_number(), node.key}, node.inode.placement);
}

}  // namespace canopy
