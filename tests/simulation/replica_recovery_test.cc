// Shards that must serve, or regain their replicas, while a second fault lasts.
#include "client/admin/repair.h"
#include "controller/placement.h"
#include "replication/membership.h"
#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

using testing::UnorderedElementsAre;

class ReplicaRecoveryTest : public OperatorFixture {
 protected:
  ReplicaRecoveryTest() { options.controller.replacement_delay_ns = 3 * kSecond; }

  void break_link(ServerId first, ServerId second) {
    block_link(first, second);
    block_link(second, first);
  }
  void wait_until_replaced(ServerId server) {
    wait_until([&] { return !contains_server(get_entry().members, server); });
  }
  void start_drain(ServerId server) {
    call_controller(*client, SetServerMode{server, ServerMode::kDrained});
  }
  // Leaves server 1 stopped, with a longer log than the survivor's.
  void salvage_without_server_1() {
    options.records_history = false;  // A loss of acknowledged writes is not linearizable.
    start_with_client(3);
    create_files(1);
    cluster->run_for(kSecond);
    cluster->crash_server(2);
    create_files(300);
    for (const ServerId server : {0, 1}) cluster->crash_server(server);
    restart_with_disk(0, {});
    cluster->restart_server(2);
    cluster->run_for(10 * kSecond);
    call_controller(*client, SalvageShards{{1}, true});
    repair_cluster(*client);
    cluster->run_for(3 * kSecond);
  }
};

TEST_F(ReplicaRecoveryTest, ServesIfBackupRestartsAsJoiningServerGetsItsVote) {
  start_with_client(4);
  create_files(5);
  cluster->crash_server(2);
  wait_until([&] { return get_entry().change && get_entry().change->is_voting; });
  cluster->crash_server(1, CrashKind::kPowerLoss);
  cluster->run_for(kSecond);
  cluster->restart_server(1);
  create_files(1);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 1, 3));
  cluster->restart_server(2);
}

TEST_F(ReplicaRecoveryTest, NewShardSurvivesDiskLossAfterServerMissedItsCreation) {
  start_with_client(3);
  cluster->require_success(make_mkdir("/a"));
  cluster->crash_server(1, CrashKind::kPowerLoss);
  cluster->add_server();
  wait_until([&] { return cluster->get_cluster_map().shards.size() == 4; });
  ASSERT_THAT(cluster->get_cluster_map().shards[3].preferred_members,
              UnorderedElementsAre(3, 0, 1));
  wait_until([&] {
    const auto status = cluster->find_replica_status(0, 3);
    return status && status->state == ReplicaState::kBackup;
  });
  restart_with_disk(3, {});
  cluster->restart_server(1);
  wait_until_restored();
  cluster->move_subtree("/a", 3);
}

// The parameter is whether the disk of the joining server hangs. Otherwise its link is broken.
class StalledJoinTest : public ReplicaRecoveryTest, public testing::WithParamInterface<bool> {
 protected:
  void stall_server(ServerId server) {
    GetParam() ? cluster->set_disk_stalled(server, true) : break_link(0, server);
  }
  void repair_server(ServerId server) {
    cluster->set_disk_stalled(server, false);
    heal_partitions();
  }
};

TEST_P(StalledJoinTest, ChoosesAnotherServer) {
  start_with_client(6);
  create_files(5);
  stall_server(3);
  start_drain(2);
  wait_until([&] { return get_entry().change.has_value(); });
  ASSERT_EQ(get_entry().change->joining, 3);
  wait_until_replaced(2);
  EXPECT_FALSE(contains_server(get_entry().members, 3));
  repair_server(3);
}

TEST_P(StalledJoinTest, KeepsTheOnlyPossibleServer) {
  start_with_client(4);
  create_files(5);
  stall_server(3);
  // Otherwise a member that reaches server 3 would become the primary.
  if (!GetParam()) {
    for (const ServerId member : {1, 2}) break_link(member, 3);
  }
  start_drain(2);
  wait_until([&] { return get_entry().change.has_value(); });
  EXPECT_FALSE(cluster->run_until([&] { return !get_entry().change; }, 20 * kSecond));
  repair_server(3);
  wait_until_replaced(2);
}

INSTANTIATE_TEST_SUITE_P(Faults, StalledJoinTest, testing::Bool());

TEST_F(ReplicaRecoveryTest, OnlyPossibleServerJoinsDespiteBrokenLink) {
  start_with_client(4);
  break_link(0, 3);
  start_drain(2);
  cluster->run_for(60 * kSecond);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 1, 3));
  heal_partitions();
}

