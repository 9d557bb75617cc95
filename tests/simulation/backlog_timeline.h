// Shows which server is overloaded, and what it does meanwhile.
#pragma once

#include <absl/container/btree_map.h>

#include "simulation/simulated_cluster.h"

namespace canopy::simulation {

// Every 10 ms, prints the servers with a backlog of packets or messages, and the trace points that
// they have marked in that interval. Also prints each decision of a balancer. Replaces the trace
// point listener of `cluster`, which must not run after this object's destruction.
class BacklogTimeline {
 public:
  explicit BacklogTimeline(SimulatedCluster& cluster);

 private:
  void print_interval();

  SimulatedCluster& cluster_;
  const Nanoseconds start_ns_;
  std::vector<absl::btree_map<std::string_view, uint64_t>> trace_point_counts_;  // By ServerId.
};

}  // namespace canopy::simulation
