// Recovery after the loss of two disks of a shard, or after a start on old disks.
#include "client/admin/cluster_health.h"
#include "client/admin/fsck.h"
#include "client/admin/repair.h"
#include "replication/membership.h"
#include "simulation/operator_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class DisasterRecoveryTest : public OperatorFixture {
 protected:
  using DiskCopies = std::vector<SimulatedDisk::Snapshot>;  // Indexed by ServerId.

  // The known bugs leave a cluster that is unavailable or has lost writes.
  void TearDown() override {}

  // Returns an empty string if a controller accepts `request`.
  std::string get_refusal(const ControllerRequest& request) {
    try {
      call_controller(*client, request);
      return {};
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  }

  void restart_all_servers() {
    for (ServerId server = 0; server < options.server_count; ++server)
      cluster->restart_server(server);
    cluster->run_for(5 * kSecond);
  }

  DiskCopies copy_disks() {
    DiskCopies copies;
    for (ServerId server = 0; server < options.server_count; ++server)
      copies.push_back(cluster->get_disk(server).take_snapshot());
    return copies;
  }

  // Leaves all servers stopped.
  void replace_disks(const DiskCopies& copies) {
    for (ServerId server = 0; server < copies.size(); ++server) {
      cluster->crash_server(server);
      cluster->get_disk(server).restore_snapshot(copies[server]);
    }
  }

  // Server 4 is the third member of shard 0. Servers 0 and 2 have the replicas of former members.
  void commit_write_that_only_servers_1_and_3_have() {
    options.controller.replacement_delay_ns = kSecond;
    start_with_client(5);
    cluster->require_success(make_create("/early"));
    for (const ServerId server : {0, 2}) {
      cluster->run_for(kSecond);
      cluster->crash_server(server);
      drain_server(*client, server);
      wait_until([&] { return cluster->is_healthy(); });
    }
    ASSERT_THAT(get_entry().members, testing::UnorderedElementsAre(1, 3, 4));
    cluster->run_for(kSecond);
    cluster->crash_server(4);
    cluster->require_success(make_create("/acknowledged"));
  }

  void lose_etcd_data_after_write_that_only_servers_1_and_3_have() {
    commit_write_that_only_servers_1_and_3_have();
    lose_etcd_data();
  }

  // Starts the servers, and returns copies of their disks from before the creation of "/file-0".
  DiskCopies start_and_copy_old_disks(uint32_t server_count = 3) {
    start_with_client(server_count);
    cluster->run_for(3 * kSecond);
    DiskCopies copies = copy_disks();
    create_files(1);
    cluster->run_for(3 * kSecond);  // Until the controller knows the committed position.
    return copies;
  }

  // Puts back the disks of shard 0. Server `first` starts while the controller still has the last
  // reports of the others.
  void start_on_current_disks_after_power_loss(const DiskCopies& current_disks, ServerId first) {
    for (ServerId server = 0; server < options.server_count; ++server)
      cluster->crash_server(server, CrashKind::kPowerLoss);
    for (const ServerId server : {0, 1, 2})
      cluster->get_disk(server).restore_snapshot(current_disks[server]);
    const uint64_t incarnation = cluster->get_cluster_map().servers[first].incarnation;
    cluster->restart_server(first);
    wait_until(
        [&] { return cluster->get_cluster_map().servers[first].incarnation != incarnation; });
    for (ServerId server = 0; server < options.server_count; ++server) {
      if (server != first) cluster->restart_server(server);
    }
  }

  // Shard 4 is on servers 4, 5 and 0. Only shard 0 is known to have committed after the copies.
  // Stops all servers, gives them the copies, and returns their current disks.
  DiskCopies replace_disks_after_unrecorded_write() {
    start_with_client(6);
    cluster->require_success(make_mkdir("/d"));
    cluster->move_subtree("/d", 4);
    cluster->run_for(3 * kSecond);
    const DiskCopies old_disks = copy_disks();
    block_reports(4);
    create_files(1);
    cluster->require_success(make_create("/d/unrecorded"));
    cluster->run_for(kSecond);
    DiskCopies current_disks = copy_disks();
    replace_disks(old_disks);
    heal_partitions();
    return current_disks;
  }

  // Starts the members of shard 4 `delay_ns` before the other servers, and then puts back the disks
  // that shard 0 refuses. Returns the names in "/d".
  std::vector<std::string> list_names_after_staggered_start(Nanoseconds delay_ns) {
    const DiskCopies current_disks = replace_disks_after_unrecorded_write();
    for (const ServerId server : {0, 4, 5}) cluster->restart_server(server);
    cluster->run_for(delay_ns);
    return list_names_after_refusal(current_disks);
  }

  // Server 5 starts with the controller, which servers 0 and 4 reach only after `delay_ns`.
  std::vector<std::string> list_names_after_controller_restart(Nanoseconds delay_ns) {
    const DiskCopies current_disks = replace_disks_after_unrecorded_write();
    for (const ServerId server : {0, 4}) cluster->restart_server(server);
    cluster->run_for(3 * kSecond);
    cluster->crash_controller(0);
    for (const ServerId server : {0, 4})
      cluster->get_network().block_link(make_server_node(server), make_controller_node(0));
    cluster->restart_controller(0);
    cluster->restart_server(5);
    cluster->run_for(delay_ns);
    heal_partitions();
    cluster->run_for(3 * kSecond);
    return list_names_after_refusal(current_disks);
  }

  // Starts servers 1 to 3, and puts back the disks that shard 0 refuses. Returns the names in "/d".
  std::vector<std::string> list_names_after_refusal(const DiskCopies& current_disks) {
    for (const ServerId server : {1, 2, 3}) cluster->restart_server(server);
    cluster->run_for(20 * kSecond);
    for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
    for (const ServerId server : {0, 1, 2}) restart_with_disk(server, current_disks[server]);
    cluster->run_for(10 * kSecond);
    return cluster->list_directory("/d");
  }

  // As SIGTERM does.
  void stop_controller(uint32_t index) {
    SimulatedHost& host = cluster->get_host(make_controller_node(index));
    bool is_recorded = false;
    host.post_task(0, [&] {
      static_cast<Controller*>(host.get_process())->record_commits([&] { is_recorded = true; });
    });
    wait_until([&] { return is_recorded; });
    cluster->crash_controller(index);
  }

  // Only servers 3 to 5 have replicas afterwards.
  void replace_initial_servers() {
    start_with_client(3);
    create_files(1);
    for (int index = 0; index < 3; ++index) cluster->add_server();
    wait_until([&] { return cluster->get_cluster_map().shards.size() == 6; });
    for (const ServerId server : {0, 1, 2}) drain_server(*client, server);
  }
};

