// Checks the marks, states and counts of sealed trees. See model/tree_seal.h.
#pragma once

#include <map>

#include "client/admin/directory_graph.h"

namespace canopy {

// Keeps nothing for a namespace without sealed trees.
class TreeSealChecker {
 public:
  explicit TreeSealChecker(DirectoryGraph& graph) : graph_(graph) {}

  void add_directory(uint32_t directory_index, const Inode& inode);
  // `tree` is the mark of the entry's inode, or 0 for the top of a tree.
  void add_entry(std::string_view entry_key, uint64_t tree, bool is_hard_link);
  // Requires that the graph is complete. Adds the problems to it.
  void check_trees();

 private:
  struct Directory {
    uint64_t tree = 0;
    TreeSeal seal;
    uint32_t actual_child_count = 0;
    std::map<std::pair<uint64_t, bool>, uint64_t> marked_entry_counts;  // By tree and is_hard_link.
  };

  void check_directory(uint32_t index, const Directory& directory);
  TreeSealState get_state(uint64_t tree) const;

  DirectoryGraph& graph_;
  std::map<uint32_t, Directory> directories_;  // By index in the graph.
  std::map<uint64_t, TreeSealState> states_;   // By tree.
};

}  // namespace canopy
