// The cluster map that controllers keep in etcd.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"

namespace canopy {

struct ServerEntry {
  std::string address;  // "host:port"; empty until the server has registered.
  std::string failure_domain;
  bool is_up = false;  // The failure detector's opinion.
};
CANOPY_FIELDS(ServerEntry, address, failure_domain, is_up)

struct ShardEntry {
  Epoch epoch = 0;  // 0: no primary has been assigned yet.
  ServerId primary = 0;
  std::vector<ServerId> members;  // The replicas that a new primary must seal.
};
CANOPY_FIELDS(ShardEntry, epoch, primary, members)

struct ClusterMap {
  uint64_t version = 0;              // Rises with each change.
  std::vector<ServerEntry> servers;  // Indexed by ServerId.
  std::vector<ShardEntry> shards;    // Indexed by ShardId.
};
CANOPY_FIELDS(ClusterMap, version, servers, shards)

}  // namespace canopy