TEST_F(DisasterRecoveryTest, RebuildCountsNoReplicaOfFormerMember) {
  lose_etcd_data_after_write_that_only_servers_1_and_3_have();
  for (const ServerId server : {1, 3}) cluster->get_disk(server).wipe();
  restart_all_servers();
  EXPECT_THAT(get_refusal(RebuildMap{5}), HasSubstr("may be those of former members"));

  call_controller(*client, RebuildMap{5, {}, true});
  EXPECT_TRUE(get_entry().is_frozen);
  repair_cluster(*client);
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("early"));
}

TEST_F(DisasterRecoveryTest, RebuildCountsDiskAsLostUntilItHasCaughtUp) {
  commit_write_that_only_servers_1_and_3_have();
  for (const ServerId server : {1, 3}) cluster->crash_server(server);
  for (const ServerId server : {1, 3}) restart_with_disk(server, {});
  cluster->run_for(3 * kSecond);
  lose_etcd_data();
  restart_all_servers();
  EXPECT_THAT(get_refusal(RebuildMap{5}), HasSubstr("shard 0 may be those of former members"));

  call_controller(*client, RebuildMap{5, {}, true});
  repair_cluster(*client);
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("early"));
}

TEST_F(DisasterRecoveryTest, RebuildCountsDamagedDiskAsLost) {
  lose_etcd_data_after_write_that_only_servers_1_and_3_have();
  cluster->get_disk(1).wipe();
  SimulatedDisk::Snapshot files = cluster->get_disk(3).take_snapshot();
  ASSERT_EQ(files.erase("identity"), 1);
  cluster->get_disk(3).restore_snapshot(files);
  // Only the first process of server 3 finds the damage.
  for (int start_count = 0; start_count < 2; ++start_count) {
    for (ServerId server = 0; server < 5; ++server) cluster->crash_server(server);
    restart_all_servers();
    EXPECT_THAT(get_refusal(RebuildMap{5}), HasSubstr("servers 1, 3 are empty or damaged"));
  }
}

