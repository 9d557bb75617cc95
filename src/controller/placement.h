// Chooses the servers of a shard's replicas. Replicas share a failure domain only if too few
// domains are available.
#pragma once

#include <vector>

#include "model/cluster_map.h"

namespace canopy {

// How many of `others` are in the failure domain of `server`.
size_t count_domain_conflicts(const std::vector<ServerEntry>& servers, ServerId server,
                              const std::vector<ServerId>& others);

// How many different failure domains `members` are in.
size_t count_domains(const std::vector<ServerEntry>& servers, const std::vector<ServerId>& members);

// The preferred members of one shard per server; those of shard N begin with server N. With domains
// of equal size, every server gets the same number of replicas. Without domains, shard N is on
// servers N, N + 1 and N + 2.
std::vector<std::vector<ServerId>> place_initial_shards(const std::vector<ServerEntry>& servers);

}  // namespace canopy
