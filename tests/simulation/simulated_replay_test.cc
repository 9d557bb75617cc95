#include "simulation/simulated_replay.h"

#include <gtest/gtest.h>

#include "bench/workload/generator.h"
#include "simulation/trial_runner.h"
#include "unit/bench/temporary_directory.h"

namespace canopy::simulation {
namespace {

class SimulatedReplayTest : public TemporaryDirectoryTest {
 protected:
  // Three servers receive 600 requests/s from 200 clients, so every connection is sparse.
  Report replay_workload(const MachineProfile& profile, bool relays_reads) {
    generate_workload(find_workload_kind("steady"),
                      {.client_count = 200,
                       .background_rate = 600,
                       .minimum_seconds = 2,
                       .project_count = 2,
                       .file_count = 100,
                       .burst_count = 0},
                      get_directory());
    SimulatedReplay replay({.profile = profile, .relays_reads = relays_reads}, get_directory());
    replay.run_operations([](int64_t) {});
    return replay.make_report(0);
  }

  MachineProfile profile_ = list_machine_profiles().at("data-center");
};

TEST_F(SimulatedReplayTest, CountsTheRequestTheReplyAndItsAck) {
  for (const bool relays_reads : {false, true}) {
    const Report report = replay_workload(profile_, relays_reads);
    EXPECT_EQ(report["run"]["operations"], 1200);
    EXPECT_EQ(report["run"]["clients"], 200);
    EXPECT_GT(report["servers"]["packets_per_op"], 3);
    EXPECT_LT(report["run"]["median_read_ms"], 1);
  }
}

TEST_F(SimulatedReplayTest, RequestsQueueBeyondThePacketRateOfAMachine) {
  profile_.servers[0].packets.packet_ns =
      600 * kMicrosecond;  // 555 requests/s, without any replication.
  EXPECT_GT(replay_workload(profile_, /*relays_reads=*/false)["run"]["median_read_ms"], 50);
}

class AdverseCaseTest : public TemporaryDirectoryTest {
 protected:
  std::unique_ptr<SimulatedReplay> run_warmup(const AdverseCases& adverse,
                                              uint64_t burst_file_count = 0) {
    generate_workload(find_workload_kind("flat-populated"),
                      {.client_count = 200,
                       .background_rate = 500,
                       .project_count = 2,
                       .file_count = 100,
                       .burst_count = 1,
                       .burst_rate = 2000,
                       .burst_seconds = 0.2,
                       .warmup_seconds = 0.2,
                       .burst_file_count = burst_file_count},
                      get_directory());
    auto replay = std::make_unique<SimulatedReplay>(
        SimulatedReplayOptions{.profile = list_machine_profiles().at("data-center"),
                               .server_count = 4,
                               .process_count = 4,
                               .adverse = adverse},
        get_directory());
    replay->run_warmup([](int64_t) {});
    return replay;
  }
  Report run_trial(const AdverseCases& adverse) {
    const auto replay = run_warmup(adverse);
    replay->run_trial(0, [](int64_t) {});
    return replay->make_trial_row();
  }
};

TEST_F(AdverseCaseTest, FaultOfTheOwnerDelaysTheBurst) {
  EXPECT_LT(run_trial({})["longest_write_ms"], 20);
  EXPECT_GT(
      run_trial({.has_false_failover = true, .owner_fault = ServerFault::kPause})["first_reply_ms"],
      20);
}

TEST_F(AdverseCaseTest, StarvedMachineIsReportedSeparately) {
  const Report row = run_trial({.starved_percent = 80});
  EXPECT_LT(row["longest_write_ms"], 20);
  EXPECT_GT(row["longest_with_starved_ms"], 20);
}

TEST_F(AdverseCaseTest, FullSizeLimitKeepsALargeDirectoryOnOneShard) {
  const auto replay = run_warmup({.has_full_size_limit = true}, 26'000);
  SimulatedCluster& cluster = replay->get_cluster();
  const std::string directory = get_burst_root({.project_count = 2}, 0);
  EXPECT_EQ(cluster.fetch_owners(cluster.fetch_subtree_range(directory)).size(), 1);
}

TEST(TrialRunnerTest, SelectsTheMedianAndTheWorstOfEachFigure) {
  const Report report = run_trials(3, 2, [](uint32_t trial) {
    return Report{{"rising", trial}, {"relief", trial == 0 ? Report() : Report(10 - trial)}};
  });
  EXPECT_EQ(report["trials"][1], (Report{{"rising", 1}, {"relief", 9}}));
  EXPECT_EQ(report["median_of_trials"], (Report{{"rising", 1}, {"relief", 9}}));
  EXPECT_EQ(report["worst_of_trials"], (Report{{"rising", 2}, {"relief", nullptr}}));
}

TEST(PacketQueueTest, StallsTakeTheirShareOfTheThroughputAndDelayIdlePackets) {
  Random random(1);
  const PacketQueueSettings settings{kMicrosecond, 40, kMillisecond};
  PacketQueue saturated_queue;
  PacketQueue idle_queue;
  saturated_queue.apply_settings(settings, random, 0);
  idle_queue.apply_settings(settings, random, 0);
  Nanoseconds delay_ns = 0;
  for (int count = 0; count < 6'000'000; count += 10)
    delay_ns = saturated_queue.enqueue_packets(0, 10);
  EXPECT_NEAR(delay_ns, 10 * kSecond, 0.5 * kSecond);
  int delayed_count = 0;
  for (Nanoseconds now_ns = 0; now_ns < 100 * kSecond; now_ns += 10 * kMillisecond) {
    delayed_count += idle_queue.enqueue_packets(now_ns, 1) > kMicrosecond;
  }
  EXPECT_NEAR(delayed_count, 4000, 200);
}

}  // namespace
}  // namespace canopy::simulation