TEST_F(DisasterRecoveryTest, RebuildWithoutTwoMembersCountsNoReplicaOfEarlierEpoch) {
  lose_etcd_data_after_write_that_only_servers_1_and_3_have();
  for (const ServerId server : {0, 2, 4}) cluster->restart_server(server);
  EXPECT_THAT(get_refusal(RebuildMap{5, {1, 3}}),
              HasSubstr("shard 0 has fewer than 2 intact replicas of its last epoch"));
}

TEST_F(DisasterRecoveryTest, RebuildWithoutDrainedServersAcceptsMemberOfEarlierEpoch) {
  start_with_client(5);
  for (const ServerId server : {3, 4}) drain_server(*client, server);
  wait_until([&] { return cluster->is_healthy(); });
  cluster->run_for(kSecond);
  cluster->crash_server(0);
  cluster->require_success(make_create("/file"));
  lose_etcd_data();
  cluster->get_disk(1).wipe();
  for (const ServerId server : {0, 1, 2}) cluster->restart_server(server);
  cluster->run_for(5 * kSecond);
  const std::string refusal = get_refusal(RebuildMap{5, {3, 4}});
  EXPECT_THAT(refusal, testing::AnyOf("", HasSubstr("intact replicas of its last epoch")));
  EXPECT_KNOWN_BUG(EXPECT_EQ(refusal, ""));
  for (const ServerId server : {3, 4}) cluster->restart_server(server);
  cluster->run_for(5 * kSecond);
  ASSERT_EQ(get_refusal(RebuildMap{5}), "");
  cluster->require_success(make_stat("/file"));
}

TEST_F(DisasterRecoveryTest, RebuildReportsUnknownOutcomeAfterLostReply) {
  start_with_client(3);
  lose_etcd_data();
  restart_all_servers();
  client.emplace(cluster->add_client().make_blocking_client());
  bool is_reply_lost = false;
  const FilterId filter =
      cluster->get_network().add_filter(FilterAction::kDrop, [&](const MessageView& message) {
        return get_message_type(message) == MessageType::kControllerReply &&
               cluster->get_cluster_map().version != 0 && !std::exchange(is_reply_lost, true);
      });
  EXPECT_THAT([&] { call_controller(*client, RebuildMap{3}); },
              testing::ThrowsMessage<UnavailableError>(HasSubstr("may have rebuilt")));
  release_messages(filter);
  ASSERT_TRUE(is_reply_lost);
  EXPECT_THAT(get_refusal(RebuildMap{3}), testing::EndsWith(")"));
}

TEST(RebuildMapTest, ReportsDefiniteRefusalIfFirstControllerIsDown) {
  SimulatedCluster cluster({.server_count = 3, .controller_count = 2});
  cluster.require_success(make_mkdir("/a"));
  cluster.crash_controller(0);
  cluster.run_for(15 * kSecond);
  BlockingClient client = cluster.add_client().make_blocking_client();
  std::string message;
  try {
    call_controller(client, RebuildMap{3});
  } catch (const std::runtime_error& error) {
    message = error.what();
  }
  ASSERT_THAT(message, HasSubstr(std::string(kExistingMapRefusal)));
  EXPECT_THAT(message, testing::Not(HasSubstr("may have rebuilt")));
}

TEST_F(DisasterRecoveryTest, SalvageUsesLastReplicaAfterLossOfEtcdData) {
  start_with_client(3);
  create_files(1);
  cluster->run_for(kSecond);
  lose_etcd_data();
  for (const ServerId server : {1, 2}) cluster->get_disk(server).wipe();
  restart_all_servers();
  ASSERT_THAT(get_refusal(RebuildMap{3}), HasSubstr("intact replicas but has 1"));

  // The second call stands for the retransmission after a lost reply.
  for (int index = 0; index < 2; ++index) call_controller(*client, RebuildMap{3, {}, true});
  const Future<Response> stat = start_request(make_stat("/file-0"));
  EXPECT_TRUE(is_blocked(stat));
  repair_cluster(*client);
  EXPECT_EQ(cluster->wait_for_response(stat).error, 0);
  wait_until_restored();
  EXPECT_THAT(get_entry().members, testing::UnorderedElementsAre(0, 1, 2));
}

