// Creates, queries and deletes snapshots during a FeatureWorkload.
#pragma once

#include "simulation/mount_user.h"

namespace canopy::simulation {

// Publishes each snapshot in `environment`, where the MountUsers compare it with their models. It
// requires that a query of the whole snapshot always has the same result.
class SnapshotOperator {
 public:
  SnapshotOperator(SimulatedCluster& cluster, uint64_t seed, MountEnvironment& environment);
  ~SnapshotOperator();

  void start_round(Nanoseconds duration_ns);
  bool is_idle() const { return remaining_count_ == 0; }
  // Runs fsck on the remaining snapshots, and deletes them. Needs an idle operator.
  void finish_workload(BlockingClient& client);

 private:
  void run_step();
  void add_snapshot();
  void verify_snapshot(BlockingClient& client, const std::string& name);
  void remove_snapshot(BlockingClient& client, const std::string& name);

  SimulatedCluster& cluster_;
  Random random_;
  MountEnvironment& environment_;
  int64_t remaining_count_ = 0;
  Nanoseconds max_think_time_ns_ = 0;
  bool is_cancelled_ = false;
  std::map<std::string, QueriedTree> first_results_;  // By name, of the snapshots that exist.
  SimulatedThreads threads_{cluster_.get_scheduler()};
  BlockingClient client_;
};

}  // namespace canopy::simulation
