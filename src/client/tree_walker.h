// Pipelined removal of a directory tree.
#pragma once

#include <functional>
#include <string>

#include "client/blocking_client.h"

namespace canopy {

struct TreeObserver {
  // `file_type` holds the S_IFMT bits.
  std::function<void(const std::string& path, uint32_t file_type)> on_entry;
  // The traversal continues with the rest of the tree.
  std::function<void(const std::string& path, int error)> on_error;
};

// Reports and removes `path` and everything below it, without following symlinks. An entry that is
// removed concurrently is not an error. Uses handles, so paths may exceed kMaxPathSize. Skips the
// rest of a directory that is renamed meanwhile, and reports ENOENT if that is `path` itself.
void remove_tree(BlockingClient& client, const Credentials& credentials, const std::string& path,
                 const TreeObserver& observer);

}  // namespace canopy