TEST_F(DisasterRecoveryTest, RebuildSalvagesShardWithoutAnyReplica) {
  start_with_client(6);
  create_files(1);
  cluster->run_for(kSecond);
  lose_etcd_data();
  for (const ServerId server : {3, 4, 5}) cluster->get_disk(server).wipe();
  restart_all_servers();
  call_controller(*client, RebuildMap{6, {}, true});
  repair_cluster(*client);
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
  EXPECT_THAT(run_fsck(*client).problems, IsEmpty());
}

TEST_F(DisasterRecoveryTest, SalvageSucceedsDespiteLostReply) {
  start_with_client(3);
  create_files(1);
  lose_backup_disks();
  bool is_reply_lost = false;
  const FilterId filter =
      cluster->get_network().add_filter(FilterAction::kDrop, [&](const MessageView& message) {
        return get_message_type(message) == MessageType::kControllerReply &&
               get_entry().salvaged_epoch != 0 && !std::exchange(is_reply_lost, true);
      });
  const std::string refusal = get_refusal(SalvageShards{{}, true});
  release_messages(filter);
  ASSERT_TRUE(is_reply_lost);
  EXPECT_EQ(refusal, "");
  repair_cluster(*client);
  EXPECT_THAT(get_refusal(SalvageShards{{}, true}), HasSubstr("every shard serves"));
}

TEST_F(DisasterRecoveryTest, RefusesRecentDiskCopiesAfterControllerRestart) {
  replace_disks(start_and_copy_old_disks());
  cluster->crash_controller(0);
  cluster->restart_controller(0);
  restart_all_servers();
  const Future<Response> stat = start_request(make_stat("/file-0"));
  const bool is_write_lost = !is_blocked(stat) && stat->value().error == ENOENT;
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_write_lost));
}

TEST_F(DisasterRecoveryTest, RefusesRecentDiskCopiesIfControllerOutlivesServers) {
  replace_disks(start_and_copy_old_disks());
  cluster->run_for(3 * kSecond);
  cluster->crash_controller(0);
  cluster->restart_controller(0);
  restart_all_servers();
  EXPECT_TRUE(is_blocked(start_request(make_stat("/file-0"))));
}

TEST_F(DisasterRecoveryTest, RefusesRecentDiskCopiesAfterOrderlyStop) {
  const DiskCopies old_disks = start_and_copy_old_disks();
  stop_controller(0);
  replace_disks(old_disks);
  cluster->restart_controller(0);
  restart_all_servers();
  EXPECT_TRUE(is_blocked(start_request(make_stat("/file-0"))));
}

TEST_F(DisasterRecoveryTest, RefusesRecentDiskCopiesIfEtcdStopsFirst) {
  const DiskCopies old_disks = start_and_copy_old_disks();
  // Unlike after set_etcd_down, no request of the controller takes effect.
  EtcdSettings& etcd_settings = cluster->get_etcd().get_settings();
  etcd_settings.minimum_delay_ns = etcd_settings.maximum_delay_ns = 3600 * kSecond;
  SimulatedHost& host = cluster->get_host(make_controller_node(0));
  host.post_task(0, [&] { static_cast<Controller*>(host.get_process())->record_commits([] {}); });
  cluster->run_for(kSecond);  // The timeout after SIGTERM.
  cluster->crash_controller(0);
  replace_disks(old_disks);
  etcd_settings = options.etcd;
  cluster->restart_controller(0);
  restart_all_servers();
  const Future<Response> stat = start_request(make_stat("/file-0"));
  const bool is_write_lost = !is_blocked(stat) && stat->value().error == ENOENT;
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_write_lost));
}

