#pragma once

#include <cstdint>
#include <numeric>
#include <vector>

namespace canopy::checker {

// Union-find over [0, size). The representative of a set is its least element.
class DisjointSets {
 public:
  explicit DisjointSets(size_t size) : parents_(size) {
    std::iota(parents_.begin(), parents_.end(), 0);
  }

  void add_element() { parents_.push_back(parents_.size()); }

  uint32_t find_representative(uint32_t element) const {
    while (parents_[element] != element) element = parents_[element] = parents_[parents_[element]];
    return element;
  }

  // Returns whether the two sets were distinct.
  bool merge_sets(uint32_t left, uint32_t right) {
    left = find_representative(left);
    right = find_representative(right);
    parents_[std::max(left, right)] = std::min(left, right);
    return left != right;
  }

 private:
  mutable std::vector<uint32_t> parents_;
};

}  // namespace canopy::checker
