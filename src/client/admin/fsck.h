// The consistency check of a running cluster.
#pragma once

#include <string>
#include <vector>

#include "client/admin/tree_checker.h"
#include "client/blocking_client.h"

namespace canopy {

struct FsckReport {
  std::vector<FsckProblem> problems;  // Empty if the cluster is consistent.
  // What could not be checked: replicas on a server that is down, and state that clients modified
  // throughout the check.
  std::vector<std::string> warnings;
  TreeCounts counts;
  size_t shard_count = 0;
  size_t matching_replica_count = 0;  // Primaries included.
};

// Waits for moves in flight and for lagging replicas. Clients may write and ranges may move during
// the check: a problem is reported only if its records stay unchanged over several scans.
// Throws UnavailableError if a shard is unavailable.
FsckReport run_fsck(BlockingClient& client);

}  // namespace canopy
