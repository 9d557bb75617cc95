// Drains, planned restarts and the loss of etcd's data.
#include "client/admin/server_lifecycle.h"

#include "simulation/replication_fixture.h"

namespace canopy::simulation {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAre;

constexpr Nanoseconds kWriteBoundNs = 30 * kMillisecond;

class ServerLifecycleTest : public ReplicationFixture {
 protected:
  ServerLifecycleTest() {
    options.server_count = 4;
    options.controller_count = 2;
    options.controller.slow_backoff_ns = kSecond;  // A server that pauses again keeps its shards.
    start_cluster();
    client.emplace(cluster->add_client().make_blocking_client());
    create_files(20);
  }

  std::string get_refusal(const ControllerRequest& request) {
    try {
      call_controller(*client, request);
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return "accepted";
  }

  void restart_process(ServerId server) {
    cluster->crash_server(server);
    cluster->restart_server(server);
  }

  void lose_etcd_and_restart(const std::vector<ServerId>& servers) {
    for (const uint32_t index : {0, 1}) cluster->crash_controller(index);
    for (const ServerId server : {0, 1, 2, 3}) cluster->crash_server(server);
    cluster->run_for(kSecond);
    cluster->get_etcd().lose_data();
    for (const uint32_t index : {0, 1}) cluster->restart_controller(index);
    for (const ServerId server : servers) cluster->restart_server(server);
  }

  std::optional<BlockingClient> client;
};

TEST_F(ServerLifecycleTest, DrainsAndUndrainsUnderLoad) {
  start_writers(2, 10 * kMillisecond);
  drain_server(*client, 0);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(1, 2, 3));
  restart_process(0);
  cluster->run_for(2 * kSecond);
  EXPECT_TRUE(cluster->find_server(0)->get_status().replicas.empty());

  undrain_server(*client, 0);
  EXPECT_EQ(get_entry().primary, 0);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 1, 2));
  EXPECT_LT(stop_writers(), kWriteBoundNs);
}

// After a drain one server leads two shards, so it hands one to any member that leads none.
TEST_F(ServerLifecycleTest, HandsNoShardToServerThatHasJustGoneSilent) {
  drain_server(*client, 0);
  const auto count_failovers = [&] {
    uint64_t failover_count = 0;
    for (const ShardEntry& entry : cluster->get_cluster_map().shards) {
      failover_count += entry.failover_count;
    }
    return failover_count;
  };
  for (uint64_t pause_count = 1; pause_count <= 10; ++pause_count) {
    cluster->run_for(5 * kSecond + 11 * kMillisecond);  // Varies the phase of the heartbeats.
    const ServerId paused_server = get_entry().primary % 3 + 1;
    set_paused(paused_server, true);
    cluster->run_for(2 * kSecond);
    set_paused(paused_server, false);
    ASSERT_EQ(count_failovers(), pause_count);
  }
}

TEST_F(ServerLifecycleTest, DrainsDeadServerThroughStandbyController) {
  cluster->crash_controller(0);
  cluster->crash_server(1);
  drain_server(*client, 1);
  EXPECT_LT(cluster->get_now_ns(), options.controller.replacement_delay_ns);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 2, 3));
}

TEST_F(ServerLifecycleTest, RefusesInvalidDrains) {
  EXPECT_THAT(get_refusal(SetServerMode{4, ServerMode::kDrained}), HasSubstr("does not exist"));
  drain_server(*client, 3);
  EXPECT_THAT(get_refusal(SetServerMode{2, ServerMode::kDrained}), HasSubstr("would leave 2"));
}

TEST_F(ServerLifecycleTest, RollingRestartCausesNoFailover) {
  const uint64_t suspicion_count = count_trace_points("replication.suspect_primary");
  start_writers(2, 20 * kMillisecond);
  for (const ServerId server : {0, 1, 2, 3}) {
    restart_server(*client, server, [&] { restart_process(server); });
    EXPECT_EQ(cluster->get_cluster_map().shards[server].primary, server);
  }
  EXPECT_LT(stop_writers(), kWriteBoundNs);
  EXPECT_EQ(count_trace_points("replication.suspect_primary"), suspicion_count);
}

TEST_F(ServerLifecycleTest, PrimaryCountsOnlyTheIncarnationInItsMap) {
  const FilterId filter = hold_messages([](const MessageView& message) {
    return message.sender.kind == NodeKind::kController &&
           message.destination == make_server_node(0);
  });
  // A held message would delay the replication messages behind it too.
  const FilterId peer_filter =
      cluster->get_network().add_filter(FilterAction::kDrop, [](const MessageView& message) {
        return message.sender == make_server_node(0) &&
               get_message_type(message) == MessageType::kSubscribeClusterMap;
      });
  restart_process(1);
  cluster->run_for(kSecond);
  EXPECT_EQ(get_status(1).state, ReplicaState::kCatchingUp);
  release_messages(peer_filter);
  release_messages(filter);
  wait_until_restored();
}

