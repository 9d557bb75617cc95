// Alias analysis of paths, by unification as in Steensgaard's points-to analysis.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string_view>

#include "bench/checker/disjoint_sets.h"

namespace canopy::checker {

using PathId = uint32_t;
inline constexpr PathId kRootPath = 0;

// Two paths are in one inode class if they may ever name the same inode, and in one entry class if
// they may ever name the same directory entry. A class is named by its least PathId.
class PathClasses {
 public:
  PathClasses() { add_node(kRootPath); }

  // Adds `path`, which must outlive this object, and its ancestors. Must precede every merge.
  PathId add_path(std::string_view path);
  // Declares that the paths may name the same inode, and so may the paths below them.
  void merge_inodes(PathId left, PathId right);
  // Declares that any two paths may name the same entry.
  void merge_all_paths();

  uint32_t get_path_count() const { return parents_.size(); }
  PathId get_parent(PathId path) const { return parents_[path]; }
  PathId get_inode_class(PathId path) const { return inode_classes_.find_representative(path); }
  PathId get_entry_class(PathId path) const { return entry_classes_.find_representative(path); }

 private:
  using ChildMap = absl::flat_hash_map<std::string_view, PathId>;

  PathId add_node(PathId parent);

  std::vector<PathId> parents_;
  std::vector<std::unique_ptr<ChildMap>> children_;  // By inode class. Null if there are none.
  DisjointSets inode_classes_{0};
  DisjointSets entry_classes_{0};
};

}  // namespace canopy::checker
