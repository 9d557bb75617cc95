// Added and lost servers, and the cost of a large cluster.
#include "simulation/replication_fixture.h"

namespace canopy::simulation {
namespace {

using testing::HasSubstr;
using testing::UnorderedElementsAre;

class MembershipTest : public ReplicationFixture {
 protected:
  MembershipTest() {
    options.server_count = 4;
    options.controller.replacement_delay_ns = 3 * kSecond;
  }

  void wait_until_joining_server_votes() {
    wait_until([&] { return get_entry().change && get_entry().change->is_voting; });
  }
};

TEST_F(MembershipTest, RestoresRedundancyAndSurvivesNextFailure) {
  start_cluster();
  create_files(20);
  cluster->crash_server(2);
  start_writers(1, 10 * kMillisecond);
  wait_until([&] { return cluster->is_healthy(); });
  EXPECT_LT(stop_writers(), 30 * kMillisecond);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 1, 3));

  cluster->crash_server(0);
  create_files(1);
  cluster->restart_server(0);
}

TEST_F(MembershipTest, ReturnsReplicasToReplacedServer) {
  start_cluster();
  create_files(20);
  cluster->crash_server(0);
  wait_until([&] { return cluster->is_healthy(); });
  create_files(20);
  cluster->restart_server(0);
  wait_until_restored();
  cluster->run_for(kSecond);
  EXPECT_FALSE(cluster->find_replica_status(3, 0));
}

TEST_F(MembershipTest, PrefersRestartedMemberToUnfinishedReplacement) {
  start_cluster();
  cluster->crash_server(2);
  wait_until([&] { return get_entry().change.has_value(); });
  cluster->restart_server(2);
  wait_until_restored();
  EXPECT_EQ(get_entry().epoch, 1);
}

TEST_F(MembershipTest, ChoosesAnotherServerIfJoiningOneFails) {
  options.server_count = 7;
  start_cluster();
  cluster->crash_server(2);
  wait_until([&] { return get_entry().change.has_value(); });
  const ServerId joining = get_entry().change->joining;
  cluster->crash_server(joining);
  wait_until([&] { return !absl::c_linear_search(get_entry().members, 2); });
  EXPECT_THAT(get_entry().members, testing::Not(testing::Contains(joining)));
  cluster->restart_server(joining);
  cluster->restart_server(2);
}

TEST_F(MembershipTest, JoiningReplicaHasNoVoteBeforeItsEpoch) {
  start_cluster();
  create_files(1);
  cluster->crash_server(2);
  wait_until([&] {
    const auto status = cluster->find_replica_status(3, 0);
    return status && status->state == ReplicaState::kBackup;
  });
  set_paused(1, true);
  const auto read = start_request(make_stat("/file-0"));
  cluster->run_for(10 * kMillisecond);
  const auto write = start_request(make_create("/a"));
  EXPECT_TRUE(is_blocked(read));
  EXPECT_TRUE(is_blocked(write));
  EXPECT_LT(get_status(0).committed_index, get_status(0).applied_index);
  set_paused(1, false);
  EXPECT_EQ(cluster->wait_for_response(read).error, 0);
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
}

TEST_F(MembershipTest, CommitsOnBothMajoritiesUntilEtcdHasTheNewMembers) {
  start_cluster();
  cluster->crash_server(2);
  wait_until([&] { return get_status(0).epoch == 2; });
  cluster->crash_controller(0);
  create_files(1);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 1, 2));

  // Servers 0 and 3 are a majority of the new members only, and a failover would fence the old
  // ones.
  set_paused(1, true);
  const auto read = start_request(make_stat("/file-0"));
  cluster->run_for(10 * kMillisecond);
  const auto write = start_request(make_create("/a"));
  EXPECT_TRUE(is_blocked(read));
  EXPECT_TRUE(is_blocked(write));

  cluster->restart_controller(0);
  EXPECT_EQ(cluster->wait_for_response(read).error, 0);
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 1, 3));
  set_paused(1, false);
}

TEST_F(MembershipTest, CommitsNothingOnTheOldMembersAloneWhileJoiningServerVotes) {
  start_cluster();
  cluster->get_client().send_controller_request(SetServerMode{2, ServerMode::kDrained});
  wait_until([&] { return get_status(0).epoch == 2; });
  cluster->crash_controller(0);
  create_files(1);
  for (const ServerId server : {1, 3}) set_paused(server, true);
  const auto write = start_request(make_create("/a"));
  EXPECT_TRUE(is_blocked(write));
  for (const ServerId server : {1, 3}) set_paused(server, false);
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  cluster->restart_controller(0);
}

// The parameters are the drained server, and the only server that gets the voting epoch's map.
class ControllerOutageTest : public MembershipTest,
                             public testing::WithParamInterface<std::tuple<ServerId, ServerId>> {};

