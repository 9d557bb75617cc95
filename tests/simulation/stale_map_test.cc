// A client's first cluster map comes from a server that is partitioned from the cluster.
#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

using StaleMapTest = OperatorFixture;

TEST_F(StaleMapTest, CallOfAllShardsIncludesAddedShard) {
  start_with_client(4);
  std::vector<NodeId> peers = {make_controller_node(0)};
  for (const ServerId server : {0, 2, 3, 4}) peers.push_back(make_server_node(server));
  for (const NodeId peer : peers) {
    cluster->get_network().block_link(make_server_node(1), peer);
    cluster->get_network().block_link(peer, make_server_node(1));
  }
  cluster->run_for(5 * kSecond);
  cluster->add_server();
  wait_until([&] { return cluster->get_cluster_map().shards.size() == 5; });
  cluster->run_for(5 * kSecond);

  size_t stale_count = 0;
  for (int index = 0; index < 30; ++index) {
    BlockingClient command = cluster->add_client().make_blocking_client();
    const ClusterMap& map = command.get_core().get_cluster_map();
    command.wait_until([&] { return map.version != 0; });
    stale_count += map.shards.size() == 4;
    ASSERT_EQ(command.call_all_shards(GetShardStatus{}).size(), 5);
  }
  EXPECT_GT(stale_count, 0);
  heal_partitions();
}

// The client reaches no controller, and its configuration names only servers 0 to 2.
TEST_F(StaleMapTest, AddedServersSendTheMapAfterRemovalOfTheConfiguredOnes) {
  start_with_client(3);
  SimulatedClient& old_client = cluster->add_client();
  ASSERT_EQ(old_client.execute_request(make_create("/f")).error, 0);
  cluster->get_network().block_link(old_client.get_node(), make_controller_node(0));
  for (int index = 0; index < 3; ++index) cluster->add_server();
  wait_until([&] { return cluster->get_cluster_map().shards.size() == 6; });
  for (const ServerId server : {0, 1, 2}) drain_server(*client, server);
  for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
  cluster->run_for(5 * kSecond);
  const ServerId primary = get_entry().primary;
  cluster->crash_server(primary);
  cluster->run_for(5 * kSecond);
  const ShardEntry& entry =
      old_client.make_blocking_client().get_core().get_cluster_map().shards[0];
  EXPECT_EQ(entry.primary, get_entry().primary);
  for (const ServerId server : {ServerId{0}, ServerId{1}, ServerId{2}, primary})
    cluster->restart_server(server);
}

}  // namespace
}  // namespace canopy::simulation
