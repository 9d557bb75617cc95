// Finds the subtrees that explain a cluster's load (hierarchical heavy hitters).
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"

namespace canopy {

struct SubtreeLoad {
  std::string path;  // Normalized.
  double request_rate = 0;
  std::set<ShardId> shards;
};

// Adds each directory's load to its parent's until it is at least `min_rate` or reaches "/". So
// each request counts once, in the deepest listed subtree. The result has the highest rate first.
std::vector<SubtreeLoad> find_hot_subtrees(const std::vector<SubtreeLoad>& directories,
                                           double min_rate);

}  // namespace canopy