TEST_P(ControllerOutageTest, ServesIfControllerFailsWhileItSendsTheVotingEpoch) {
  const auto [drained_server, informed_server] = GetParam();
  start_cluster();
  create_files(1);
  cluster->get_client().send_controller_request(
      SetServerMode{drained_server, ServerMode::kDrained});
  wait_until_joining_server_votes();
  const Epoch voting_epoch = get_entry().epoch;
  const FilterId filter = cluster->get_network().add_filter(
      FilterAction::kDrop, [informed = informed_server](const MessageView& message) {
        return message.sender.kind == NodeKind::kController &&
               message.destination != make_server_node(informed);
      });
  wait_until(
      [&, informed = informed_server] { return get_status(informed).epoch == voting_epoch; });
  cluster->crash_controller(0);
  release_messages(filter);
  cluster->run_for(kSecond);
  create_files(1);
  EXPECT_EQ(get_status(get_entry().primary).epoch, voting_epoch);
  EXPECT_TRUE(get_entry().change.has_value());
  cluster->restart_controller(0);
}

INSTANTIATE_TEST_SUITE_P(Servers, ControllerOutageTest,
                         testing::Combine(testing::Values(0, 2), testing::Values(0, 1, 2, 3)));

// The parameter is whether only the disk of the joining server fails.
class FailedJoinTest : public MembershipTest, public testing::WithParamInterface<bool> {};

TEST_P(FailedJoinTest, ServesOnMajorityOfMembersIfJoiningServerFailsWithItsVote) {
  options.server_count = 6;
  options.controller.replacement_delay_ns = 1000 * kSecond;
  start_cluster();
  create_files(20);
  cluster->get_client().send_controller_request(SetServerMode{2, ServerMode::kDrained});
  wait_until([&] { return get_entry().change.has_value(); });
  cluster->crash_server(1);
  wait_until_joining_server_votes();
  const ServerId joining = get_entry().change->joining;
  GetParam() ? cluster->set_disk_stalled(joining, true) : cluster->crash_server(joining);
  create_files(1);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 1, 2));
  cluster->set_disk_stalled(joining, false);
  for (const ServerId server : {1U, joining}) cluster->restart_server(server);
}

INSTANTIATE_TEST_SUITE_P(Faults, FailedJoinTest, testing::Bool());

TEST_F(MembershipTest, ChangesMembersOnlyAfterMarkerIsDurableOnNewMajority) {
  start_cluster();
  cluster->crash_server(2);
  wait_until_joining_server_votes();
  cluster->set_disk_stalled(1, true);
  cluster->set_disk_stalled(3, true);
  cluster->run_for(kSecond);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 1, 2));
  cluster->set_disk_stalled(3, false);
  create_files(1);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 1, 3));
  cluster->set_disk_stalled(1, false);
}

TEST_F(MembershipTest, FencesOldMembersIfPrimaryFailsDuringChange) {
  start_cluster();
  create_files(20);
  cluster->crash_server(2);
  wait_until([&] { return cluster->is_healthy(); });
  cluster->restart_server(2);
  wait_until_joining_server_votes();
  cluster->crash_server(0);
  create_files(1);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 1, 3));
  cluster->restart_server(0);
  wait_until_restored();
}

TEST_F(MembershipTest, GrowsFromOneServerToThreeReplicasPerShard) {
  options.server_count = 1;
  start_cluster();
  start_writers(1, 10 * kMillisecond);
  for (ServerId server = 1; server < 5; ++server) {
    cluster->add_server();
    cluster->run_for(2 * kSecond);
    ASSERT_TRUE(cluster->is_healthy());
    for (const ShardEntry& entry : cluster->get_cluster_map().shards) {
      EXPECT_EQ(entry.members.size(), std::min(server + 1, 3U));
    }
  }
  cluster->move_subtree("/", 4);
  EXPECT_LT(stop_writers(), 30 * kMillisecond);
}

TEST_F(MembershipTest, IdleTrafficPerServerIsIndependentOfClusterSize) {
  const auto count_bytes_per_server = [&](uint32_t server_count) {
    options.server_count = server_count;
    start_cluster();
    cluster->run_for(2 * kSecond);
    uint64_t byte_count = 0;
    const FilterId filter = hold_messages([&](const MessageView& message) {
      if (message.traffic_class <= TrafficClass::kReplication) byte_count += message.bytes.size();
      return false;
    });
    cluster->run_for(3 * kSecond);
    release_messages(filter);
    return static_cast<double>(byte_count) / server_count;
  };
  const double large_cluster_bytes = count_bytes_per_server(100);
  EXPECT_LT(large_cluster_bytes, 1.2 * count_bytes_per_server(5));
}

}  // namespace
}  // namespace canopy::simulation
