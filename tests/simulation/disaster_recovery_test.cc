// Recovery after the loss of two disks of a shard, or after a start on old disks.
#include "client/admin/cluster_health.h"
#include "client/admin/fsck.h"
#include "client/admin/repair.h"
#include "replication/membership.h"
#include "simulation/old_disk_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kLostMembersRefusal =
    "shard 0, whose members are servers 1, 3, 4, needs 2 intact replicas but has 1";

class DisasterRecoveryTest : public OldDiskFixture {
 protected:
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
};

TEST_F(DisasterRecoveryTest, RebuildCountsNoReplicaOfFormerMember) {
  lose_etcd_data_after_write_that_only_servers_1_and_3_have();
  for (const ServerId server : {1, 3}) cluster->get_disk(server).wipe();
  restart_all_servers();
  EXPECT_THAT(get_refusal(RebuildMap{5}), HasSubstr(kLostMembersRefusal));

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
  EXPECT_THAT(get_refusal(RebuildMap{5}), HasSubstr(kLostMembersRefusal));

  call_controller(*client, RebuildMap{5, {}, true});
  repair_cluster(*client);
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("early"));
}

TEST_F(DisasterRecoveryTest, RebuildCountsDamagedDiskAsLost) {
  lose_etcd_data_after_write_that_only_servers_1_and_3_have();
  cluster->get_disk(1).wipe();
  SimulatedDisk::Image files = cluster->get_disk(3).copy_image();
  ASSERT_EQ(files.erase("identity"), 1);
  cluster->get_disk(3).restore_image(files);
  // Only the first process of server 3 finds the damage.
  for (int start_count = 0; start_count < 2; ++start_count) {
    for (ServerId server = 0; server < 5; ++server) cluster->crash_server(server);
    restart_all_servers();
    EXPECT_THAT(get_refusal(RebuildMap{5}), HasSubstr(kLostMembersRefusal));
  }
}

TEST_F(DisasterRecoveryTest, RebuildWithoutTwoMembersCountsNoReplicaOfEarlierEpoch) {
  lose_etcd_data_after_write_that_only_servers_1_and_3_have();
  for (const ServerId server : {0, 2, 4}) cluster->restart_server(server);
  EXPECT_THAT(get_refusal(RebuildMap{5, {1, 3}}), HasSubstr(kLostMembersRefusal));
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
  ASSERT_EQ(get_refusal(RebuildMap{5, {3, 4}}), "");
  cluster->require_success(make_stat("/file"));
}

