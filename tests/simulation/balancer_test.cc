// The balancer with the production servers and clients.
#include <absl/algorithm/container.h>
#include <gmock/gmock.h>

#include <set>

#include "client/tree_query.h"
#include "simulation/cluster_checks.h"

namespace canopy::simulation {
namespace {

constexpr uint32_t kServerCount = 8;
constexpr uint32_t kDirectoryCount = 64;
constexpr uint32_t kLogicalClientCount = 200;
constexpr BalancerSettings kWithoutBurstPolicy{.burst_write_count = UINT32_MAX};
constexpr BalancerSettings kWithoutHeatPolicy{.min_hot_rate = 1e6};

// The requests of one task, which run one after another.
using MakeTask = std::function<std::vector<Request>(const std::string& root, uint64_t index)>;

std::string make_nested_path(const std::string& root, uint64_t index) {
  return fmt::format("{}/d{}/f{}", root, index % kDirectoryCount, index);
}

std::vector<Request> make_flat_task(const std::string& root, uint64_t index) {
  return {make_create(fmt::format("{}/f{}", root, index))};
}

std::vector<Request> make_nested_task(const std::string& root, uint64_t index) {
  return {make_create(make_nested_path(root, index))};
}

std::vector<Request> make_directory_task(const std::string& root, uint64_t index) {
  const std::string directory = fmt::format("{}/task{}", root, index);
  return {make_mkdir(directory), make_create(directory + "/a"), make_create(directory + "/b")};
}

std::vector<Request> make_rename_task(const std::string& root, uint64_t index) {
  const std::string path = make_nested_path(root, index);
  return {make_create(path + ".tmp"), make_rename(path + ".tmp", path)};
}

std::vector<Request> make_link_task(const std::string& root, uint64_t index) {
  const std::string path = make_nested_path(root, index);
  return {make_link(fmt::format("{}/reference{}", root, index % 4), path), make_unlink(path)};
}

class BalancerTest : public testing::Test {
 protected:
  void start_cluster(const BalancerSettings& settings = {},
                     Nanoseconds message_ns = 10 * kMicrosecond) {
    ClusterOptions options{.server_count = kServerCount, .seed = seed, .records_history = false};
    options.server.balancer = settings;
    options.server.work = work_limits;
    options.server_cpu.message_ns = message_ns;
    cluster.emplace(options);
  }

  void TearDown() override { verify_cluster(*cluster); }

  void create_tree(const std::string& root) {
    cluster->require_success(make_mkdir(root));
    for (uint32_t index = 0; index < kDirectoryCount; ++index) {
      cluster->require_success(make_mkdir(fmt::format("{}/d{}", root, index)));
      if (index < 4)
        cluster->require_success(make_create(fmt::format("{}/reference{}", root, index)));
    }
  }

  void submit_requests(std::vector<Request> requests, uint32_t logical_client) {
    if (requests.empty()) {
      ++finished_task_count;
      return;
    }
    const Request request = requests.front();
    requests.erase(requests.begin());
    cluster->get_client().submit_request(
        request,
        [=, this](const Response& response) {
          EXPECT_EQ(response.error, 0) << request.location.path;
          submit_requests(requests, logical_client);
        },
        logical_client);
  }

  // Starts `rate` tasks per second for `duration_ms`, and waits for them.
  void run_tasks(const MakeTask& make_task, const std::string& root, int rate, int duration_ms) {
    for (int count = rate * duration_ms / 1000; count > 0; --count, ++started_task_count) {
      submit_requests(make_task(root, started_task_count),
                      started_task_count % kLogicalClientCount);
      cluster->run_for(kSecond / rate);
    }
    ASSERT_TRUE(cluster->run_until([&] { return finished_task_count == started_task_count; }));
  }

  // Indexed by ShardId.
  std::vector<uint64_t> fetch_values(const std::function<uint64_t(const ShardStatus&)>& get_value) {
    std::vector<uint64_t> values(kServerCount);
    for (ShardId shard = 0; shard < kServerCount; ++shard)
      values[shard] = get_value(cluster->fetch_shard_status(shard));
    return values;
  }

  std::vector<uint64_t> fetch_counters(uint64_t ShardCounters::*counter) {
    return fetch_values([&](const ShardStatus& status) { return status.counters.*counter; });
  }

  std::vector<ShardId> fetch_subtree_owners(const std::string& path) {
    return cluster->fetch_owners(cluster->fetch_subtree_range(path));
  }

