#include "client/admin/trash_checker.h"

#include <fmt/core.h>

namespace canopy {

void TrashChecker::add_directory(uint32_t directory_index, const Inode& inode) {
  if (is_directory_.size() <= directory_index) is_directory_.resize(directory_index + 1);
  is_directory_[directory_index] = true;
  const TrashPolicy& policy = inode.trash_policy;
  if (policy.is_enabled()) enabled_directories_[directory_index] = {policy, inode.is_trash_top()};
}

void TrashChecker::add_removed_directory(const Inode& inode) {
  removed_inode_numbers_[graph_.get_node_index(inode.placement)] = inode.attributes.inode_number;
}

bool TrashChecker::add_entry(const TrashEntry& entry) {
  return !S_ISDIR(entry.mode) || listed_numbers_.insert(entry.address.inode_number).second;
}

std::vector<std::string> TrashChecker::check_directories() {
  const auto get_directory = [&](uint32_t index) {
    const auto directory = enabled_directories_.find(index);
    return directory == enabled_directories_.end() ? Directory{} : directory->second;
  };
  std::vector<uint32_t> mismatched_indexes;
  for (uint32_t index = 0; index < is_directory_.size(); ++index) {
    if (!is_directory_[index]) continue;
    if (removed_inode_numbers_.contains(index)) {
      graph_.add_problem(ProblemKind::kWrongPlacement, index,
                         fmt::format("directory inode {} in the trash has the same placement",
                                     removed_inode_numbers_[index]));
    }
    const Directory directory = get_directory(index);
    const std::optional<uint32_t> parent_index = graph_.get_parent_index(index);
    if (parent_index && !directory.is_top &&
        directory.policy != get_directory(*parent_index).policy) {
      mismatched_indexes.push_back(index);
    }
  }
  if (mismatched_indexes.empty()) return {};
  return {fmt::format(
      "{} directories, such as {}, lack the trash policy of their parent: a `canopy trash enable` "
      "or `disable` is running, or must be repeated",
      mismatched_indexes.size(), graph_.format_directory_path(mismatched_indexes.front()))};
}

}  // namespace canopy
