#include "client/admin/trash_checker.h"

#include <fmt/core.h>

namespace canopy {

void TrashChecker::add_directory(uint32_t directory_index, const Inode& inode) {
  if (is_directory_.size() <= directory_index) is_directory_.resize(directory_index + 1);
  is_directory_[directory_index] = true;
  if (inode.is_trash_top()) top_index_ = directory_index;
  is_lookup_disabled_ |= (inode.unused_policy_kinds & kTrashPolicy) != 0;
}

void TrashChecker::add_removed_directory(const Inode& inode) {
  removed_inode_numbers_[graph_.get_node_index(inode.placement)] = inode.attributes.inode_number;
}

bool TrashChecker::add_entry(const TrashEntry& entry) {
  return !S_ISDIR(entry.mode) || listed_numbers_.insert(entry.address.inode_number).second;
}

void TrashChecker::check_directories() {
  for (const auto& [index, inode_number] : removed_inode_numbers_) {
    if (index >= is_directory_.size() || !is_directory_[index]) continue;
    graph_.add_problem(
        ProblemKind::kWrongPlacement, index,
        fmt::format("directory inode {} in the trash has the same placement", inode_number));
  }
  if (top_index_ && is_lookup_disabled_) {
    graph_.add_problem(ProblemKind::kInvalidRecord, *top_index_,
                       "it has a trash, but the root records that no directory has had one");
  }
}

}  // namespace canopy