TEST_F(ReplicaRecoveryTest, MemberDiscardsDiskFromBeforeSalvage) {
  salvage_without_server_1();
  const SimulatedDisk::Image old_disk = cluster->get_disk(1).copy_image();
  restart_with_disk(1, {});
  wait_until_restored();
  restart_with_disk(1, old_disk);
  EXPECT_TRUE(cluster->run_until([&] { return cluster->is_healthy(); }, kSecond));
}

TEST_F(ReplicaRecoveryTest, MemberDiscardsDiskFromBeforeSalvageAfterRestartOfCluster) {
  salvage_without_server_1();
  const SimulatedDisk::Image old_disk = cluster->get_disk(1).copy_image();
  restart_with_disk(1, {});
  wait_until_restored();
  for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
  restart_with_disk(1, old_disk);
  for (const ServerId server : {0, 2}) cluster->restart_server(server);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), testing::ElementsAre("file-0"));
}

TEST_F(ReplicaRecoveryTest, AbsentServerDiscardsLongerLogAfterSalvage) {
  salvage_without_server_1();
  cluster->restart_server(1);
  EXPECT_TRUE(cluster->run_until([&] { return get_entry().members.size() == 3; }, 5 * kSecond));
  EXPECT_THAT(cluster->list_directory("/"), testing::ElementsAre("file-0"));
}

TEST_F(ReplicaRecoveryTest, SpreadsReplicasOverAddedFailureDomain) {
  for (ServerId server = 0; server < 9; ++server)
    options.failure_domains[server] = fmt::format("rack-{}", server / 3);
  start_with_client(6);
  while (cluster->get_server_count() < 9) {
    cluster->add_server();
    cluster->run_for(10 * kSecond);
  }
  const ClusterMap map = cluster->get_cluster_map();
  std::vector<int> replica_counts(map.servers.size());
  for (const ShardEntry& entry : map.shards) {
    EXPECT_EQ(count_domains(map.servers, entry.members), 3);
    for (const ServerId member : entry.members) ++replica_counts[member];
  }
  EXPECT_THAT(replica_counts, testing::Each(3));
}

TEST_F(ReplicaRecoveryTest, ServerWithoutControllersLearnsOfRemoteFailover) {
  options.controller.replacement_delay_ns = 1000 * kSecond;
  start_with_client(6);
  cluster->require_success(make_mkdir("/a"));
  cluster->move_subtree("/a", 3);
  create_files(1);
  cluster->get_network().block_link(make_server_node(0), make_controller_node(0));
  cluster->get_network().block_link(make_controller_node(0), make_server_node(0));
  cluster->crash_server(3);
  cluster->require_success(make_rename("/file-0", "/a/file"));
  heal_partitions();
  cluster->restart_server(3);
}

// The parameter is the server that lacks the last entries.
class BrokenLinkRestartTest : public ReplicaRecoveryTest,
                              public testing::WithParamInterface<ServerId> {};

TEST_P(BrokenLinkRestartTest, ServesAfterAllServersRestart) {
  start_with_client(3);
  cluster->crash_server(GetParam());
  create_files(5);
  break_link(0, 1);
  for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
  for (const ServerId server : {0, 1, 2}) {
    cluster->run_for(kSecond);
    cluster->restart_server(server);
  }
  create_files(1);
  heal_partitions();
}

INSTANTIATE_TEST_SUITE_P(Servers, BrokenLinkRestartTest, testing::Values(0, 1, 2));

TEST_F(ReplicaRecoveryTest, ServesAfterPrimaryRestartsWithBrokenLinkBetweenBackups) {
  start_with_client(5);
  create_files(5);
  break_link(1, 2);
  cluster->run_for(2 * kSecond);
  cluster->crash_server(0);
  cluster->restart_server(0);
  create_files(1);
  heal_partitions();
}

// The parameter is the prefix of the names of the unreadable files.
class UnreadableFileTest : public ReplicaRecoveryTest,
                           public testing::WithParamInterface<std::string> {};

TEST_P(UnreadableFileTest, ServerStartsAndCatchesUp) {
  options.server.log = {.checkpoint_log_bytes = 64 << 10, .segment_bytes = 32 << 10};
  start_with_client(3);
  call_controller(*client, RevokeKey{12345});
  create_files(100);
  cluster->run_for(kSecond);
  cluster->crash_server(2);
  ASSERT_GT(cluster->get_disk(2).make_files_unreadable(GetParam()), 0);
  cluster->restart_server(2);
  wait_until_restored();
}

INSTANTIATE_TEST_SUITE_P(Files, UnreadableFileTest,
                         testing::Values("log-", "checkpoint-", "identity", "revoked_keys"));

}  // namespace
}  // namespace canopy::simulation