// Server 1 misses the change, and server 2, which has left, is stopped before it learns of that.
TEST_F(DisasterRecoveryTest, RebuildCountsNoQuorumOfMembersThatMissedTheirReplacement) {
  start_with_client(4);
  cluster->run_for(kSecond);
  cluster->crash_server(1);
  cluster->run_for(3 * kSecond);
  cluster->add_server();
  call_controller(*client, SetServerMode{1, ServerMode::kDrained});
  wait_until([&] { return get_entry().change && get_entry().change->is_voting; });
  const ServerId joining = get_entry().change->joining;
  cluster->crash_server(2);
  wait_until([&] { return !get_entry().change; });
  cluster->require_success(make_create("/acknowledged"));
  lose_etcd_data();
  for (const ServerId server : {0U, joining}) cluster->get_disk(server).wipe();
  for (ServerId server = 0; server < 5; ++server) cluster->restart_server(server);
  cluster->run_for(5 * kSecond);
  EXPECT_THAT(get_refusal(RebuildMap{5}), HasSubstr("shard 0, whose members are servers 0, 2,"));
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

// With three servers, no disk remains as a witness.
TEST_F(DisasterRecoveryTest, RefusesRecentDiskCopiesAfterControllerRestart) {
  replace_disks(start_and_copy_old_disks());
  cluster->crash_controller(0);
  cluster->restart_controller(0);
  restart_all_servers();
  EXPECT_TRUE(is_blocked(start_request(make_stat("/file-0"))));
}

TEST_F(DisasterRecoveryTest, StandbyRecordsRecentCommitsOfActiveControllerThatIsDown) {
  options.controller_count = 2;
  start_with_client(3);
  cluster->run_for(3 * kSecond);
  const uint32_t standby = 1 - cluster->get_cluster_map().active_controller;
  cluster->crash_controller(1 - standby);
  const DiskCopies old_disks = copy_disks();
  create_files(1);
  cluster->run_for(10 * kSecond);
  cluster->crash_controller(standby);
  replace_disks(old_disks);
  cluster->restart_controller(standby);
  restart_all_servers();
  EXPECT_TRUE(is_blocked(start_request(make_stat("/file-0"))));
}

TEST_F(DisasterRecoveryTest, NewClusterIgnoresRecentCommitsOfErasedOne) {
  start_with_client(3);
  create_files(100);
  cluster->run_for(3 * kSecond);
  const auto [key, supplement] = *cluster->get_etcd().get_values().rbegin();
  ASSERT_THAT(key, testing::EndsWith("/commits"));
  ++options.seed;
  start_with_client(3);
  cluster->crash_controller(0);
  cluster->run_for(kSecond);
  SimulatedEtcd& etcd = cluster->get_etcd();
  etcd.apply_swap(key, etcd.apply_swap(key, kImpossibleRevision, "").current.revision,
                  supplement.value);
  replace_disks(copy_disks());
  cluster->restart_controller(0);
  restart_all_servers();
  create_files(1);
}

TEST_F(DisasterRecoveryTest, RefusesDiskCopiesFromTheLastInstantBeforeAPowerFailure) {
  start_with_client(3);
  cluster->run_for(3 * kSecond);
  const DiskCopies old_disks = copy_disks();
  create_files(1);
  cluster->crash_controller(0);
  replace_disks(old_disks);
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

class EtcdStopsFirstTest : public DisasterRecoveryTest {
 protected:
  // Stops etcd, the controller and the servers in this order, and gives servers 0 to 2 old disks.
  void restart_on_recent_copies(uint32_t server_count) {
    DiskCopies old_disks = start_and_copy_old_disks(server_count);
    old_disks.resize(3);
    // Unlike after set_etcd_down, no request of the controller takes effect.
    EtcdSettings& etcd_settings = cluster->get_etcd().get_settings();
    etcd_settings.minimum_delay_ns = etcd_settings.maximum_delay_ns = 3600 * kSecond;
    SimulatedHost& host = cluster->get_host(make_controller_node(0));
    host.post_task(0, [&] { static_cast<Controller*>(host.get_process())->record_commits([] {}); });
    cluster->run_for(kSecond);  // The timeout after SIGTERM.
    cluster->crash_controller(0);
    for (ServerId server = 3; server < server_count; ++server) cluster->crash_server(server);
    replace_disks(old_disks);
    etcd_settings = options.etcd;
    cluster->restart_controller(0);
    restart_all_servers();
  }
};

TEST_F(EtcdStopsFirstTest, RefusesRecentCopiesOfAllDisks) {
  restart_on_recent_copies(3);
  EXPECT_TRUE(is_blocked(start_request(make_stat("/file-0"))));
}

TEST_F(EtcdStopsFirstTest, RefusesRecentCopiesIfAnotherServerKeepsItsDisk) {
  restart_on_recent_copies(4);
  EXPECT_TRUE(is_blocked(start_request(make_stat("/file-0"))));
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
  EXPECT_EQ(cluster->get_cluster_map().version, 0);
  cluster->restart_server(3);
  cluster->run_for(kSecond);
  EXPECT_THAT(get_refusal(CreateCluster{}), HasSubstr("server 3 has been part of this cluster"));
}

}  // namespace
}  // namespace canopy::simulation
