// Translates a directory to the key ranges of its subtree.
#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "client/admin/key_range_set.h"
#include "client/blocking_client.h"

namespace canopy {

// Throws std::runtime_error if `handle`, which is that of `path`, lies in /.snapshots.
void require_live_directory(const std::string& path, const Handle& handle);

// Follows a final symlink. Throws filesystem_error if `path` does not name a directory, and as
// require_live_directory does.
std::string find_directory_placement(BlockingClient& client, const std::string& path);

// The range of `placement`, plus the subtrees renamed into it and minus those renamed out of it,
// recursively. A rename during the call may or may not be reflected. Throws UnavailableError.
// Also includes the range of each member's overflow prefix for which `includes_overflow` is true.
KeyRangeSet find_subtree_ranges(
    BlockingClient& client, const std::string& placement,
    absl::FunctionRef<bool(const std::string& prefix)> includes_overflow);
inline KeyRangeSet find_subtree_ranges(BlockingClient& client, const std::string& placement) {
  return find_subtree_ranges(client, placement, [](const std::string&) { return false; });
}

}  // namespace canopy
