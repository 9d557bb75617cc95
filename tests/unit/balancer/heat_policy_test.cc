#include <absl/algorithm/container.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "unit/balancer/model_cluster.h"

namespace canopy {
namespace {

using testing::ElementsAre;

constexpr uint32_t kShardCount = 16;
constexpr double kCapacity = ModelCluster::kCapacity;
constexpr uint64_t kHomeFileCount = 3000;

std::string make_home_path(uint64_t shard, uint64_t file_index) {
  return fmt::format("/home{}/d{}/f{}", shard, file_index / 10, file_index);
}

Traffic make_task_burst(double rate, const std::string& job = "/home0/job") {
  return {rate,
          [job](uint64_t value) { return fmt::format("{}/task{}/f{}", job, value % 500, value); }};
}

Traffic make_flat_burst(double rate, uint64_t name_count = UINT64_MAX) {
  return {rate, [=](uint64_t value) { return fmt::format("/home0/job/f{}", value % name_count); }};
}

Traffic make_tree_walk(const std::string& subtree) {
  Traffic traffic = make_task_burst(kCapacity, subtree);
  traffic.kind = TrafficKind::kPipelined;
  return traffic;
}

uint64_t get_max_served_count(const ModelCluster::Statistics& statistics) {
  return *absl::c_max_element(statistics.served_counts);
}

// Shard N owns the tree /homeN, and the background traffic is even. The parameter is the seed.
class HeatPolicyTest : public testing::TestWithParam<int> {
 protected:
  void start_cluster(double rate_per_shard, uint32_t shard_count = kShardCount) {
    cluster = std::make_unique<ModelCluster>(shard_count, GetParam(), settings);
    for (ShardId shard = 0; shard < shard_count; ++shard) {
      cluster->assign_subtree(fmt::format("/home{}", shard), shard);
      for (uint64_t index = 0; index < kHomeFileCount; ++index)
        cluster->create_entry(make_home_path(shard, index));
    }
    background = {rate_per_shard * shard_count, [=](uint64_t value) {
                    return make_home_path(value % shard_count,
                                          value / shard_count % kHomeFileCount);
                  }};
    ASSERT_EQ(run_for(600, {}).started_exports.size(), 0);
  }

  ModelCluster::Statistics run_for(int duration_ms, const std::vector<Traffic>& bursts) {
    std::vector<Traffic> traffic = {background};
    absl::c_copy(bursts, std::back_inserter(traffic));
    return cluster->run_traffic(duration_ms * kMillisecond, traffic);
  }

  // The shards from `slow_count` on commit in 4 ms.
  void set_commit_latencies(ShardId slow_count, int slow_ms) {
    for (ShardId shard = 0; shard < kShardCount; ++shard)
      cluster->set_commit_latency(shard, (shard < slow_count ? slow_ms : 4) * kMillisecond);
  }

  std::set<ShardId> list_job_owners() {
    return cluster->list_owners(make_subtree_range("/home0/job"));
  }

