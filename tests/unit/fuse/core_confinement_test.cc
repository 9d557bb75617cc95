#include "fuse/core_confinement.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/cpu_affinity.h"

namespace canopy::fuse {
namespace {

class ConfinementPolicyTest : public testing::Test {
 protected:
  // Adds the samples of ten seconds. Returns the percentage of them that ended with confinement.
  int run_load(int cpu_percent) {
    constexpr int kSampleCount = 2500;
    constexpr Nanoseconds kIntervalNs = 4 * kMillisecond;
    int confined_count = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      sample.end_ns += kIntervalNs;
      sample.cpu_ns += kIntervalNs * cpu_percent / 100;
      confined_count += policy.add_sample(sample);
    }
    return 100 * confined_count / kSampleCount;
  }

  ConfinementPolicy policy;
  LoadSample sample{.handover_count = 4, .is_host_busy = true};
};

TEST_F(ConfinementPolicyTest, NeedsConcurrentCallsOnABusyHost) {
  EXPECT_GE(run_load(50), 99);
  sample.is_host_busy = false;
  EXPECT_LE(run_load(50), 4);
  sample = {sample.end_ns, sample.cpu_ns, /*handover_count=*/0, /*is_host_busy=*/true};
  EXPECT_LE(run_load(50), 4);
}

TEST_F(ConfinementPolicyTest, BacksOffIfOneCoreDoesNotSuffice) {
  EXPECT_EQ(run_load(300), 0);
  run_load(100);
  EXPECT_LE(run_load(100), 2);
}

TEST_F(ConfinementPolicyTest, BacksOffIfWorkersStall) {
  sample.has_stalled = true;
  run_load(20);
  EXPECT_LE(run_load(20), 2);
}

TEST(ThreadAffinityTest, ConfinesAndRestoresOtherThreads) {
  const uint32_t core_count = get_core_count();
  std::thread([&] {
    for (const bool is_confined : {true, false}) {
      std::thread([&] { set_thread_affinities(is_confined, /*seed=*/1000); }).join();
      EXPECT_EQ(get_core_count(), is_confined ? 1 : core_count);
      EXPECT_EQ(is_process_confined(), is_confined);
    }
  }).join();
}

}  // namespace
}  // namespace canopy::fuse
