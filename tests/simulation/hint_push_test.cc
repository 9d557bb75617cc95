// Idle clients learn of a burst's split and of a renamed directory without sending a request.
#include <gtest/gtest.h>

#include "simulation/cluster_checks.h"

namespace canopy::simulation {
namespace {

constexpr uint32_t kServerCount = 8;
constexpr uint32_t kBusyClientCount = 400;

class HintPushTest : public testing::Test, public SimulatedCluster {
 protected:
  explicit HintPushTest(bool has_balancer = false) : SimulatedCluster(make_options(has_balancer)) {
    require_success(make_mkdir("/job"));
  }

  static ClusterOptions make_options(bool has_balancer) {
    ClusterOptions options{.server_count = kServerCount, .records_history = false};
    options.server.balancer.is_enabled = has_balancer;
    options.server_cpu.message_ns = 10 * kMicrosecond;
    return options;
  }

  void TearDown() override { verify_cluster(*this); }

  // Uses the idle client's cache for long enough that it subscribes.
  void subscribe_idle_client() {
    for (int count = 0; count < 2; ++count) {
      run_for(kSecond);
      ASSERT_EQ(idle_client.execute_request(make_stat("/job/absent")).error, ENOENT);
    }
  }

  // Gives each of `shard_count` shards a subdirectory of /job, and so grants of its path.
  void spread_job(ShardId shard_count) {
    for (ShardId shard = 1; shard <= shard_count; ++shard) {
      const std::string path = fmt::format("/job/d{}", shard);
      require_success(make_mkdir(path));
      move_subtree(path, shard);
      require_success(make_create(path + "/first"));
    }
  }

  // Returns the number of routing key corrections that the idle client's create needs.
  uint64_t count_corrections(const std::string& path) {
    run_for(100 * kMillisecond);
    const uint64_t previous_count = get_trace_point_count("transaction.corrected_routing_key");
    EXPECT_EQ(idle_client.execute_request(make_create(path)).error, 0);
    return get_trace_point_count("transaction.corrected_routing_key") - previous_count;
  }

  // Sends 50,000 creates/s into `directory` from other caches than the idle client's.
  void run_burst(const std::string& directory, uint32_t create_count) {
    uint32_t finished_count = 0;
    for (uint32_t index = 0; index < create_count; ++index) {
      const auto record_response = [&](const Response& response) {
        EXPECT_EQ(response.error, 0);
        ++finished_count;
      };
      get_client().submit_request(make_create(fmt::format("{}/f{}", directory, index)),
                                  record_response, 1 + index % kBusyClientCount);
      run_for(20 * kMicrosecond);
    }
    ASSERT_TRUE(run_until([&] { return finished_count == create_count; }));
  }

  SimulatedClient& idle_client = add_client();
};

TEST_F(HintPushTest, RenameOfASpreadDirectoryIsPushed) {
  spread_job(4);
  subscribe_idle_client();
  require_success(make_rename("/job", "/renamed"));
  EXPECT_EQ(count_corrections("/renamed/d1/f"), 0);
}

TEST_F(HintPushTest, RenameThatFailsOrConcernsFewShardsIsNotPushed) {
  spread_job(4);
  subscribe_idle_client();
  require_success(make_mkdir("/other"));
  EXPECT_EQ(execute_request(make_rename("/job", "/other", kNoReplace)).error, EEXIST);
  require_success(make_rename("/job/d1", "/other/d1"));
  EXPECT_EQ(count_corrections("/other/d1/f"), 1);
  EXPECT_EQ(get_trace_point_count("hints.pushed"), 0);
}

TEST_F(HintPushTest, PlacementThatManyClientsMispredictIsPushed) {
  spread_job(1);
  require_success(make_symlink("/job", "/link"));
  run_burst("/job", kBusyClientCount);  // A cache's first request accepts no hints.
  subscribe_idle_client();
  run_burst("/link/d1", kBusyClientCount);
  EXPECT_EQ(count_corrections("/link/d1/f"), 0);
}

TEST_F(HintPushTest, SubscriptionIsRenewedAfterAFailover) {
  spread_job(4);
  subscribe_idle_client();
  for (ServerId server = 0; server < kServerCount; ++server) crash_server(server);
  for (ServerId server = 0; server < kServerCount; ++server) restart_server(server);
  ASSERT_TRUE(run_until([&] { return is_healthy(); }));
  run_for(10 * kSecond);
  subscribe_idle_client();
  for (ShardId shard = 1; shard <= 4; ++shard) {
    require_success(make_create(fmt::format("/job/d{}/second", shard)));
  }
  require_success(make_rename("/job", "/renamed"));
  EXPECT_EQ(count_corrections("/renamed/d1/f"), 0);
}

class BurstPushTest : public HintPushTest {
 protected:
  BurstPushTest() : HintPushTest(/*has_balancer=*/true) {}

  void connect_idle_client() {
    // The router forwards a client's first requests to a server, until it has connected.
    idle_client.get_host().post_task(0, [&] {
      for (ServerId server = 0; server < kServerCount; ++server) {
        idle_client.get_host().get_network().open_connection(make_server_node(server),
                                                             TrafficClass::kClient);
      }
    });
  }

  void stat_files() {
    for (int index = 0; index < 32; ++index) {
      ASSERT_EQ(idle_client.execute_request(make_stat(fmt::format("/job/f{}", index))).error, 0);
    }
  }
};

TEST_F(BurstPushTest, IdleClientNeedsNoForwardAfterASplit) {
  subscribe_idle_client();
  connect_idle_client();
  move_subtree("/job", kServerCount - 1);  // An exporter does not push to its own subscribers.
  run_for(kSecond);
  run_burst("/job", 1000);  // Later moves by heat are not pushed.
  run_for(2 * kSecond);
  ASSERT_GT(fetch_owners(fetch_subtree_range("/job")).size(), 2);
  stat_files();
  EXPECT_EQ(idle_client.get_counters().forward_count, 0);
}

TEST_F(BurstPushTest, SubscriberOfTheExporterLearnsALongBurstsRowsFromOneReply) {
  subscribe_idle_client();
  connect_idle_client();
  run_burst("/job", 10'000);
  run_for(2 * kSecond);
  stat_files();
  EXPECT_LE(idle_client.get_counters().forward_count, 2);
}

}  // namespace
}  // namespace canopy::simulation
