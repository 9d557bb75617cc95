// Member changes with slow links, nearly full servers and unequal failure domains.
#include "controller/placement.h"
#include "replication/membership.h"
#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

class ReplicaPlacementTest : public OperatorFixture {
 protected:
  std::vector<int> count_replicas() {
    const ClusterMap map = cluster->get_cluster_map();
    std::vector<int> replica_counts(map.servers.size());
    for (const ShardEntry& entry : map.shards) {
      for (const ServerId member : entry.members) ++replica_counts[member];
    }
    return replica_counts;
  }
  void start_replacing_server_2() {
    call_controller(*client, SetServerMode{2, ServerMode::kDrained});
    wait_until([&] { return get_entry().change.has_value(); });
    ASSERT_EQ(get_entry().change->joining, 3);
  }
};

TEST_F(ReplicaPlacementTest, SlowStateTransferIsNotStalled) {
  options.server.replication.slice_bytes = 100;
  options.server.replication.retained_log_bytes = 1;
  start_with_client(6);
  create_files(100);
  uint64_t allowed_chunk_count = 0;
  const FilterId filter =
      cluster->get_network().add_filter(FilterAction::kDrop, [&](const MessageView& message) {
        const auto chunk = decode_replication_message<StateTransferChunk>(message);
        return chunk && chunk->sequence >= allowed_chunk_count;
      });
  start_replacing_server_2();
  for (; allowed_chunk_count < 15; ++allowed_chunk_count) cluster->run_for(kSecond);
  release_messages(filter);
  ASSERT_TRUE(get_entry().change);
  EXPECT_EQ(get_entry().change->joining, 3);
  wait_until([&] { return !get_entry().change; });
  EXPECT_THAT(get_entry().members, testing::UnorderedElementsAre(0, 1, 3));
}

TEST_F(ReplicaPlacementTest, StateTransferThatCarriesOnlyNewEntriesIsStalled) {
  options.server.replication.slice_bytes = 100;
  options.server.replication.window_bytes = 1000;
  start_with_client(6);
  create_files(100);
  start_writers(1, 50 * kMillisecond);
  uint64_t allowed_chunk_count = 0;
  const FilterId filter =
      cluster->get_network().add_filter(FilterAction::kDrop, [&](const MessageView& message) {
        const auto chunk = decode_replication_message<StateTransferChunk>(message);
        return chunk && chunk->sequence >= allowed_chunk_count &&
               message.destination == make_server_node(3);
      });
  start_replacing_server_2();
  for (; allowed_chunk_count < 20; ++allowed_chunk_count) cluster->run_for(kSecond);
  release_messages(filter);
  EXPECT_THAT(get_entry().members, testing::Not(testing::Contains(testing::AnyOf(2, 3))));
}

TEST_F(ReplicaPlacementTest, OnlyServerOfAddedDomainIsNotOverloaded) {
  for (ServerId server = 0; server < 9; ++server)
    options.failure_domains[server] = fmt::format("rack-{}", server / 4);
  start_with_client(8);
  cluster->add_server();
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(count_replicas().at(8), 3);
}

TEST_F(ReplicaPlacementTest, SmallThirdDomainSeparatesAllReplicas) {
  for (ServerId server = 0; server < 5; ++server)
    options.failure_domains[server] = fmt::format("rack-{}", server / 2);
  start_with_client(4);
  cluster->add_server();
  cluster->run_for(20 * kSecond);
  ASSERT_GE(count_replicas().at(4), 3);
  const ClusterMap map = cluster->get_cluster_map();
  const auto exposed_shard_count = std::ranges::count_if(map.shards, [&](const ShardEntry& entry) {
    return count_domains(map.servers, entry.members) < 3;
  });
  EXPECT_EQ(exposed_shard_count, 0);
}

