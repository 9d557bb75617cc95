// How servers are spread over failure domains. A server without one shares it with no other.
#pragma once

#include <vector>

#include "model/cluster_map.h"

namespace canopy {

// How many of `others` are in the failure domain of `server`.
size_t count_domain_conflicts(const std::vector<ServerEntry>& servers, ServerId server,
                              const std::vector<ServerId>& others);

// How many different failure domains `members` are in.
size_t count_domains(const std::vector<ServerEntry>& servers, const std::vector<ServerId>& members);

// One group per value of ServerEntry::failure_domain, each in the order of `members`.
std::vector<std::vector<ServerId>> group_by_domain(const std::vector<ServerEntry>& servers,
                                                   const std::vector<ServerId>& members);

}  // namespace canopy