  BalancerSettings settings{.merge_row_count = 100};
  std::unique_ptr<ModelCluster> cluster;
  Traffic background;
};

class SlowShardTest : public HeatPolicyTest {};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowShardTest, testing::Range(1, 13));

TEST_P(SlowShardTest, SlowShardsShedTheirPartOfAnEvenLoadOnce) {
  start_cluster(6000);
  set_commit_latencies(/*slow_count=*/0, /*slow_ms=*/4);
  EXPECT_EQ(run_for(1000, {}).started_exports.size(), 0);
  set_commit_latencies(/*slow_count=*/4, /*slow_ms=*/10);
  const auto exports = run_for(2000, {}).started_exports;
  for (const Export& migration : exports) EXPECT_GE(migration.importer, 4);
  const auto settled = run_for(2000, {});
  EXPECT_EQ(settled.started_exports.size(), 0);
  for (ShardId shard = 0; shard < 4; ++shard) EXPECT_LE(settled.served_counts[shard], 2 * 4200);
  EXPECT_LE(get_max_served_count(settled), 2 * 9000);
}

TEST_P(SlowShardTest, SmallOrBriefRiseOfTheCommitLatencyCausesNoMigration) {
  start_cluster(6000);
  set_commit_latencies(/*slow_count=*/4, /*slow_ms=*/5);
  EXPECT_EQ(run_for(2000, {}).started_exports.size(), 0);
  cluster->set_commit_latency(8, 20 * kMillisecond);
  EXPECT_EQ(run_for(40, {}).started_exports.size(), 0);
  cluster->set_commit_latency(8, 4 * kMillisecond);
  EXPECT_EQ(run_for(1000, {}).started_exports.size(), 0);
}

TEST_P(SlowShardTest, HotNameLeavesASlowShardOnce) {
  start_cluster(3000);
  const Traffic hot_name = make_flat_burst(30'000, 1);
  const auto find_owner = [&] {
    return cluster->get_range_map().find_owner(make_test_key("/home0/job/f0")).shard;
  };
  set_commit_latencies(/*slow_count=*/0, /*slow_ms=*/4);
  run_for(1500, {hot_name});
  EXPECT_EQ(find_owner(), 0);
  set_commit_latencies(/*slow_count=*/4, /*slow_ms=*/10);
  run_for(1500, {hot_name});
  const ShardId importer = find_owner();
  EXPECT_GE(importer, 4);
  cluster->set_commit_latency(importer, 10 * kMillisecond);
  run_for(2000, {hot_name});
  EXPECT_EQ(find_owner(), importer);
}

TEST_P(SlowShardTest, OwnerOfAHotNameShedsItsOtherLoadOnASlowNetwork) {
  start_cluster(6000);
  cluster->get_balancer(0).record_distant_client();
  const Traffic hot_name = make_flat_burst(24'000, 1);
  run_for(1000, {hot_name});
  EXPECT_LE(get_max_served_count(run_for(1000, {hot_name})), 27'000);
}

TEST_P(HeatPolicyTest, SlowNetworkKeepsAnEvenLoadAndShedsAModerateExcess) {
  start_cluster(6000);
  for (ShardId shard = 0; shard < kShardCount; ++shard)
    cluster->get_balancer(shard).record_distant_client();
  EXPECT_EQ(run_for(1000, {}).started_exports.size(), 0);
  EXPECT_GT(run_for(1000, {make_task_burst(4800)}).started_exports.size(), 0);
}

TEST_P(HeatPolicyTest, SplitsTripleCapacityToFullWidthInOneDecision) {
  start_cluster(6000);
  const Nanoseconds onset_ns = cluster->get_time_ns();
  const auto onset = run_for(200, {make_task_burst(3 * kCapacity)});
  std::set<ShardId> importers;
  for (const Export& migration : onset.started_exports) {
    if (migration.started_ns <= onset_ns + 15 * kMillisecond) importers.insert(migration.importer);
  }
  EXPECT_GE(importers.size(), 9);
  EXPECT_LE(onset.max_latency_ns, 50 * kMillisecond);
  EXPECT_LE(run_for(100, {make_task_burst(3 * kCapacity)}).max_latency_ns, 2 * kMillisecond);
}

TEST_P(HeatPolicyTest, SpreadsBurstWithoutDividingTasks) {
  start_cluster(6000);
  run_for(25, {make_task_burst(50'000)});
  EXPECT_GE(list_job_owners().size(), 6);
  run_for(1000, {make_task_burst(50'000)});
  const auto settled = run_for(1000, {make_task_burst(50'000)});
  EXPECT_EQ(settled.started_exports.size(), 0);
  EXPECT_LE(get_max_served_count(settled), 25'000);
  for (int task = 0; task < 500; ++task) {
    const std::string path = fmt::format("/home0/job/task{}", task);
    EXPECT_EQ(cluster->list_owners({make_test_key(path), make_subtree_range(path).end}).size(), 1);
  }
}

TEST_P(HeatPolicyTest, FormerImporterSplitsALaterBurstOfItsEarlierRate) {
  start_cluster(6000, 4);
  run_for(700, {make_task_burst(40'000)});
  run_for(1200, {});
  run_for(700, {make_task_burst(18'000, "/home3/job")});
  EXPECT_GT(cluster->list_owners(make_subtree_range("/home3/job")).size(), 1);
}

TEST_P(HeatPolicyTest, SplitsPopulatedFlatDirectory) {
  settings.max_range_record_count = 100'000;  // As in a large namespace: only heat splits it.
  start_cluster(6000);
  for (int index = 0; index < 80'000; ++index)
    cluster->create_entry(fmt::format("/home0/job/old{}", index));
  EXPECT_LE(run_for(400, {make_flat_burst(3 * kCapacity)}).max_latency_ns, 300 * kMillisecond);
  EXPECT_LE(run_for(100, {make_flat_burst(3 * kCapacity)}).max_latency_ns, 10 * kMillisecond);
}

TEST_P(HeatPolicyTest, SplitsFlatDirectoryAboveTheSizeLimit) {
  start_cluster(6000);
  for (int index = 0; index < 80'000; ++index)
    cluster->create_entry(fmt::format("/home0/job/old{}", index));
  EXPECT_LE(run_for(500, {make_flat_burst(3 * kCapacity)}).max_latency_ns, 300 * kMillisecond);
  EXPECT_LE(run_for(500, {make_flat_burst(3 * kCapacity)}).max_latency_ns, 10 * kMillisecond);
}

TEST_P(HeatPolicyTest, DividesALargeDirectoryOnlyWhileItIsInUse) {
  start_cluster(6000);
  for (int index = 0; index < 10'000; ++index)
    cluster->create_entry(fmt::format("/home0/job/old{}", index));
  Traffic creates = make_flat_burst(100);
  creates.kind = TrafficKind::kDistinctWriters;
  EXPECT_EQ(run_for(1000, {creates}).started_exports.size(), 0);
  creates.rate = 2000;
  run_for(1000, {creates});
  EXPECT_THAT(list_job_owners().size(), testing::AllOf(testing::Ge(4), testing::Le(6)));
  EXPECT_EQ(run_for(1000, {creates}).started_exports.size(), 0);
}

TEST_P(HeatPolicyTest, SpreadsSlowBurstInSmallIdleCluster) {
  start_cluster(10, 3);
  run_for(700, {make_task_burst(2000)});
  const auto settled = run_for(5000, {make_task_burst(2000)});
  EXPECT_LE(get_max_served_count(settled), 5 * 1200);
  EXPECT_EQ(settled.started_exports.size(), 0);
}

TEST_P(HeatPolicyTest, SplitAvoidsBackupsAndDoesNotCascadeInLargeIdleCluster) {
  start_cluster(10, 64);
  run_for(3000, {make_task_burst(30'000)});
  EXPECT_THAT(list_job_owners().size(), testing::AllOf(testing::Ge(6), testing::Le(16)));
  EXPECT_THAT(list_job_owners(), testing::Not(testing::Contains(testing::AnyOf(1, 2))));
}

TEST_P(HeatPolicyTest, SimultaneousBurstsDoNotOverloadOneImporter) {
  start_cluster(2000);
  std::vector<Traffic> bursts;
  for (const int shard : {0, 4, 8, 12})
    bursts.push_back(make_task_burst(60'000, fmt::format("/home{}/job", shard)));
  run_for(30, bursts);
  EXPECT_LE(get_max_served_count(run_for(100, bursts)), 4500);
}

TEST_P(HeatPolicyTest, DividesSmallDirectoryOnlyWhenSaturated) {
  start_cluster(3000);
  EXPECT_EQ(run_for(1000, {make_flat_burst(50'000, 1)}).started_exports.size(), 0);
  run_for(1000, {make_flat_burst(50'000, 4)});
  EXPECT_EQ(list_job_owners().size(), 1);
  run_for(1000, {make_flat_burst(2 * kCapacity, 4)});
  const auto settled = run_for(1000, {make_flat_burst(2 * kCapacity, 4)});
  EXPECT_LE(get_max_served_count(settled), 0.6 * kCapacity);
  EXPECT_EQ(settled.started_exports.size(), 0);
}

TEST_P(HeatPolicyTest, BacklogAfterStallCausesNoMigration) {
  start_cluster(10'000, 8);
  for (const int stall_ms : {10, 30, 100, 200, 400}) {
    cluster->stall_shard(3, stall_ms * kMillisecond);
    EXPECT_EQ(run_for(stall_ms + 600, {}).started_exports.size(), 0) << "stall_ms=" << stall_ms;
  }
}

TEST_P(HeatPolicyTest, SteadyLoadSettlesFromOneOwner) {
  start_cluster(1);
  cluster = std::make_unique<ModelCluster>(kShardCount, GetParam());
  background.rate = 100'000;
  run_for(2000, {});
  const auto settled = run_for(3000, {});
  EXPECT_EQ(settled.started_exports.size(), 0);
  EXPECT_LE(get_max_served_count(settled), 2.5 * 3 * background.rate / kShardCount);
}

TEST_P(HeatPolicyTest, PulsingBurstStaysSpread) {
  start_cluster(3000);
  run_for(200, {make_task_burst(50'000)});
  uint64_t moved_record_count = 0;
  for (int pulse = 0; pulse < 8; ++pulse) {
    moved_record_count += run_for(400, {}).moved_record_count;
    const auto statistics = run_for(200, {make_task_burst(50'000)});
    moved_record_count += statistics.moved_record_count;
    // Twice the rate of a shard with an eighth of the burst, for 0.2 s.
    EXPECT_LE(get_max_served_count(statistics), 3700) << "pulse=" << pulse;
  }
  EXPECT_LE(moved_record_count, 30'000);  // Of 80,000 created.
}

TEST_P(HeatPolicyTest, IgnoresTreeWalkAndStillSplitsPipelinedBurst) {
  start_cluster(1000, 8);
  const auto walk_subtrees = [&](int first_index, int end_index) {
    size_t export_count = 0;
    for (int index = first_index; index < end_index; ++index) {
      const std::string subtree = fmt::format("/home{}/walk{}", index % 8, index);
      export_count += absl::c_count_if(
          run_for(30, {make_tree_walk(subtree)}).started_exports,
          [](const Export& migration) { return migration.reason == MoveReason::kHeat; });
    }
    return export_count;
  };
  EXPECT_EQ(walk_subtrees(0, 100), 0);
  Traffic burst = make_task_burst(3 * kCapacity);
  burst.kind = TrafficKind::kPipelined;
  EXPECT_LE(run_for(500, {burst}).max_latency_ns, 300 * kMillisecond);
  EXPECT_GE(list_job_owners().size(), 6);
}

TEST_P(HeatPolicyTest, TreeWalkDoesNotDelayBurstOfDistinctClients) {
  start_cluster(1000, 8);
  for (int index = 0; index < 32; ++index) {
    run_for(30, {make_tree_walk(fmt::format("/home{}/walk{}", index % 8, index))});
  }
  run_for(30, {make_task_burst(3 * kCapacity)});
  EXPECT_GE(list_job_owners().size(), 4);
}

TEST_P(HeatPolicyTest, RiseOfAllLoadCausesNoMigration) {
  start_cluster(100);
  background = {kShardCount * kCapacity / 2, [](uint64_t value) {
                  return fmt::format("/home{}/job/task{}/f", value % kShardCount, value % 8001);
                }};
  EXPECT_EQ(run_for(300, {}).started_exports.size(), 0);
}

TEST_P(HeatPolicyTest, KeepsSmallDirectoryWithRarelyUsedSubdirectoryWhole) {
  start_cluster(3000);
  const Traffic traffic{50'000, [](uint64_t value) {
                          return fmt::format("/home0/job/{}f{}", value % 31 == 0 ? "work/" : "",
                                             value % 10);
                        }};
  run_for(1000, {traffic});
  EXPECT_EQ(list_job_owners().size(), 1);
}

TEST_P(HeatPolicyTest, ExportsNothingToUnresponsiveShard) {
  start_cluster(3000, 8);
  cluster->stall_shard(5, 10 * kSecond);
  run_for(25, {make_task_burst(3 * kCapacity)});
  EXPECT_GE(list_job_owners().size(), 4);
  EXPECT_FALSE(list_job_owners().contains(5));
}

TEST_P(HeatPolicyTest, SplitsAlthoughRepliesQueueLongerThanTheOfferTimeout) {
  start_cluster(3000);
  cluster->set_message_delay(0, 2 * settings.report_window_ns);
  run_for(300, {make_task_burst(3 * kCapacity)});
  EXPECT_GE(list_job_owners().size(), 4);
}

TEST_P(HeatPolicyTest, NeverExportsPinnedKeys) {
  start_cluster(3000);
  cluster->pin_subtree("/home0/job");
  run_for(300, {make_task_burst(kCapacity), make_task_burst(kCapacity, "/home0/other")});
  EXPECT_THAT(list_job_owners(), ElementsAre(0));
  EXPECT_GE(cluster->list_owners(make_subtree_range("/home0/other")).size(), 4);
}

TEST_P(HeatPolicyTest, OperatorMoveHoldsUntilOverload) {
  start_cluster(3000);
  cluster->get_balancer(0).record_operator_move(make_subtree_range("/home0/job"));
  run_for(1500, {make_task_burst(kCapacity / 2)});
  EXPECT_THAT(list_job_owners(), ElementsAre(0));
  cluster->stall_shard(0, 150 * kMillisecond);
  run_for(1000, {make_task_burst(kCapacity / 2)});
  EXPECT_THAT(list_job_owners(), ElementsAre(0));
  run_for(700, {make_task_burst(1.2 * kCapacity)});
  EXPECT_GE(list_job_owners().size(), 4);
}

TEST_P(HeatPolicyTest, ProcessWithTwoShardsShedsLoad) {
  start_cluster(0.55 * kCapacity, 8);
  cluster->colocate_shard(3, 4);
  run_for(1200, {});
  const auto settled = run_for(500, {});
  EXPECT_LE(settled.served_counts[3] + settled.served_counts[4], 0.9 * kCapacity / 2);
  EXPECT_LE(settled.max_latency_ns, 10 * kMillisecond);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HeatPolicyTest, testing::Range(1, 13));

TEST(LoadGossipTest, MessagesPerShardAreBoundedInLargeCluster) {
  constexpr uint64_t kLargeShardCount = 1000;
  ModelCluster cluster(kLargeShardCount, 1);
  const uint64_t startup_count = BalancerSettings().max_peer_count + 2;
  EXPECT_LE(cluster.run_traffic(kSecond, {}).message_count, startup_count * kLargeShardCount);
  const auto idle = cluster.run_traffic(3 * kSecond, {});
  EXPECT_LE(idle.message_count, 3 * kLargeShardCount);
  EXPECT_LE(idle.turn_count, 3 * 5 * kLargeShardCount);
}

class DividedDirectoryTest : public HeatPolicyTest {};

TEST_P(DividedDirectoryTest, BurstMovesNothingInADirectoryThatIsSpreadBySize) {
  settings.max_range_record_count = 4000;
  start_cluster(6000);
  for (int index = 0; index < 160'000; ++index)
    cluster->create_entry(fmt::format("/home0/job/old{}", index));
  run_for(3000, {});
  ASSERT_EQ(list_job_owners().size(), kShardCount);
  Traffic creates = make_flat_burst(2 * kCapacity);
  creates.kind = TrafficKind::kDistinctWriters;
  const auto onset = run_for(100, {creates});
  EXPECT_EQ(onset.moved_record_count, 0);
  EXPECT_LE(onset.max_latency_ns, 5 * kMillisecond);
}

INSTANTIATE_TEST_SUITE_P(Seeds, DividedDirectoryTest, testing::Range(0, 2));

}  // namespace
}  // namespace canopy