TEST_F(ReplicaPlacementTest, AddedServerGetsOnlyTheReplicasThatFit) {
  int attempt_count = 0;
  // The first one that the server gets, which depends on the order of the reports.
  std::optional<ShardId> large_shard;
  options.server.measure_capacity = [&] {
    if (SimulatedHost::get_current_host()->get_node() != make_server_node(3))
      return Capacity{.memory = {0, 100}};
    for (ShardId shard = 0; shard < 3 && !large_shard; ++shard) {
      if (cluster->find_replica_status(3, shard)) large_shard = shard;
    }
    const bool is_full = large_shard && cluster->find_replica_status(3, *large_shard).has_value();
    return Capacity{.memory = {is_full ? 100U : 0U, 100}};
  };
  start_with_client(3);
  cluster->set_trace_point_listener([&](NodeId node, std::string_view name) {
    attempt_count += node == make_server_node(3) && name == "replication.remove_replica";
  });
  cluster->add_server();
  cluster->run_for(100 * kSecond);
  cluster->set_trace_point_listener(nullptr);
  EXPECT_THAT(attempt_count, testing::AllOf(testing::Ge(1), testing::Le(2)));
  EXPECT_THAT(count_replicas(), testing::Each(3));
}

TEST_F(ReplicaPlacementTest, ReplacesJoiningServerWithoutControllers) {
  start_with_client(6);
  start_replacing_server_2();
  block_reports(3);
  cluster->get_network().block_link(make_controller_node(0), make_server_node(3));
  cluster->run_for(60 * kSecond);
  EXPECT_FALSE(contains_server(get_entry().members, 2));
  heal_partitions();
}

TEST_F(ReplicaPlacementTest, KeepsCaughtUpJoiningServerDuringOutageOfControllers) {
  start_with_client(6);
  start_replacing_server_2();
  cluster->run_for(100 * kMillisecond);  // Until the primary has the map.
  cluster->crash_controller(0);
  cluster->run_for(10 * kSecond);
  cluster->restart_controller(0);
  wait_until([&] { return !get_entry().change; });
  EXPECT_THAT(get_entry().members, testing::UnorderedElementsAre(0, 1, 3));
}

TEST_F(ReplicaPlacementTest, RepeatedStateTransfersToHungDiskAreStalled) {
  options.server.replication.retained_log_bytes = 10'000;
  start_with_client(6);
  start_writers(1, 20 * kMillisecond);
  cluster->run_for(2 * kSecond);
  cluster->set_disk_stalled(3, true);
  start_replacing_server_2();
  EXPECT_TRUE(
      cluster->run_until([&] { return !contains_server(get_entry().members, 2); }, 15 * kSecond));
  EXPECT_GT(count_trace_points("replication.drop_lagging_backup"), 1);
  cluster->set_disk_stalled(3, false);
}

TEST_F(ReplicaPlacementTest, RestartDetectsIdleHungDisk) {
  start_with_client(4);
  cluster->run_for(2 * kSecond);
  cluster->set_disk_stalled(2, true);
  cluster->run_for(10 * kSecond);
  bool is_stopped = false;
  const auto stop_server = [&] {
    is_stopped = true;
    throw std::logic_error("stopped");
  };
  EXPECT_ANY_THROW(restart_server(*client, 1, stop_server));
  EXPECT_FALSE(is_stopped);
  cluster->set_disk_stalled(2, false);
  cluster->crash_server(1);
  cluster->restart_server(1);
}

// The parameter is the memory usage of the initial servers, in percent of their limit.
class LateInitialVoterTest : public ReplicaPlacementTest,
                             public testing::WithParamInterface<uint64_t> {};

TEST_P(LateInitialVoterTest, JoinsNewShardAtAnyCapacityLevel) {
  start_with_client(3);
  for (const ServerId server : {0, 1, 2}) cluster->set_memory_percent(server, GetParam());
  cluster->run_for(kSecond);
  cluster->set_disk_stalled(1, true);
  cluster->add_server();
  wait_until([&] {
    const ClusterMap map = cluster->get_cluster_map();
    return map.shards.size() == 4 && map.shards[3].members.size() == 2;
  });
  cluster->set_disk_stalled(1, false);
  cluster->run_for(20 * kSecond);
  EXPECT_THAT(count_replicas(), testing::Each(3));
  for (const ServerId server : {0, 1, 2}) cluster->set_memory_percent(server, 0);
}

INSTANTIATE_TEST_SUITE_P(MemoryPercents, LateInitialVoterTest, testing::Values(85, 100));

}  // namespace
}  // namespace canopy::simulation
