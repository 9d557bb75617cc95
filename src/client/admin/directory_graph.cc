#include "client/admin/directory_graph.h"

#include <fmt/core.h>

#include <algorithm>

#include "client/path.h"
#include "model/key.h"

namespace canopy {
namespace {

constexpr uint32_t kRootIndex = 0;

}  // namespace

DirectoryGraph::DirectoryGraph(std::vector<FsckProblem>& problems) : problems_(problems) {
  get_node_index("");
}

uint32_t DirectoryGraph::get_node_index(std::string_view placement) {
  const auto position = node_indexes_.find(placement);
  if (position != node_indexes_.end()) return position->second;
  nodes_.push_back({std::string(placement)});
  return node_indexes_[nodes_.back().placement] = nodes_.size() - 1;
}

void DirectoryGraph::add_entry(uint32_t directory_index) { ++nodes_[directory_index].entry_count; }

uint32_t DirectoryGraph::add_directory(std::string_view key, const Inode& inode) {
  const uint32_t index = get_node_index(inode.placement);
  Node& node = nodes_[index];
  const uint64_t inode_number = inode.attributes.inode_number;
  if (!node.inode_key.empty()) {
    problems_.push_back({ProblemKind::kWrongPlacement,
                         fmt::format("directory inodes {} and {} have the same placement",
                                     node.inode_number, inode_number)});
    return index;
  }
  node.inode_key = key;
  node.inode_number = inode_number;
  node.recorded_parent = inode.parent;
  return index;
}

void DirectoryGraph::set_link(uint32_t directory_index, std::string_view entry_key) {
  const KeyParts parts = split_record_key(entry_key);
  Node& node = nodes_[directory_index];
  node.parent_index = get_node_index(parts.placement);
  node.name = parts.suffix;
}

std::string DirectoryGraph::format_directory_path(uint32_t directory_index) const {
  std::string path;
  std::vector<uint32_t> visited_indexes;
  for (uint32_t index = directory_index; index != kRootIndex;) {
    const Node& node = nodes_[index];
    if (node.inode_key.empty())
      return fmt::format("<placement {}>{}", format_key(node.placement), path);
    if (!node.parent_index ||
        std::count(visited_indexes.begin(), visited_indexes.end(), index) > 0) {
      return fmt::format("<inode {}>{}", node.inode_number, path);
    }
    visited_indexes.push_back(index);
    path.insert(0, "/" + node.name);
    index = *node.parent_index;
  }
  return path.empty() ? "/" : path;
}

std::string DirectoryGraph::format_entry_path(std::string_view entry_key) {
  const KeyParts parts = split_record_key(entry_key);
  return join_path(format_directory_path(get_node_index(parts.placement)), parts.suffix);
}

void DirectoryGraph::add_problem(ProblemKind kind, uint32_t index, std::string_view detail) {
  problems_.push_back({kind, fmt::format("{}: {}", format_directory_path(index), detail)});
}

void DirectoryGraph::check_structure() {
  Node& root = nodes_[kRootIndex];
  root.parent_index = kRootIndex;
  if (root.inode_key != get_root_inode_key()) {
    add_problem(ProblemKind::kMissingRoot, kRootIndex, "the root directory has no inode");
  }
  for (uint32_t index = 0; index < nodes_.size(); ++index) {
    const Node& node = nodes_[index];
    if (!node.inode_key.empty()) {
      if (index != kRootIndex) check_placement(index);
      check_parent(index);
    } else if (node.entry_count > 0 && index != kRootIndex) {
      add_problem(ProblemKind::kOrphan, index,
                  fmt::format("{} entries belong to no directory", node.entry_count));
    }
  }
  check_cycles();
}

void DirectoryGraph::check_placement(uint32_t index) {
  const Node& node = nodes_[index];
  // The predicted placement is the first key after the slot of the inode.
  if (node.placement == get_prefix_range(round_down_to_boundary(node.inode_key)).end ||
      node.placement == make_unique_placement(node.inode_key, node.inode_number) ||
      std::ranges::count(list_overflow_placements(get_placement(node.inode_key), node.inode_number),
                         node.placement) > 0) {
    return;
  }
  add_problem(ProblemKind::kWrongPlacement, index,
              fmt::format("placement {} does not derive from the inode's key {}",
                          format_key(node.placement), format_key(node.inode_key)));
}

void DirectoryGraph::check_parent(uint32_t index) {
  const Node& node = nodes_[index];
  if (!node.parent_index || nodes_[*node.parent_index].inode_key.empty()) return;  // An orphan.
  const Node& parent = nodes_[*node.parent_index];
  const auto& [inode_number, key] = node.recorded_parent;
  // The address of an inline inode stays valid after the inode becomes separate.
  if (inode_number == parent.inode_number && is_record_key(key) &&
      (key == parent.inode_key || make_inode_key(key, inode_number) == parent.inode_key)) {
    return;
  }
  add_problem(
      ProblemKind::kWrongParent, index,
      fmt::format("the parent pointer names inode {} at key {}, expected inode {} at key {}",
                  inode_number, format_key(key), parent.inode_number,
                  format_key(parent.inode_key)));
}

void DirectoryGraph::check_cycles() {
  // For each node, the start of the walk toward the root that first reached it.
  std::vector<uint32_t> walk_starts(nodes_.size(), kRootIndex);
  const auto get_parent = [&](uint32_t index) {
    return nodes_[index].parent_index.value_or(kRootIndex);
  };
  for (uint32_t start = kRootIndex + 1; start < nodes_.size(); ++start) {
    uint32_t index = start;
    for (; index != kRootIndex && walk_starts[index] == kRootIndex; index = get_parent(index)) {
      walk_starts[index] = start;
    }
    if (walk_starts[index] != start) continue;
    // Reports the member with the lowest placement, which does not depend on the scan order.
    uint32_t lowest = index;
    for (uint32_t member = get_parent(index); member != index; member = get_parent(member)) {
      if (nodes_[member].placement < nodes_[lowest].placement) lowest = member;
    }
    add_problem(ProblemKind::kCycle, lowest, "the directory is its own ancestor");
  }
}

}  // namespace canopy
