#include "bench/checker/path_classes.h"

#include "bench/checker/path_walk.h"

namespace canopy::checker {

PathId PathClasses::add_path(std::string_view path) {
  PathId id = kRootPath;
  for (std::string_view name; !(name = take_component(path)).empty();) {
    if (!children_[id]) children_[id] = std::make_unique<ChildMap>();
    const auto [child, is_new] = children_[id]->try_emplace(name);
    if (is_new) child->second = add_node(id);
    id = child->second;
  }
  return id;
}

void PathClasses::merge_inodes(PathId left, PathId right) {
  std::vector<std::pair<PathId, PathId>> worklist{{left, right}};
  while (!worklist.empty()) {
    const auto [kept, merged] = std::minmax(
        {get_inode_class(worklist.back().first), get_inode_class(worklist.back().second)});
    worklist.pop_back();
    if (!inode_classes_.merge_sets(kept, merged)) continue;
    std::unique_ptr<ChildMap>& larger = children_[kept];
    std::unique_ptr<ChildMap> smaller = std::move(children_[merged]);
    if (!larger || (smaller && smaller->size() > larger->size())) std::swap(larger, smaller);
    if (!smaller) continue;
    for (const auto& [name, child] : *smaller) {
      const PathId other_child = larger->try_emplace(name, child).first->second;
      if (entry_classes_.merge_sets(child, other_child)) worklist.emplace_back(child, other_child);
    }
  }
}

void PathClasses::merge_all_paths() {
  for (PathId path = 0; path < get_path_count(); ++path) {
    inode_classes_.merge_sets(kRootPath, path);
    entry_classes_.merge_sets(kRootPath, path);
  }
}

PathId PathClasses::add_node(PathId parent) {
  parents_.push_back(parent);
  children_.emplace_back();
  inode_classes_.add_element();
  entry_classes_.add_element();
  return parents_.size() - 1;
}

}  // namespace canopy::checker
