// The cold-start barrier. See docs/replication.md.
//
// A shard whose members have all restarted may have old copies of their disks, and its first commit
// would supersede the current ones. So it fences its logs and waits, without a timeout, until every
// shard has shown the commits that the map records and that other shards have witnessed.
#pragma once

#include "controller/planner.h"

namespace canopy {

// Lets shards enter the barrier, and admits them or sets ServerEntry::has_old_disk. Takes time
// linear in the size of the map.
void plan_cold_starts(Plan& plan, const ServerMonitor& monitor);

// The latest commit of `shard` that the map or `monitor` knows, and that no salvage has given up.
LogPosition get_known_commit(ShardId shard, const ShardEntry& entry, const ServerMonitor& monitor);

}  // namespace canopy
