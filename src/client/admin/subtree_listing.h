// The partition of the namespace, as an operator sees it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "client/blocking_client.h"

namespace canopy {

// Where a key range is in the tree.
struct RangePath {
  // The deepest directory whose keys include the range and whose path is known.
  std::string path;
  std::string placement;
  bool is_whole_subtree = false;  // The range is exactly that directory's.
  // The range lies in a deeper directory, which has been removed or could not be read.
  bool is_in_unknown_directory = false;
};

using DirectoryPaths = std::map<std::string, std::string, std::less<>>;  // By placement.

// The current paths of the directories that enclose `keys`. Throws UnavailableError.
DirectoryPaths fetch_enclosing_paths(BlockingClient& client, const std::vector<std::string>& keys);
RangePath resolve_range(const DirectoryPaths& paths, const KeyRange& range);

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