TEST_F(DisasterRecoveryTest, StoppingStandbyRecordsCommitsWithoutTakeover) {
  options.controller_count = 2;
  start_and_copy_old_disks();
  const ClusterMap map = cluster->get_cluster_map();
  stop_controller(1 - map.active_controller);
  EXPECT_GT(get_entry().committed_index, map.shards[0].committed_index);
  EXPECT_EQ(cluster->get_cluster_map().active_controller, map.active_controller);
}

TEST_F(DisasterRecoveryTest, ControllerStopsDuringOutageOfEtcd) {
  start_and_copy_old_disks();
  set_etcd_down(true);
  EXPECT_NO_THROW(stop_controller(0));
}

TEST_F(DisasterRecoveryTest, AcceptsCurrentDisksAfterRefusingOldOnes) {
  const DiskCopies old_disks = start_and_copy_old_disks();
  const DiskCopies current_disks = copy_disks();
  replace_disks(old_disks);
  restart_all_servers();
  const Future<Response> stat = start_request(make_stat("/file-0"));
  ASSERT_TRUE(is_blocked(stat));

  replace_disks(current_disks);
  restart_all_servers();
  ASSERT_EQ(cluster->wait_for_response(stat).error, 0);
  cluster->run_for(30 * kSecond);
  EXPECT_TRUE(cluster->is_healthy());
}

TEST_F(DisasterRecoveryTest, EmptyDiskAmongOldOnesDoesNotPreventSuspension) {
  DiskCopies old_disks = start_and_copy_old_disks();
  const DiskCopies current_disks = copy_disks();
  old_disks[2] = {};
  replace_disks(old_disks);
  restart_all_servers();
  ASSERT_TRUE(is_suspended(cluster->get_cluster_map().shards[1]));

  // Server 0 alone may lack a commit that servers 1 and 2 had.
  for (const ServerId server : {0, 2}) cluster->crash_server(server);
  restart_with_disk(2, {});
  restart_with_disk(0, current_disks[0]);
  cluster->run_for(5 * kSecond);
  EXPECT_TRUE(is_suspended(cluster->get_cluster_map().shards[1]));

  restart_with_disk(1, current_disks[1]);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
}

TEST_F(DisasterRecoveryTest, OutageOfEtcdDoesNotDelaySuspension) {
  const DiskCopies old_disks = start_and_copy_old_disks();
  const DiskCopies current_disks = copy_disks();
  set_etcd_down(true);
  // After a failed request, the controller starts no write, which could still take effect.
  client->fetch_process_statuses(kSecond);
  replace_disks(old_disks);
  restart_all_servers();
  const Epoch epoch = cluster->get_cluster_map().shards[1].epoch;
  set_etcd_down(false);
  wait_until([&] { return cluster->get_cluster_map().shards[1].epoch > epoch; });
  EXPECT_TRUE(is_suspended(cluster->get_cluster_map().shards[1]));

  cluster->run_for(5 * kSecond);
  replace_disks(current_disks);
  restart_all_servers();
  wait_until_restored();
}

TEST_F(DisasterRecoveryTest, SuspendsOnlyShardsWithOldDisks) {
  const DiskCopies old_disks = start_and_copy_old_disks(6);
  const DiskCopies current_disks = copy_disks();
  replace_disks(old_disks);
  restart_all_servers();
  const auto list_suspended_shards = [&] {
    std::vector<ShardId> shards;
    const ClusterMap map = cluster->get_cluster_map();
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
      if (is_suspended(map.shards[shard])) shards.push_back(shard);
    }
    return shards;
  };
  ASSERT_THAT(list_suspended_shards(), ElementsAre(1, 2, 4, 5));
  const auto [servers, controllers] = client->fetch_process_statuses(kSecond);
  EXPECT_THAT(assess_health(client->wait_for_cluster_map(), servers, controllers),
              testing::Contains(testing::Field(&HealthFinding::cause,
                                               HasSubstr("shard 1 does not serve: it shares"))));

  for (const ServerId server : {0, 1, 2}) {
    cluster->crash_server(server);
    cluster->run_for(3 * kSecond);
    EXPECT_THAT(list_suspended_shards(), ElementsAre(1, 2, 4, 5));
  }
  for (const ServerId server : {0, 1, 2}) restart_with_disk(server, current_disks[server]);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
}

