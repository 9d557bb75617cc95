// The directories that a TreeChecker has seen, and the checks of their structure.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "client/admin/fsck_problem.h"
#include "model/record.h"

namespace canopy {

// Has one node per placement, identified by a dense index. Appends what it finds to `problems`.
class DirectoryGraph {
 public:
  explicit DirectoryGraph(std::vector<FsckProblem>& problems);

  uint32_t get_node_index(std::string_view placement);
  void add_entry(uint32_t directory_index);
  // Adds the directory inode at `key` and returns its node.
  uint32_t add_directory(std::string_view key, const Inode& inode);
  // Records that the entry at `entry_key` names the directory.
  void set_link(uint32_t directory_index, std::string_view entry_key);

  // These require that everything has been added.
  void check_structure();
  std::string format_directory_path(uint32_t directory_index) const;
  std::string format_entry_path(std::string_view entry_key);
  uint64_t get_entry_count(uint32_t index) const { return nodes_[index].entry_count; }
  std::optional<uint32_t> get_parent_index(uint32_t index) const {
    return nodes_[index].parent_index;
  }
  void add_problem(ProblemKind kind, uint32_t index, std::string_view detail);

 private:
  struct Node {
    std::string placement;
    uint64_t entry_count = 0;
    std::string inode_key;  // Empty if no directory has this placement.
    uint64_t inode_number = 0;
    InodeAddress recorded_parent;
    std::optional<uint32_t> parent_index;  // The directory that holds its entry.
    std::string name;
  };

  void check_placement(uint32_t index);
  void check_parent(uint32_t index);
  void check_cycles();

  std::vector<FsckProblem>& problems_;
  std::deque<Node> nodes_;
  absl::flat_hash_map<std::string_view, uint32_t> node_indexes_;  // Keys point into `nodes_`.
};

}  // namespace canopy
