// Lists a tree with a query.
#pragma once

#include "client/tree_query.h"

namespace canopy::simulation {

// `path` and everything below it. Does not call the progress observer of `client`.
inline std::vector<std::string> list_tree_paths(
    BlockingClient& client, const std::string& path,
    const std::function<void(const std::string& path, int error)>& on_error) {
  std::vector<std::string> paths;
  TreeQuery query(
      {client, {}}, path, {}, std::nullopt,
      {[&](std::string_view match, const Attributes&) { paths.emplace_back(match); }, on_error});
  while (query.run_step()) continue;
  return paths;
}

}  // namespace canopy::simulation