  std::optional<SimulatedCluster> cluster;
  WorkLimits work_limits;
  uint64_t seed = 1;
  uint64_t started_task_count = 0;
  uint64_t finished_task_count = 0;
};

// This server needs 13 ms for the accesses of one short window; it evaluates again 16 ms later.
TEST_F(BalancerTest, SlowServerSplitsANewDirectoryInItsFirstEvaluation) {
  start_cluster(kWithoutBurstPolicy, /*message_ns=*/25 * kMicrosecond);
  cluster->require_success(make_mkdir("/job"));
  run_tasks(make_flat_task, "/job", 200, 1000);  // Fills each client's location cache.
  cluster->get_scheduler().schedule_after(25 * kMillisecond, [this] {
    EXPECT_GT(cluster->get_trace_point_count("balancer.sent_offers"), 0);
  });
  run_tasks(make_flat_task, "/job", 100'000, 50);
}

// A query reads each entry once, which costs much less than moving it.
TEST_F(BalancerTest, TreeQueriesMoveNoRecordOfTheScannedDirectory) {
  constexpr uint64_t kFileCount = 20'000;  // Below the size limit.
  work_limits.turn_bytes = 64 << 10;       // As many slices as in a directory of 320,000 files.
  start_cluster();
  cluster->get_client().execute_admin_request(0, SetBalancerPaused{true});
  cluster->require_success(make_mkdir("/large"));
  run_tasks(make_flat_task, "/large", kFileCount, 1000);
  cluster->run_for(2 * kSecond);
  cluster->get_client().execute_admin_request(0, SetBalancerPaused{false});

  BlockingClient client = cluster->add_client().make_blocking_client();
  const Nanoseconds end_ns = cluster->get_now_ns() + kSecond;
  while (cluster->get_now_ns() < end_ns) {
    const TreeUsage usage = measure_usage(
        client, {}, "/large", {}, UsageGrouping::kNone,
        [](const std::string& path, int error) { ADD_FAILURE() << path << ": error=" << error; });
    ASSERT_EQ(usage.total.file_count, kFileCount);
  }
  EXPECT_THAT(fetch_counters(&ShardCounters::exported_record_count), testing::Each(0));
}

class BurstKindTest : public BalancerTest, public testing::WithParamInterface<MakeTask> {};

TEST_P(BurstKindTest, SpreadsBurstAndThenStopsMigrating) {
  start_cluster();
  create_tree("/job");
  run_tasks(GetParam(), "/job", 10'000, 150);
  EXPECT_GE(fetch_subtree_owners("/job").size(), 4);

  run_tasks(GetParam(), "/job", 10'000, 2000);
  const auto export_counts = fetch_counters(&ShardCounters::export_count);
  auto operation_counts = fetch_counters(&ShardCounters::operation_count);
  run_tasks(GetParam(), "/job", 10'000, 1000);
  EXPECT_EQ(fetch_counters(&ShardCounters::export_count), export_counts);
  absl::c_transform(fetch_counters(&ShardCounters::operation_count), operation_counts,
                    operation_counts.begin(), std::minus());
  EXPECT_THAT(operation_counts,
              testing::Each(testing::Le(absl::c_accumulate(operation_counts, 0) / 3)));
}

INSTANTIATE_TEST_SUITE_P(Kinds, BurstKindTest,
                         testing::Values(make_flat_task, make_nested_task, make_directory_task,
                                         make_rename_task, make_link_task));

TEST_F(BalancerTest, RenamesInsideDirectoriesStayLocalAfterSplit) {
  start_cluster();
  create_tree("/job");
  run_tasks(make_rename_task, "/job", 10'000, 300);
  const auto cross_shard_counts = fetch_counters(&ShardCounters::cross_shard_count);
  run_tasks(make_rename_task, "/job", 10'000, 200);
  EXPECT_EQ(fetch_counters(&ShardCounters::cross_shard_count), cross_shard_counts);
  EXPECT_GE(fetch_subtree_owners("/job").size(), 4);
}

class LinkedInodeTest : public BalancerTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kInodeCount = 4;

  LinkedInodeTest() { seed = GetParam(); }

  static std::string make_target_path(uint64_t index) {
    return fmt::format("/genome/reference{}", index % kInodeCount);
  }

  uint64_t count_splits() const {
    return cluster->get_trace_point_count("balancer.split_by_burst") +
           cluster->get_trace_point_count("balancer.split_by_heat");
  }

  // Creates `rate` links per second in /job to the inodes in /genome.
  void run_until_first_split(BalancerSettings settings, int rate) {
    settings.small_record_count = 1;
    start_cluster(settings);
    create_tree("/job");
    create_tree("/genome");
    const auto make_task = [](const std::string& root, uint64_t index) {
      const std::string path = make_nested_path(root, index);
      return std::vector{make_link(make_target_path(index), path), make_stat(path),
                         make_unlink(path)};
    };
    for (int step = 0; step < 100 && count_splits() == 0; ++step) {
      run_tasks(make_task, "/job", rate, 10);
    }
    cluster->run_for(100 * kMillisecond);  // Finishes the exports.
    EXPECT_EQ(count_splits(), 1);
  }

  size_t count_inode_owners() {
    std::set<ShardId> owners;
    for (size_t index = 0; index < kInodeCount; ++index) {
      const KeyRange slot = cluster->fetch_entry_range(make_target_path(index));
      owners.insert(cluster->fetch_owners(slot).front());
    }
    return owners.size();
  }
};

TEST_P(LinkedInodeTest, FirstSplitByBurstSeparatesAllInodes) {
  run_until_first_split(kWithoutHeatPolicy, 10'000);
  EXPECT_EQ(count_inode_owners(), kInodeCount);
}

// With this rate and window, the plan selects only the inodes, so each fills one importer's quota.
TEST_P(LinkedInodeTest, FirstSplitByHeatSeparatesAllInodes) {
  BalancerSettings settings = kWithoutBurstPolicy;
  settings.short_window_access_count = 2048;
  run_until_first_split(settings, 3000);
  EXPECT_EQ(count_inode_owners(), kInodeCount);
}

// If the plan also selects ranges of /job, an importer's quota can fit two inodes.
TEST_P(LinkedInodeTest, FirstSplitByEitherPolicyDividesInodes) {
  run_until_first_split({}, 10'000);
  EXPECT_GE(count_inode_owners(), kInodeCount / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LinkedInodeTest, testing::Range<uint64_t>(1, 9));

TEST_F(BalancerTest, ImportersByHeatGetAncestorGrantsWithTheirHandoffs) {
  start_cluster(kWithoutBurstPolicy);
  create_tree("/job");
  run_tasks(make_directory_task, "/job", 200'000, 40);
  EXPECT_GT(cluster->get_trace_point_count("grant.accepted_offer"), 0);
}

TEST_F(BalancerTest, PinSurvivesFailoverAndEndsWithUnpin) {
  start_cluster({.max_range_record_count = 500});
  create_tree("/job");
  const Pin pin{cluster->fetch_subtree_range("/job"), "/job"};
  cluster->get_client().execute_admin_request(0, SetPin{pin, true});
  run_tasks(make_nested_task, "/job", 10'000, 300);
  cluster->crash_server(0);
  run_tasks(make_nested_task, "/job", 10'000, 700);
  cluster->restart_server(0);
  EXPECT_THAT(fetch_subtree_owners("/job"), testing::ElementsAre(0));

  cluster->get_client().execute_admin_request(0, SetPin{pin, false});
  run_tasks(make_nested_task, "/job", 10'000, 700);
  EXPECT_GE(fetch_subtree_owners("/job").size(), 4);
}

TEST_F(BalancerTest, SpreadsSlowlyGrowingDirectoryBySize) {
  start_cluster({.max_range_record_count = 200});
  create_tree("/job");
  run_tasks(make_flat_task, "/job", 500, 12'000);
  EXPECT_EQ(cluster->get_trace_point_count("balancer.split_by_heat"), 0);
  EXPECT_THAT(fetch_values([](const ShardStatus& status) {
                return status.record_counts[static_cast<size_t>(Table::kEntry)];
              }),
              testing::Each(testing::Le(1.5 * 6000 / kServerCount)));
}

TEST_F(BalancerTest, RangeMapStaysBoundedUnderMovingHotSpots) {
  const BalancerSettings settings{.merge_row_count = 4, .merge_hold_ns = kSecond};
  start_cluster(settings);
  for (int job = 0; job < 30; ++job) {
    const std::string root = fmt::format("/job{}", job);
    cluster->require_success(make_mkdir(root));
    run_tasks(make_flat_task, root, 10'000, 120);
    ASSERT_GE(fetch_subtree_owners(root).size(), 4) << root;
    cluster->run_for(kSecond);
  }
  cluster->run_for(5 * kSecond);
  EXPECT_THAT(fetch_values([](const ShardStatus& status) { return status.owned_rows.size(); }),
              testing::Each(testing::Le(settings.merge_row_count)));
}

}  // namespace
}  // namespace canopy::simulation
