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
  // Requires that the graph is complete. Adds the problems to it, and returns the warnings.
  std::vector<std::string> check_directories();

 private:
  struct Directory {
    TrashPolicy policy;
    bool is_top = false;
  };

  DirectoryGraph& graph_;
  std::set<uint64_t> listed_numbers_;  // Of the directories that have a trash entry.
  // All by index in the graph.
  std::vector<bool> is_directory_;
  std::map<uint32_t, Directory> enabled_directories_;
  std::map<uint32_t, uint64_t> removed_inode_numbers_;
};

}  // namespace canopy