TEST_F(DisasterRecoveryTest, ShardWithTwoUndetectedOldDisksWaitsForItsCurrentDisk) {
  const DiskCopies current_disks = replace_disks_after_unrecorded_write();
  restart_all_servers();
  for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
  for (const ServerId server : {0, 1, 2}) restart_with_disk(server, current_disks[server]);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/d"), ElementsAre("unrecorded"));
}

TEST_F(DisasterRecoveryTest, SuspendsShardThatStartsBeforeTheRefusingOne) {
  EXPECT_THAT(list_names_after_staggered_start(5 * kSecond), ElementsAre("unrecorded"));
}

TEST_F(DisasterRecoveryTest, SuspendsShardWhoseLastMemberReportsFirstToRestartedController) {
  EXPECT_THAT(list_names_after_controller_restart(500 * kMillisecond), ElementsAre("unrecorded"));
}

TEST_F(DisasterRecoveryTest, SuspendsShardWhoseMembersReportLateToRestartedController) {
  const std::vector<std::string> names = list_names_after_controller_restart(4 * kSecond);
  EXPECT_KNOWN_BUG(EXPECT_THAT(names, ElementsAre("unrecorded")));
}

TEST_F(DisasterRecoveryTest, SuspendsShardThatStartsLongBeforeTheRefusingOne) {
  const std::vector<std::string> names = list_names_after_staggered_start(15 * kSecond);
  EXPECT_KNOWN_BUG(EXPECT_THAT(names, ElementsAre("unrecorded")));
}

TEST_F(DisasterRecoveryTest, ProvisionalSuspensionEndsWithoutTheAbsentServers) {
  start_with_client(6);
  cluster->run_for(3 * kSecond);
  cluster->crash_server(0);
  create_files(1);
  cluster->run_for(3 * kSecond);
  for (ServerId server = 1; server < 6; ++server) cluster->crash_server(server);
  for (const ServerId server : {0, 4, 5}) cluster->restart_server(server);
  cluster->run_for(3 * kSecond);
  const auto [servers, controllers] = client->fetch_process_statuses(kSecond);
  EXPECT_THAT(assess_health(cluster->get_cluster_map(), servers, controllers),
              testing::Contains(testing::Field(&HealthFinding::cause,
                                               HasSubstr("shard 4 does not serve: it waits"))));
  wait_until([&] {
    const auto status =
        cluster->find_replica_status(cluster->get_cluster_map().shards[4].primary, 4);
    return status && status->state == ReplicaState::kServing;
  });
}

TEST_F(DisasterRecoveryTest, RestartOnEmptyDiskJustAfterPowerLossEndsSuspension) {
  DiskCopies old_disks = start_and_copy_old_disks(6);
  DiskCopies current_disks = copy_disks();
  old_disks[0] = current_disks[0] = {};
  replace_disks(old_disks);
  restart_all_servers();
  ASSERT_THAT(cluster->get_cluster_map().shards[4].old_disk_servers, ElementsAre(0));
  start_on_current_disks_after_power_loss(current_disks, 0);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
}

TEST_F(DisasterRecoveryTest, RestartOnEmptyDiskDuringRefusalDoesNotEndSuspension) {
  const DiskCopies current_disks = replace_disks_after_unrecorded_write();
  cluster->get_disk(0).wipe();
  restart_all_servers();
  restart_with_disk(0, {});
  cluster->run_for(3 * kSecond);
  for (const ServerId server : {1, 2, 0}) {
    restart_with_disk(server, current_disks[server]);
    cluster->run_for(3 * kSecond);
  }
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/d"), ElementsAre("unrecorded"));
}

TEST_F(DisasterRecoveryTest, RestartOnLaggingDiskJustAfterPowerLossEndsSuspension) {
  start_with_client(6);
  cluster->run_for(3 * kSecond);
  const DiskCopies old_disks = copy_disks();
  cluster->get_network().block_link(make_server_node(0), make_server_node(2));
  create_files(1);
  cluster->run_for(kSecond);
  const DiskCopies current_disks = copy_disks();
  replace_disks(old_disks);
  heal_partitions();
  restart_all_servers();
  ASSERT_THAT(cluster->get_cluster_map().shards[2].old_disk_servers, ElementsAre(2));
  start_on_current_disks_after_power_loss(current_disks, 2);
  cluster->run_for(20 * kSecond);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(cluster->is_healthy()));
}

