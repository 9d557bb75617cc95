// The partition of the namespace, as an operator sees it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/blocking_client.h"

namespace canopy {

// Where a key range is in the tree.
struct RangePath {
  // The deepest directory whose keys include the range and that has never been renamed.
  std::string path;
  std::string placement;
  bool is_whole_subtree = false;  // The range is exactly that directory's.
};

using DirectoryNames = std::map<std::string, std::string, std::less<>>;  // By placement.

// The names of the directories that enclose `keys`. Throws UnavailableError.
DirectoryNames fetch_enclosing_names(BlockingClient& client, const std::vector<std::string>& keys);
RangePath resolve_range(const DirectoryNames& names, const KeyRange& range);

struct SubtreeListing {
  struct OwnedRange {
    RangeRow row;
    RangePath location;
  };
  struct RunningMove {
    ShardId exporter = 0;
    Export state;
    RangePath location;
  };
  struct PinnedSubtree {
    std::string path;             // As given to `pin_subtree`.
    std::vector<ShardId> shards;  // The owners.
  };

  std::vector<OwnedRange> ranges;  // In key order. Adjacent rows of one shard are joined.
  std::vector<RunningMove> moves;
  std::vector<PinnedSubtree> pins;  // Sorted by path.
};

// Throws UnavailableError.
SubtreeListing list_subtrees(BlockingClient& client);

}  // namespace canopy
