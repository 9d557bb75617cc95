// Checks the trash policies and the removed directories. See model/trash.h.
#pragma once

#include <map>
#include <set>

#include "client/admin/directory_graph.h"

namespace canopy {

class TrashChecker {
 public:
  explicit TrashChecker(DirectoryGraph& graph) : graph_(graph) {}

  void add_directory(uint32_t directory_index, const Inode& inode);
  void add_removed_directory(const Inode& inode);
  // Returns false if `entry` is a further one of a directory.
  bool add_entry(const TrashEntry& entry);
  // Requires that the graph is complete, and adds the problems to it.
  void check_directories();

 private:
  DirectoryGraph& graph_;
  std::set<uint64_t> listed_numbers_;  // Of the directories that have a trash entry.
  // All by index in the graph.
  std::vector<bool> is_directory_;
  std::optional<uint32_t> top_index_;  // Of any trash.
  std::map<uint32_t, uint64_t> removed_inode_numbers_;
  bool is_lookup_disabled_ = false;  // By the root.
};

}  // namespace canopy
