#include "client/admin/tree_seal_checker.h"

#include <fmt/core.h>

#include "model/key.h"

namespace canopy {

void TreeSealChecker::add_directory(uint32_t directory_index, const Inode& inode) {
  if (!inode.has_seal_fields()) return;
  Directory& directory = directories_[directory_index];
  directory.tree = inode.attributes.sealed_tree;
  directory.seal = inode.seal;
  if (inode.seal.is_top()) states_[inode.attributes.inode_number] = inode.seal.state;
}

void TreeSealChecker::add_entry(std::string_view entry_key, uint64_t tree, bool is_hard_link) {
  if (tree == 0) return;
  ++directories_[graph_.get_node_index(get_placement(entry_key))]
        .marked_entry_counts[{tree, is_hard_link}];
}

TreeSealState TreeSealChecker::get_state(uint64_t tree) const {
  const auto state = states_.find(tree);
  return state == states_.end() ? TreeSealState::kUnsealed : state->second;
}

void TreeSealChecker::check_trees() {
  for (const auto& [index, directory] : directories_) {
    const std::optional<uint32_t> parent_index = graph_.get_parent_index(index);
    if (directory.seal.contains_tree() && parent_index && parent_index != index)
      ++directories_[*parent_index].actual_child_count;
  }
  for (const auto& [index, directory] : directories_) check_directory(index, directory);
}

void TreeSealChecker::check_directory(uint32_t index, const Directory& directory) {
  const auto add_problem = [&](const std::string& detail) {
    graph_.add_problem(ProblemKind::kWrongSeal, index, detail);
  };
  if (directory.seal.sealed_child_count != directory.actual_child_count) {
    add_problem(fmt::format("sealed_child_count is {}, expected {}",
                            directory.seal.sealed_child_count, directory.actual_child_count));
  }
  uint64_t marked_count = 0;
  for (const auto& [mark, count] : directory.marked_entry_counts) {
    const auto [tree, is_hard_link] = mark;
    const TreeSealState state = get_state(tree);
    // A command finds a hard link from outside only after it has marked the file.
    const bool is_pending = state != TreeSealState::kUnsealed && state != TreeSealState::kSealed;
    if (tree == directory.tree) {
      marked_count += count;
    } else if (!is_hard_link || !is_pending) {
      add_problem(fmt::format("{} entries have the mark of tree {}, expected {} or none", count,
                              tree, directory.tree));
    }
  }
  const uint64_t entry_count = graph_.get_entry_count(index);
  if (get_state(directory.tree) == TreeSealState::kSealed && marked_count != entry_count) {
    add_problem(fmt::format("{} of {} entries lack the mark of the sealed tree {}",
                            entry_count - marked_count, entry_count, directory.tree));
  }
}

}  // namespace canopy
