#include "controller/replica_capacity.h"

#include "storage/state_store.h"

namespace canopy {

ReplicaCapacity::ReplicaCapacity(const ClusterMap& map, const ServerMonitor& monitor)
    : servers_(map.servers.size()), sizes_(map.shards.size()) {
  for (ServerId server = 0; server < servers_.size(); ++server) {
    const ServerLoad& load = monitor.get_primary_policy().get_load(server);
    servers_[server] = {load.memory, load.disk};
  }
  for (ShardId shard = 0; shard < sizes_.size(); ++shard) {
    for (const ServerId member : map.shards[shard].members)
      servers_[member].member_bytes += monitor.get_namespace_bytes(shard);
  }
  // The shard's share of its primary's usage includes logs and buffers, and the estimate from its
  // records ignores their common prefixes. So the lower one is closer.
  for (ShardId shard = 0; shard < sizes_.size(); ++shard) {
    const uint64_t bytes = monitor.get_namespace_bytes(shard);
    const ServerUsage& primary = servers_[map.shards[shard].primary];
    const double share = static_cast<double>(bytes) / std::max<uint64_t>(primary.member_bytes, 1);
    const auto estimate_bytes = [&](const ResourceUsage& usage) {
      return static_cast<uint64_t>(
          std::min<double>(share * usage.used_bytes, estimate_heap_bytes(bytes)));
    };
    sizes_[shard] = {estimate_bytes(primary.memory), estimate_bytes(primary.disk)};
  }
  for (ShardId shard = 0; shard < sizes_.size(); ++shard) {
    if (const auto& change = map.shards[shard].change) add_replica(change->joining, shard);
  }
}

ReplicaCapacity::ServerUsage ReplicaCapacity::predict_usage(ServerId server, ShardId shard) const {
  ServerUsage usage = servers_[server];
  if (shard < sizes_.size()) {
    usage.memory.used_bytes += sizes_[shard].memory_bytes;
    usage.disk.used_bytes += sizes_[shard].disk_bytes;
  }
  return usage;
}

CapacityLevel ReplicaCapacity::predict_level(ServerId server, ShardId shard) const {
  const ServerUsage usage = predict_usage(server, shard);
  return std::max(usage.memory.get_level(), usage.disk.get_level());
}

void ReplicaCapacity::add_replica(ServerId server, ShardId shard) {
  servers_[server] = predict_usage(server, shard);
}

}  // namespace canopy
