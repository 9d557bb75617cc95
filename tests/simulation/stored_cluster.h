// The data sets in tests/data: a stopped cluster's files, and the tree that it must recover.
#pragma once

#include <filesystem>

#include "model/file_state.h"
#include "simulation/simulated_cluster.h"

namespace canopy::simulation {

inline constexpr uint32_t kStoredServerCount = 3;
inline constexpr uint64_t kStoredEvictedClient = 3;
inline constexpr uint32_t kStoredDeniedUid = 12;  // By the ACLs of /a/acl.
// Of /a/written, whose exclusive capability the stored registration holds since format 4.
inline constexpr ObjectId kStoredObject{.directory = 1, .salt = kSaltMarker | 5};

struct StoredCluster {
  DurableState state;
  std::string expected_tree;  // From describe_tree, once all work in flight has finished.
  SessionId session = 1;      // Of the mount. The data sets of formats 1 and 2 have no file for it.
  std::string expected_snapshots;  // From describe_snapshots. Empty before format 4.

  // Holds an exclusive lock on /a/locked, and keeps one unlinked file open.
  Registration get_registration() const { return {.session = session, .open_id = 7}; }
};

void write_stored_cluster(const StoredCluster& stored, const std::filesystem::path& directory);
StoredCluster read_stored_cluster(const std::filesystem::path& directory);

// One line per path, with its attributes, symlink target and xattrs. Omits the times in and below
// each directory named "undecided", because a transaction that resumes sets them.
std::string describe_tree(SimulatedCluster& cluster, const std::string& path = "/");
// The same for each snapshot.
std::string describe_snapshots(SimulatedCluster& cluster);

}  // namespace canopy::simulation
