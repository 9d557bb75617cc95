// Chooses the servers of a shard's replicas. Replicas share a failure domain only if too few
// domains are available.
#pragma once

#include <vector>

#include "model/failure_domains.h"

namespace canopy {

// The preferred members of one shard per server; those of shard N begin with server N. With domains
// of equal size, every server gets the same number of replicas. Without domains, shard N is on
// servers N, N + 1 and N + 2.
std::vector<std::vector<ServerId>> place_initial_shards(const std::vector<ServerEntry>& servers);

}  // namespace canopy
