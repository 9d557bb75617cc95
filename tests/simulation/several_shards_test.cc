// Servers that are the preferred primaries of several shards each.
#include <gmock/gmock.h>

#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using ::testing::UnorderedElementsAreArray;

class SeveralShardsTest : public OperatorFixture {
 protected:
  void start_with_shards(uint32_t server_count, uint32_t shards_per_server) {
    options.shards_per_server = shards_per_server;
    options.server.balancer.is_enabled = false;
    start_with_client(server_count);
  }

  std::vector<ServerId> list_preferred_primaries() const {
    std::vector<ServerId> servers;
    for (const ShardEntry& entry : cluster->get_cluster_map().shards)
      servers.push_back(entry.preferred_members.front());
    return servers;
  }

  // Indexed by ServerId.
  std::vector<int> count_primaries() const {
    std::vector<int> counts(cluster->get_server_count());
    for (const ShardEntry& entry : cluster->get_cluster_map().shards) ++counts[entry.primary];
    return counts;
  }

  void create_file_on_each_shard() {
    for (ShardId shard = 0; shard < cluster->get_shard_count(); ++shard) {
      const std::string directory = fmt::format("/{}", shard);
      cluster->require_success(make_request(Operation::kMkdir, directory));
      cluster->move_subtree(directory, shard);
      cluster->require_success(make_request(Operation::kCreate, directory + "/file"));
    }
  }

  void expect_file_on_each_shard() {
    for (ShardId shard = 0; shard < cluster->get_shard_count(); ++shard)
      EXPECT_THAT(cluster->list_directory(fmt::format("/{}", shard)), ElementsAre("file"));
  }

  void wait_for_health() {
    ASSERT_TRUE(cluster->run_until([&] { return cluster->is_healthy(); }));
  }

  void restart_without_map() {
    lose_etcd_data();
    for (ServerId server = 0; server < cluster->get_server_count(); ++server)
      cluster->restart_server(server);
    cluster->run_for(3 * kSecond);
    client.emplace(cluster->add_client().make_blocking_client());
  }

  auto is_refused_with(const std::string& text) {
    return ThrowsMessage<std::runtime_error>(HasSubstr(text));
  }
};

TEST_F(SeveralShardsTest, ShardsOfOneServerShareItsTwoBackupServers) {
  start_with_shards(4, 3);
  EXPECT_THAT(list_preferred_primaries(), ElementsAre(0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3));
  const ClusterMap map = cluster->get_cluster_map();
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    EXPECT_THAT(map.shards[shard].members,
                UnorderedElementsAreArray({shard % 4, (shard + 1) % 4, (shard + 2) % 4}));
  }
}

TEST_F(SeveralShardsTest, BackupServersDivideTheShardsOfAFailedServerUntilItReturns) {
  start_with_shards(4, 4);
  create_file_on_each_shard();
  cluster->crash_server(0);
  cluster->run_for(200 * kMillisecond);
  EXPECT_THAT(count_primaries(), ElementsAre(0, 6, 6, 4));
  expect_file_on_each_shard();
  cluster->restart_server(0);
  cluster->run_for(3 * kSecond);
  EXPECT_THAT(count_primaries(), Each(4));
}

TEST_F(SeveralShardsTest, AddedServerGetsAsManyShardsAndReplicasAsTheOthers) {
  start_with_shards(3, 2);
  cluster->add_server();
  cluster->run_for(20 * kSecond);
  EXPECT_THAT(list_preferred_primaries(), ElementsAre(0, 1, 2, 0, 1, 2, 3, 3));
  std::vector<int> replica_counts(4);
  for (const ShardEntry& entry : cluster->get_cluster_map().shards) {
    for (const ServerId member : entry.members) ++replica_counts[member];
  }
  EXPECT_THAT(replica_counts, Each(6));
}

TEST_F(SeveralShardsTest, ResizeAddsShardsAlsoForAStoppedDrainedServer) {
  start_with_shards(4, 1);
  drain_server(*client, 1);
  cluster->crash_server(1);
  cluster->run_for(5 * kSecond);
  set_shards_per_server(*client, 2);
  EXPECT_THAT(list_preferred_primaries(), ElementsAre(0, 1, 2, 3, 0, 1, 2, 3));
  create_file_on_each_shard();
  cluster->restart_server(1);
  undrain_server(*client, 1);
  cluster->run_for(10 * kSecond);
  EXPECT_THAT(count_primaries(), Each(2));
  expect_file_on_each_shard();
}

TEST_F(SeveralShardsTest, ResizeRefusesALowerOrInvalidCountAndAcceptsTheCurrentOne) {
  start_with_shards(3, 2);
  EXPECT_THAT([&] { set_shards_per_server(*client, 1); }, is_refused_with("none can be removed"));
  for (const uint32_t count : {0U, kMaxShardsPerServer + 1})
    EXPECT_THAT([&] { set_shards_per_server(*client, count); }, is_refused_with("expected 1 to"));
  set_shards_per_server(*client, 2);
  EXPECT_EQ(cluster->get_shard_count(), 6);
}

TEST_F(SeveralShardsTest, RebuiltMapHasTheSamePreferredPrimaries) {
  start_with_shards(3, 2);
  cluster->add_server();
  cluster->run_for(20 * kSecond);
  set_shards_per_server(*client, 3);
  create_file_on_each_shard();
  const std::vector<ServerId> expected_primaries = list_preferred_primaries();
  restart_without_map();
  call_controller(*client, RebuildMap{4});
  wait_for_health();
  EXPECT_EQ(list_preferred_primaries(), expected_primaries);
  expect_file_on_each_shard();
}

// In each turn, the messages of the first shards exceed the window of the shared connection.
TEST_F(SeveralShardsTest, EveryShardFencesOverACongestedConnection) {
  options.server.replication.window_bytes = 20;
  options.network.socket_buffer_size = 0;
  start_with_shards(3, 4);
  create_file_on_each_shard();
  for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
  for (const ServerId server : {0, 1, 2}) cluster->restart_server(server);
  wait_for_health();
  expect_file_on_each_shard();
}

TEST_F(SeveralShardsTest, ReportOfALostMapCountsServersAndNotShards) {
  start_with_shards(4, 2);
  restart_without_map();
  cluster->crash_server(3);
  cluster->run_for(5 * kSecond);
  EXPECT_THAT(cluster->find_server(0)->get_status().problem,
              HasSubstr("(3 servers run, and the cluster has at least 4)"));
  cluster->restart_server(3);
  cluster->run_for(kSecond);
  call_controller(*client, RebuildMap{4});
  wait_for_health();
}

TEST_F(SeveralShardsTest, RebuildRefusesAServerCountThatOmitsAStoppedServer) {
  start_with_shards(4, 3);
  restart_without_map();
  cluster->crash_server(3);
  cluster->run_for(5 * kSecond);
  EXPECT_THAT([&] { call_controller(*client, RebuildMap{3}); },
              is_refused_with("so the cluster has more than 3 servers"));
  cluster->restart_server(3);
  cluster->run_for(kSecond);
  call_controller(*client, RebuildMap{4});
  wait_for_health();
}

}  // namespace
}  // namespace canopy::simulation
