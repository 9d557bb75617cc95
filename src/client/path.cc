#include "client/path.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

namespace canopy {

std::string normalize_path(const std::string& path) {
  const auto is_significant = [](absl::string_view name) { return !name.empty() && name != "."; };
  return "/" + absl::StrJoin(absl::StrSplit(path, '/', is_significant), "/");
}

void append_component(std::string& path, std::string_view name) {
  path.append(path.ends_with('/') ? "" : "/").append(name);
}

std::string join_path(std::string_view directory, std::string_view name) {
  std::string path;
  path.reserve(directory.size() + 1 + name.size());
  append_component(path.append(directory), name);
  return path;
}

}  // namespace canopy
