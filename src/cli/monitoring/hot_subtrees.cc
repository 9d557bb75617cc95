#include "cli/monitoring/hot_subtrees.h"

#include <algorithm>

namespace canopy {

std::vector<SubtreeLoad> find_hot_subtrees(const std::vector<SubtreeLoad>& directories,
                                           double min_rate) {
  std::map<std::string, SubtreeLoad, std::greater<>> pending;  // Children precede their parent.
  const auto add_load = [&](const std::string& path, const SubtreeLoad& load) {
    SubtreeLoad& total = pending.try_emplace(path, SubtreeLoad{path}).first->second;
    total.request_rate += load.request_rate;
    total.shards.insert(load.shards.begin(), load.shards.end());
  };
  for (const SubtreeLoad& directory : directories) add_load(directory.path, directory);

  std::vector<SubtreeLoad> subtrees;
  while (!pending.empty()) {
    SubtreeLoad load = std::move(pending.extract(pending.begin()).mapped());
    if (load.request_rate >= min_rate || load.path == "/") {
      subtrees.push_back(std::move(load));
    } else {
      add_load(load.path.substr(0, std::max<size_t>(load.path.rfind('/'), 1)), load);
    }
  }
  std::stable_sort(subtrees.begin(), subtrees.end(), [](const auto& left, const auto& right) {
    return left.request_rate > right.request_rate;
  });
  return subtrees;
}

}  // namespace canopy
