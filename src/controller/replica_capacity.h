// Predicts the usage of a server after it has received a replica. See journal/replica-placement.md.
#pragma once

#include <vector>

#include "controller/server_monitor.h"

namespace canopy {

// Valid for one plan. Counts each replica that a server is receiving as complete.
class ReplicaCapacity {
 public:
  ReplicaCapacity(const ClusterMap& map, const ServerMonitor& monitor);

  // The level of `server` with an additional replica of `shard`.
  CapacityLevel predict_level(ServerId server, ShardId shard) const;
  void add_replica(ServerId server, ShardId shard);
  // The sum of StateStore::get_namespace_bytes over the shards of which `server` is a member.
  uint64_t get_member_bytes(ServerId server) const { return servers_[server].member_bytes; }

 private:
  struct ServerUsage {
    ResourceUsage memory;
    ResourceUsage disk;
    uint64_t member_bytes = 0;
  };
  struct ReplicaSize {
    uint64_t memory_bytes = 0;
    uint64_t disk_bytes = 0;
  };

  ServerUsage predict_usage(ServerId server, ShardId shard) const;

  std::vector<ServerUsage> servers_;
  std::vector<ReplicaSize> sizes_;  // By shard. A shard that this plan adds is empty.
};

}  // namespace canopy
