// Adds mounts, the trash, quotas, seals, snapshots and queries to the rounds of a RandomWorkload.
#pragma once

#include <list>

#include "simulation/mount_user.h"
#include "simulation/policy_operator.h"
#include "simulation/snapshot_operator.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {

// A PolicyOperator acts on the tree that the checker models, and each MountUser in a tree of its
// own, below kUncheckedDirectory. The methods throw SimulationFailure.
class FeatureWorkload {
 public:
  // Restores the retention periods that the models rely on.
  static void adjust_options(ClusterOptions& options);

  // `names` are those of the RequestGenerator. Runs the simulation.
  FeatureWorkload(SimulatedCluster& cluster, uint64_t seed, std::vector<std::string> names);

  // Adds the snapshots and the queries. The run may then have no other snapshots.
  void add_snapshot_operator(uint64_t seed);
  void start_round(Nanoseconds duration_ns);
  bool is_idle() const;
  // Runs the final checks and kills the mounts. Then removes the calls that a seal or a limit has
  // refused from the history, which requires that they had no effect. Needs an idle workload.
  void finish_workload(TracePointCounts& counts);

 private:
  void verify_models();
  void verify_quota_counters(BlockingClient& client);
  void verify_reclamation(BlockingClient& client);

  SimulatedCluster& cluster_;
  TemporaryDirectory directory_;
  fuse::DataDirectory data_{directory_.get_path(), 0};
  MountEnvironment environment_{data_};
  PolicyOperator operator_;
  std::optional<SnapshotOperator> snapshot_operator_;
  std::list<MountUser> users_;
};

}  // namespace canopy::simulation
