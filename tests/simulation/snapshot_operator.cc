#include "simulation/snapshot_operator.h"

#include "client/admin/snapshot_checker.h"
#include "client/snapshots.h"

namespace canopy::simulation {

SnapshotOperator::SnapshotOperator(SimulatedCluster& cluster, uint64_t seed,
                                   MountEnvironment& environment)
    : cluster_(cluster),
      random_(seed),
      environment_(environment),
      client_(
          make_script_client(cluster.add_client(), threads_, [this] { return is_cancelled_; })) {}

SnapshotOperator::~SnapshotOperator() {
  is_cancelled_ = true;
  threads_.finish_threads();
}

void SnapshotOperator::start_round(Nanoseconds duration_ns) {
  const int64_t count = random_.draw_between(1, 2);
  max_think_time_ns_ = duration_ns / count;
  if (std::exchange(remaining_count_, count) > 0) return;
  const auto run_steps = [this] {
    for (; remaining_count_ > 0; --remaining_count_) run_step();
  };
  start_script(threads_, run_steps, environment_.failure);
}

void SnapshotOperator::run_step() {
  threads_.sleep_for(random_.draw_between(0, max_think_time_ns_));
  if (random_.draw_index(3U) >= first_results_.size()) return add_snapshot();
  remove_snapshot(client_, std::string(random_.draw_element(first_results_).first));
}

void SnapshotOperator::add_snapshot() {
  const std::string name = fmt::format("s{}", environment_.counts["snapshot.requested"]++);
  ModeledSnapshot snapshot{.start_ns = cluster_.get_now_ns(), .appends = environment_.appends};
  cluster_.log_event("create snapshot " + name);
  try {
    snapshot.number = create_snapshot(client_, name).number;
  } catch (const SnapshotError& error) {
    require_condition(error.get_error() == EAGAIN || error.get_error() == ENOSPC, "{}",
                      error.what());
    ++environment_.counts["snapshot.refused"];
    return;
  }
  cluster_.log_event("created snapshot " + name);
  snapshot.end_ns = cluster_.get_now_ns();
  snapshot.record_count = environment_.record_count;
  environment_.snapshots.emplace(name, std::move(snapshot));
  verify_snapshot(client_, name);
}

void SnapshotOperator::verify_snapshot(BlockingClient& client, const std::string& name) {
  Result<QueriedTree> result = query_tree(client, "/.snapshots/" + name);
  require_condition(result.get_status().is_ok(), "the query of snapshot {} failed with error={}",
                    name, result.get_status().error);
  const QueriedTree& tree = result.get_value();
  const QueriedTree& first = first_results_.try_emplace(name, tree).first->second;
  for (const auto& [path, attributes] : first) {
    require_condition(tree.contains(path), "snapshot {} has lost {}", name, path);
    if (tree.at(path) == attributes) continue;
    throw SimulationFailure(fmt::format("{} has changed in snapshot {} from {} to {}", path, name,
                                        format_key(encode(attributes)),
                                        format_key(encode(tree.at(path)))));
  }
  require_condition(tree.size() == first.size(), "snapshot {} has gained a name", name);
}

void SnapshotOperator::remove_snapshot(BlockingClient& client, const std::string& name) {
  verify_snapshot(client, name);
  first_results_.erase(name);
  environment_.snapshots.at(name).is_deleted = true;
  cluster_.log_event("delete snapshot " + name);
  delete_snapshot(client, name);
}

void SnapshotOperator::finish_workload(BlockingClient& client) {
  const std::vector<Snapshot> snapshots = fetch_snapshot_catalog(client).snapshots;
  require_condition(snapshots.size() == first_results_.size(),
                    "the catalog has {} snapshots instead of {}", snapshots.size(),
                    first_results_.size());
  std::vector<FsckProblem> problems;
  check_snapshots(client, snapshots, problems);
  if (!problems.empty()) throw SimulationFailure("fsck: " + problems.front().description);
  for (const Snapshot& snapshot : snapshots) remove_snapshot(client, snapshot.name);
}

}  // namespace canopy::simulation