TEST_F(DisasterRecoveryTest, SuspensionLastsWhileDisksAreReplacedOneByOne) {
  const DiskCopies old_disks = start_and_copy_old_disks(6);
  const DiskCopies current_disks = copy_disks();
  replace_disks(old_disks);
  restart_all_servers();
  for (const ServerId server : {1, 2}) {
    restart_with_disk(server, old_disks[server]);
    cluster->run_for(3 * kSecond);
  }
  // The members of shard 1 are servers 1, 2 and 3.
  for (const ServerId server : {0, 1, 2}) {
    cluster->crash_server(server);
    cluster->run_for(3 * kSecond);
    EXPECT_TRUE(is_suspended(cluster->get_cluster_map().shards[1])) << "server=" << server;
    restart_with_disk(server, current_disks[server]);
    cluster->run_for(5 * kSecond);
  }
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
}

TEST_F(DisasterRecoveryTest, RestartOfMembersEndsSuspensionOnceNoShardRefusesItsDisks) {
  const DiskCopies old_disks = start_and_copy_old_disks();
  const DiskCopies current_disks = copy_disks();
  replace_disks(old_disks);
  restart_all_servers();
  restart_with_disk(0, current_disks[0]);
  cluster->run_for(5 * kSecond);
  EXPECT_TRUE(is_suspended(cluster->get_cluster_map().shards[1]));
  cluster->crash_server(1);
  cluster->restart_server(1);
  wait_until_restored();
}

TEST_F(DisasterRecoveryTest, KeepsCaughtUpJoiningServerDuringOutageOfEtcd) {
  start_with_client(6);
  call_controller(*client, SetServerMode{2, ServerMode::kDrained});
  wait_until([&] { return get_entry().change.has_value(); });
  cluster->run_for(100 * kMillisecond);  // Until the primary has the map.
  ASSERT_EQ(get_entry().change, (MemberChange{.leaving = 2, .joining = 3}));
  set_etcd_down(true);
  cluster->run_for(10 * kSecond);
  set_etcd_down(false);
  wait_until([&] { return !get_entry().change; });
  EXPECT_THAT(get_entry().members, testing::UnorderedElementsAre(0, 1, 3));
}

TEST_F(DisasterRecoveryTest, SalvageEndsSuspension) {
  replace_disks(start_and_copy_old_disks());
  restart_all_servers();
  ASSERT_TRUE(is_suspended(cluster->get_cluster_map().shards[1]));
  EXPECT_THAT(call_controller(*client, SalvageShards{{}, true}),
              ElementsAre(HasSubstr("shard 0 continues")));
  repair_cluster(*client);
  wait_until_restored();
}

TEST_F(DisasterRecoveryTest, ControllerThatKnowsOfAddedServersStartsNoEmptyCluster) {
  replace_initial_servers();
  for (ServerId server = 0; server < 6; ++server) cluster->crash_server(server);
  cluster->run_for(kSecond);
  cluster->get_etcd().lose_data();
  cluster->run_for(5 * kSecond);
  for (const ServerId server : {0, 1, 2}) restart_with_disk(server, {});
  cluster->run_for(10 * kSecond);
  ASSERT_EQ(cluster->get_cluster_map().version, 0);
  const auto [servers, controllers] = client->fetch_process_statuses(kSecond);
  EXPECT_THAT(controllers.at(0)->problem, HasSubstr("a cluster map with 6 servers"));

  for (const ServerId server : {3, 4, 5}) cluster->restart_server(server);
  cluster->run_for(3 * kSecond);
  call_controller(*client, RebuildMap{6, {}, true});
  repair_cluster(*client);
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
}

TEST_F(DisasterRecoveryTest, StartsNoEmptyClusterIfInitialServersAndEtcdHaveLostTheirData) {
  replace_initial_servers();
  lose_etcd_data();
  for (const ServerId server : {0, 1, 2}) cluster->get_disk(server).wipe();
  restart_all_servers();
  EXPECT_KNOWN_BUG(EXPECT_EQ(cluster->get_cluster_map().version, 0));
}

}  // namespace
}  // namespace canopy::simulation
