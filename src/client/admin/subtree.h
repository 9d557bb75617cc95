// An operator's commands on subtrees. Each throws UnavailableError, or filesystem_error if `path`
// does not name a directory. A subtree includes the directories that were renamed into it, and
// excludes those renamed out of it as well as its own entry and inode.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/blocking_client.h"

namespace canopy {

struct SubtreeOwners {
  std::vector<ShardId> shards;    // Sorted.
  std::vector<ServerId> servers;  // Their current primaries, sorted and distinct.
};
SubtreeOwners find_subtree_owners(BlockingClient& client, const std::string& path);

struct SubtreeMove {
  size_t range_count = 0;
  std::vector<std::string> skipped_pins;  // Pinned subtrees below the path, which were not moved.
};
// Returns when `importer` owns the subtree. The servers finish the move if the caller stops. A pin
// of `path` or of an ancestor does not prevent the move, and then applies at the importer.
SubtreeMove move_subtree(BlockingClient& client, const std::string& path, ShardId importer);

// Divides the subtree among the least loaded shards, for new entries `depth` levels below `path`,
// and tells the clients. Returns its owners afterwards. Pinned subtrees below `path` stay, as do
// those renamed into it. Throws std::runtime_error if `path` itself is pinned.
SubtreeOwners spread_subtree(BlockingClient& client, const std::string& path, uint32_t depth);

// Stops the balancer from moving any part of the subtree, and moves it to `importer` if given.
SubtreeMove pin_subtree(BlockingClient& client, const std::string& path,
                        std::optional<ShardId> importer);
// `path` is the directory's current path, or the one that it was pinned under.
// Returns false if it was not pinned.
bool unpin_subtree(BlockingClient& client, const std::string& path);

}  // namespace canopy
