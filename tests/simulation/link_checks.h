// Support for the tests of broken links and slow servers.
#pragma once

#include "client/admin/cluster_health.h"
#include "client/blocking_client.h"
#include "simulation/scripted_cluster.h"

namespace canopy::simulation {

inline ClusterOptions make_options_with_relays() {
  ClusterOptions options = make_scripted_options();
  options.server.link_timeout_ns = ServerSettings().link_timeout_ns;
  return options;
}

// The causes that `canopy status` would print about the servers, on the host of `client`.
inline std::vector<std::string> list_findings(SimulatedCluster& cluster, SimulatedClient& client) {
  const auto statuses = client.make_blocking_client().fetch_server_statuses(kSecond);
  std::vector<std::string> causes;
  for (const auto& [severity, cause, next_step] :
       assess_health(cluster.get_cluster_map(), statuses, {})) {
    causes.push_back(cause);
  }
  return causes;
}

}  // namespace canopy::simulation
