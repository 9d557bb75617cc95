// Snapshots during the random workloads and faults. CANOPY_SNAPSHOT_SEEDS=FIRST..LAST runs others.
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/fault_injector.h"
#include "simulation/feature_workload.h"
#include "simulation/random_options.h"
#include "simulation/random_workload.h"
#include "simulation/seed_runner.h"
#include "simulation/snapshot_workload.h"

namespace canopy::simulation {
namespace {

SimulationResult run_snapshot_simulation(uint64_t seed) {
  Random random(seed);
  std::string description;
  ClusterOptions options = draw_cluster_options(random, description);
  FeatureWorkload::adjust_options(options);
  CutSettings& settings = options.server.shard.cut;
  settings.catalog_poll_interval_ns = random.draw_element({20 * kMillisecond, 2 * kSecond});
  settings.snapshot_hold_timeout_ns = random.draw_element({8, 80, 80, 250}) * kMillisecond;
  SimulatedCluster cluster(options);
  RandomWorkload workload(cluster, random.draw_seed());
  std::optional<FeatureWorkload> features;
  if (seed % 4 == 0) {
    workload.set_features(&features.emplace(cluster, random.draw_seed(), workload.get_names()));
  } else {
    cluster.require_success(make_mkdir(std::string(kUncheckedDirectory)));
  }
  SnapshotWorkload snapshots(cluster, random.draw_seed());
  FaultInjector faults(cluster, random.draw_seed());
  for (int64_t round_count = random.draw_between(3, 8); round_count > 0; --round_count) {
    const Nanoseconds duration_ns = random.draw_log_uniform(80 * kMillisecond, 1280 * kMillisecond);
    workload.start_round(duration_ns);
    snapshots.start_round(duration_ns);
    faults.start_round(duration_ns);
    cluster.run_for(duration_ns);
  }
  faults.stop_faults();
  require_condition(cluster.run_until([&] { return snapshots.is_idle() && workload.is_idle(); }),
                    "requests did not finish after the faults stopped: snapshots_idle={} {}",
                    snapshots.is_idle(), description);
  wait_until_quiescent(cluster);
  TracePointCounts counts;
  snapshots.finish_workload(counts);
  if (features) features->finish_workload(counts);
  verify_cluster(cluster);
  counts.insert(cluster.get_trace_point_counts().begin(), cluster.get_trace_point_counts().end());
  return {0, std::move(counts)};
}

TEST(RandomSnapshotTest, EachSnapshotIsOneCutInRealTimeOrder) {
  spdlog::set_level(spdlog::level::off);  // Of the mounts.
  SeedRange seeds{13, 22};
  if (const char* text = std::getenv("CANOPY_SNAPSHOT_SEEDS")) {
    char* end = nullptr;
    seeds.first = std::strtoull(text, &end, 10);
    seeds.last = *end == '.' ? std::strtoull(end + 2, nullptr, 10) : seeds.first;
  }
  if (seeds.first == seeds.last) return void(run_snapshot_simulation(seeds.first));
  SeedReport report = run_seeds(seeds, 1, run_snapshot_simulation);
  EXPECT_TRUE(report.failures.empty());
  for (const char* name :
       {"snapshot.read_tree", "snapshots.saved_version", "snapshots.erased_version",
        "snapshots.applied_earlier_redo", "snapshots.failed_attempt", "snapshots.finished_cut"}) {
    EXPECT_GT(report.counts[name], 0) << name;
    RecordProperty(name, std::to_string(report.counts[name]));
  }
}

}  // namespace
}  // namespace canopy::simulation
