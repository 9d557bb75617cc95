// A directory to which a tree query sends requests.
#pragma once

#include "client/shared_path.h"
#include "model/query_messages.h"

namespace canopy {

struct QueryDirectory {
  // `top` is the result of a kStat of `top_path`.
  QueryDirectory(const std::string& top_path, const Response& top);
  // `relative_path` has names, each followed by a slash.
  QueryDirectory(const QueryDirectory& ancestor, std::string_view relative_path,
                 Handle directory_handle);

  bool is_top() const { return depth == 0; }
  bool is_guarded_from_top() const { return guard_depth == depth; }
  // The path with a final slash.
  std::string build_prefix() const;

  SharedPath path;
  Handle handle;
  uint64_t depth = 0;
  std::string top_name;                        // Of the top's subdirectory that is or contains it.
  std::shared_ptr<const Location> guard_base;  // For Request::destination.
  PathGuard guard;
  uint64_t guard_depth = 0;
};

}  // namespace canopy
