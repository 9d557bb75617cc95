// Rebuilds the replicas of a data directory at start-up.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "storage/stored_replica.h"

namespace canopy {

struct RecoveredLog {
  LogLayout layout;
  uint64_t last_checkpoint_number = 0;  // The highest in any catalog.
  bool has_records = false;
  std::map<ShardId, LogPosition> witnessed_commits;
  std::vector<RecoveredReplica> replicas;
  std::map<ShardId, StoredReplica> stored_replicas;
  std::map<ShardId, LoggedMembers> members;  // Also of the damaged shards.
  std::vector<ShardId> damaged_shards;       // Omitted above; the caller must log their removal.
  // The replicas with a malformed entry. They end before it here and in `replicas`, and are not
  // intact, but are complete in `stored_replicas`.
  std::map<ShardId, StoredReplica> valid_prefixes;
  std::string damage_report;
};

// Loads the replicas in parallel. Quarantines damaged files, and initializes a directory that is
// empty or has a damaged log.
RecoveredLog recover_log(StorageDirectory& directory);

}  // namespace canopy
