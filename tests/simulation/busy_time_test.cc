// The busy time that a server reports to `canopy top`, the dashboard and Prometheus.
#include <gtest/gtest.h>

#include "simulation/simulated_cluster.h"

namespace canopy::simulation {
namespace {

TEST(BusyTimeTest, IncludesTheBusiestThreadOfAShard) {
  constexpr Nanoseconds kTurnNs = 5 * kMillisecond;
  constexpr Nanoseconds kDurationNs = 2 * kSecond;
  ClusterOptions options{.shards_per_server = 2, .records_history = false};
  options.server.balancer.is_enabled = false;
  options.server.min_shard_task_bytes = 1;
  options.server.start_shard_task = [](ShardId, const std::function<void()>& task,
                                       const std::function<void()>& completion) {
    SimulatedHost::get_current_host()->post_task(kTurnNs, [task, completion] {
      task();
      completion();
    });
  };
  SimulatedCluster cluster(options);
  // Shards 0 and 3 have their primaries on server 0.
  cluster.require_success(make_mkdir("/other"));
  cluster.move_subtree("/other", 3);
  const auto measure_busy_percent = [&](const std::vector<std::string>& paths) {
    const Nanoseconds initial_busy_ns = cluster.find_server(0)->get_status().busy_ns;
    for (Nanoseconds elapsed_ns = 0; elapsed_ns < kDurationNs; elapsed_ns += kMillisecond) {
      for (const std::string& path : paths) cluster.get_client().start_request(make_stat(path));
      cluster.run_for(kMillisecond);
    }
    return 100 * (cluster.find_server(0)->get_status().busy_ns - initial_busy_ns) / kDurationNs;
  };
  EXPECT_LT(measure_busy_percent({}), 10);
  EXPECT_GT(measure_busy_percent({"/absent"}), 90);
  EXPECT_LT(measure_busy_percent({"/absent", "/other/absent"}), 110);
}

}  // namespace
}  // namespace canopy::simulation
