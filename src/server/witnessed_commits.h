// The commits of other shards that a replica has seen in its channels.
#pragma once

#include "replication/control_messages.h"
#include "replication/replica_store.h"

namespace canopy {

// Appends `committed` if it follows the commit of `shard` that `map` records.
void append_unrecorded_commit(ShardId shard, LogPosition committed, const ClusterMap& map,
                              std::vector<CommitReport>& commits);

// Appends those that follow the commit which `map` records. Also reads the log entries that are not
// applied, because only a committed message of the other shard can have caused them.
void append_witnessed_commits(const ReplicaStore& store, const ClusterMap& map,
                              std::vector<CommitReport>& commits);

}  // namespace canopy
