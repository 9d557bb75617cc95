// Seals and unseals a tree. Either function completes or undoes the work of an interrupted call.
#pragma once

#include <string>
#include <vector>

#include "client/blocking_client.h"
#include "model/tree_seal.h"

namespace canopy {

class TreeSealError : public std::runtime_error {
 public:
  TreeSealError(std::string subject, int error_number, const std::string& cause)
      : std::runtime_error(cause), path(std::move(subject)), error(error_number) {}

  std::string path;  // Of the file that what() describes.
  int error;         // An errno value. ECANCELED if a later call has taken over.
};

struct SealedTree {
  std::string path;
  TreeSealState state = TreeSealState::kUnsealed;
};

// These throw TreeSealError. `path` is that of a directory.

// Returns false if the tree was sealed already. A refusal leaves the tree unsealed.
bool seal_tree(BlockingClient& client, const Credentials& credentials, const std::string& path);
// Waits for the mounts that cache the tree. Returns false if it was not sealed, even in part.
bool unseal_tree(BlockingClient& client, const Credentials& credentials, const std::string& path);
// The trees at or below `path`, sorted.
std::vector<SealedTree> list_sealed_trees(BlockingClient& client, const Credentials& credentials,
                                          const std::string& path);

}  // namespace canopy
