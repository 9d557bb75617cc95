// GoogleTest support for scripted protocol tests.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "simulation/scripted_cluster.h"

namespace canopy::simulation {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// Verifies the cluster after each test.
class ScriptedTest : public ::testing::Test, public ScriptedCluster {
 protected:
  explicit ScriptedTest(const ClusterOptions& options = make_scripted_options())
      : ScriptedCluster(options) {}
  void TearDown() override { repair_and_verify(); }
};

// For each start offset of `second` from `first` within a few commits, runs both on a new cluster
// that `set_up` has prepared, and verifies it. Returns the pairs of errors that occurred.
inline std::set<std::pair<int, int>> collect_race_outcomes(
    const std::function<void(ScriptedCluster&)>& set_up, const Request& first,
    const Request& second) {
  constexpr Nanoseconds kMaxOffset = 12 * kMillisecond;
  std::set<std::pair<int, int>> outcomes;
  for (Nanoseconds offset_ns = -kMaxOffset; offset_ns <= kMaxOffset; offset_ns += kMaxOffset / 40) {
    ScriptedCluster cluster;
    set_up(cluster);
    Future<Response> earlier = cluster.start_request(offset_ns < 0 ? second : first);
    cluster.run_for(std::abs(offset_ns));
    Future<Response> later = cluster.start_request(offset_ns < 0 ? first : second);
    if (offset_ns < 0) std::swap(earlier, later);
    outcomes.insert({cluster.wait_for_error(earlier), cluster.wait_for_error(later)});
    cluster.repair_and_verify();
  }
  return outcomes;
}

}  // namespace canopy::simulation
