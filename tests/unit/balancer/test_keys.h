// Keys from paths, for the balancer's tests.
#pragma once

#include <absl/strings/str_split.h>

#include <string>
#include <vector>

#include "model/key.h"

namespace canopy {

inline std::string make_test_placement(const std::string& directory) {
  const std::vector<std::string> names = absl::StrSplit(directory, '/', absl::SkipEmpty());
  std::string placement;
  for (const std::string& name : names) append_predicted_step(placement, name);
  return placement;
}

inline std::string make_test_key(const std::string& path) {
  const size_t separator = path.rfind('/');
  return make_entry_key(make_test_placement(path.substr(0, separator)), path.substr(separator + 1));
}

inline KeyRange make_subtree_range(const std::string& directory) {
  return get_prefix_range(make_test_placement(directory));
}

}  // namespace canopy
