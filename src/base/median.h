#pragma once

#include <algorithm>
#include <vector>

namespace canopy {

// The higher one if the count is even; zero if there is no value.
template <typename T>
T compute_median(std::vector<T> values) {
  if (values.empty()) return T{};
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace canopy