TEST_F(ServerLifecycleTest, RebuildsMapFromMostRecentLogsWithHigherEpochs) {
  const SimulatedDisk::Image outdated_disk = cluster->get_disk(0).copy_image();
  drain_server(*client, 0);
  const FilterId filter = drop_entries_to(3);
  create_files(20);
  const ClusterMap lost_map = cluster->get_cluster_map();
  lose_etcd_and_restart({1, 2, 3});
  release_messages(filter);
  restart_with_disk(0, outdated_disk);
  // The epochs must rise even if the wall clock is wrong.
  for (const uint32_t index : {0, 1}) {
    SimulatedHost& host = cluster->get_host(make_controller_node(index));
    host.shift_wall_clock(-host.get_wall_ns());
  }

  call_controller(*client, RebuildMap{4});
  EXPECT_GT(get_entry().epoch, lost_map.version);
  EXPECT_EQ(cluster->list_directory("/").size(), 40);
  wait_until_restored();
}

TEST_F(ServerLifecycleTest, RebuildsMapWithoutLostServer) {
  const FilterId filter = drop_entries_to(1);
  create_files(20);
  lose_etcd_and_restart({1, 2, 3});
  release_messages(filter);
  EXPECT_THAT(get_refusal(RebuildMap{4}), HasSubstr("server 0 has not reported"));

  call_controller(*client, RebuildMap{4, {0}});
  EXPECT_EQ(cluster->list_directory("/").size(), 40);
  wait_until([&] { return get_entry().members.size() == 3; });
  cluster->restart_server(0);
  undrain_server(*client, 0);
  wait_until_restored();
}

TEST_F(ServerLifecycleTest, RebuildsMapAtEveryStageOfDrain) {
  for (const char* stage : {"replication.begin_stream", "replication.begin_fence",
                            "replication.sync_marker", "replication.remove_replica"}) {
    start_writers(2, 20 * kMillisecond);
    cluster->get_client().send_controller_request(SetServerMode{0, ServerMode::kDrained});
    ASSERT_TRUE(cluster->run_until_trace_point(stage)) << stage;
    const Epoch lost_epoch = get_entry().epoch;
    lose_etcd_and_restart({0, 1, 2, 3});
    call_controller(*client, RebuildMap{4});
    EXPECT_GT(get_entry().epoch, lost_epoch);
    stop_writers();
    wait_until_restored();
  }
}

TEST_F(ServerLifecycleTest, RefusesUnsafeRebuilds) {
  EXPECT_THAT(get_refusal(RebuildMap{4}), HasSubstr("already has a cluster map"));
  cluster->get_etcd().lose_data();
  EXPECT_THAT(get_refusal(RebuildMap{4}), HasSubstr("still uses the lost map"));
  create_files(1);

  lose_etcd_and_restart({0, 1});
  EXPECT_THAT(get_refusal(RebuildMap{4, {2, 3}}),
              HasSubstr("shard 1, whose members are servers 1, 2, 3, needs 2 intact replicas"));
  EXPECT_THAT(get_refusal(RebuildMap{3, {2}}), HasSubstr("more than 3 servers"));
  lose_etcd_and_restart({0, 1, 2, 3});
  EXPECT_THAT(get_refusal(RebuildMap{3}), HasSubstr("server 3 is not among 3"));
  EXPECT_THAT(get_refusal(RebuildMap{4, {1}}), HasSubstr("but is running"));
  call_controller(*client, RebuildMap{4});
}

TEST_F(ServerLifecycleTest, RebuildKeepsRevocationThatAnyDiskHolds) {
  const SimulatedDisk::Image earlier_disk = cluster->get_disk(0).copy_image();
  for (const uint64_t key_id : {7, 5}) call_controller(*client, RevokeKey{key_id});
  cluster->run_for(100 * kMillisecond);
  lose_etcd_and_restart({1, 2});
  restart_with_disk(0, earlier_disk);
  cluster->restart_server(3);
  call_controller(*client, RebuildMap{4});
  EXPECT_THAT(cluster->get_cluster_map().revoked_key_ids, testing::ElementsAre(5, 7));
}

}  // namespace
}  // namespace canopy::simulation
