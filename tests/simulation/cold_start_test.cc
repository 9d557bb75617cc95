// The cold-start barrier, and disks that return with commits which their shard lacks.
#include "client/admin/cluster_health.h"
#include "client/admin/fsck.h"
#include "client/admin/repair.h"
#include "replication/membership.h"
#include "simulation/old_disk_fixture.h"

namespace canopy::simulation {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class ColdStartTest : public OldDiskFixture {
 protected:
  bool is_waiting(ShardId shard) const {
    return waits_at_barrier(cluster->get_cluster_map().shards[shard]);
  }

  bool is_serving(ShardId shard) {
    const auto status =
        cluster->find_replica_status(cluster->get_cluster_map().shards[shard].primary, shard);
    return status && status->state == ReplicaState::kServing;
  }

  std::vector<ShardId> list_serving_shards() {
    std::vector<ShardId> shards;
    for (ShardId shard = 0; shard < cluster->get_server_count(); ++shard) {
      if (is_serving(shard)) shards.push_back(shard);
    }
    return shards;
  }

  std::vector<ServerId> list_refused_servers() const {
    std::vector<ServerId> servers;
    const ClusterMap map = cluster->get_cluster_map();
    for (ServerId server = 0; server < map.servers.size(); ++server) {
      if (map.servers[server].has_old_disk) servers.push_back(server);
    }
    return servers;
  }

  // The findings of `canopy status`, one per line.
  std::string fetch_findings() {
    const auto [servers, controllers] = client->fetch_process_statuses(kSecond);
    std::string text;
    for (const HealthFinding& finding :
         assess_health(cluster->get_cluster_map(), servers, controllers))
      text += fmt::format("{}: {}\n", finding.cause, finding.next_step);
    return text;
  }

  // Leaves the witness that a test is about as the only one.
  void drop_commit_notices() {
    cluster->get_network().add_filter(FilterAction::kDrop, [](const MessageView& message) {
      return get_message_type(message) == MessageType::kCommitNotice;
    });
  }

  // No controller learns of "/file-0" on shard 0, whose servers 0 to 2 get copies from before it.
  // Leaves those servers stopped, and returns the current disks.
  DiskCopies replace_disks_after_write_without_controller() {
    start_with_client(6);
    cluster->run_for(3 * kSecond);
    DiskCopies old_disks = copy_disks();
    cluster->crash_controller(0);
    create_files(1);
    cluster->run_for(1200 * kMillisecond);
    DiskCopies current_disks = copy_disks();
    old_disks.resize(3);
    replace_disks(old_disks);
    return current_disks;
  }

  // Server 2 is drained, and the server that joins shard 0 has the only disk with "/file-0". Leaves
  // the controller stopped, and returns the copies.
  DiskCopies copy_disks_before_write_to_joining_server() {
    start_with_client(6);
    drop_commit_notices();
    call_controller(*client, SetServerMode{2, ServerMode::kDrained});
    wait_until([&] { return get_entry().change.has_value(); });
    cluster->run_for(100 * kMillisecond);  // Until the servers have the map.
    cluster->crash_controller(0);
    const ServerId joining = get_entry().change->joining;
    cluster->run_for(3 * kSecond);
    DiskCopies old_disks = copy_disks();
    create_files(1);
    cluster->run_for(2 * kSecond);
    old_disks[joining] = cluster->get_disk(joining).copy_image();
    return old_disks;
  }

  void rebuild_lost_map() {
    lose_etcd_data();
    restart_all_servers();
    call_controller(*client, RebuildMap{options.server_count});
    wait_until_restored();
  }

  // Only the channel of shard 0 knows the last commits of shard 3, whose servers 3 to 5 get copies
  // from before them. Leaves all servers stopped, and returns their current disks.
  DiskCopies replace_disks_after_witnessed_move(ShardId exporter, ShardId importer) {
    start_with_client(6);
    drop_commit_notices();
    cluster->require_success(make_mkdir("/d"));
    cluster->require_success(make_create("/d/file"));
    cluster->move_subtree("/d", exporter);
    cluster->run_for(3 * kSecond);
    DiskCopies old_disks = copy_disks();
    cluster->crash_controller(0);
    cluster->move_subtree("/d", importer);
    cluster->run_for(100 * kMillisecond);
    DiskCopies current_disks = copy_disks();
    std::copy_n(current_disks.begin(), 3, old_disks.begin());
    replace_disks(old_disks);
    cluster->restart_controller(0);
    return current_disks;
  }

  // All shards serve from copies that lack "/lost", of which nothing knows. Returns the disks that
  // have it.
  DiskCopies serve_from_undetected_copies(uint32_t server_count) {
    options.records_history = false;
    start_with_client(server_count);
    cluster->run_for(3 * kSecond);
    const DiskCopies old_disks = copy_disks();
    cluster->crash_controller(0);
    cluster->require_success(make_create("/lost"));
    cluster->run_for(2 * kSecond);
    DiskCopies current_disks = copy_disks();
    replace_disks(old_disks);
    cluster->restart_controller(0);
    restart_all_servers();
    create_files(20);  // The primary then retains no entry from before its epoch.
    cluster->run_for(kSecond);
    return current_disks;
  }

  // The replica of shard 0 on `server` is reported, and still has "/lost" after a restart.
  void expect_kept_replica(ServerId server) {
    for (int start_count = 0; start_count < 2; ++start_count) {
      cluster->run_for(40 * kSecond);
      EXPECT_THAT(fetch_findings(),
                  HasSubstr(fmt::format("server {} reports for shard 0: this replica has "
                                        "acknowledged writes that the shard has lost",
                                        server)));
      const StateStore* state = cluster->find_server(server)->find_replica_state(0);
      ASSERT_NE(state, nullptr);
      EXPECT_TRUE(
          state->find_value(Table::kEntry, make_entry_key(cluster->fetch_placement("/"), "lost")));
      cluster->crash_server(server);
      cluster->restart_server(server);
    }
  }

  // Puts back the disks of shard 0. Server `first` starts while the controller still has the last
  // reports of the others.
  void start_on_current_disks_after_power_loss(const DiskCopies& current_disks, ServerId first) {
    for (ServerId server = 0; server < options.server_count; ++server)
      cluster->crash_server(server, CrashKind::kPowerLoss);
    for (const ServerId server : {0, 1, 2})
      cluster->get_disk(server).restore_image(current_disks[server]);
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
    drop_commit_notices();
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
    for (const ServerId server : {0, 4}) block_reports(server);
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
};

TEST_F(ColdStartTest, AcceptsCurrentDisksAfterRefusingOldOnes) {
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

TEST_F(ColdStartTest, EmptyDiskAmongOldOnesDoesNotOpenBarrier) {
  DiskCopies old_disks = start_and_copy_old_disks();
  const DiskCopies current_disks = copy_disks();
  old_disks[2] = {};
  replace_disks(old_disks);
  restart_all_servers();
  ASSERT_TRUE(is_waiting(1));

  // Server 0 alone may lack a commit that servers 1 and 2 had.
  for (const ServerId server : {0, 2}) cluster->crash_server(server);
  restart_with_disk(2, {});
  restart_with_disk(0, current_disks[0]);
  cluster->run_for(5 * kSecond);
  EXPECT_TRUE(is_waiting(1));

  restart_with_disk(1, current_disks[1]);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
}

TEST_F(ColdStartTest, OutageOfEtcdDoesNotOpenBarrier) {
  const DiskCopies old_disks = start_and_copy_old_disks();
  const DiskCopies current_disks = copy_disks();
  set_etcd_down(true);
  // After a failed request, the controller starts no write, which could still take effect.
  client->fetch_process_statuses(kSecond);
  replace_disks(old_disks);
  restart_all_servers();
  set_etcd_down(false);
  cluster->run_for(5 * kSecond);
  EXPECT_TRUE(is_waiting(1));
  EXPECT_EQ(cluster->get_trace_point_count("controller.admit_cold_shard"), 0);
  replace_disks(current_disks);
  restart_all_servers();
  wait_until_restored();
}

TEST_F(ColdStartTest, RefusalHoldsEveryColdShard) {
  const DiskCopies old_disks = start_and_copy_old_disks(6);
  const DiskCopies current_disks = copy_disks();
  replace_disks(old_disks);
  restart_all_servers();
  ASSERT_THAT(list_serving_shards(), IsEmpty());
  EXPECT_THAT(fetch_findings(),
              AllOf(HasSubstr("shard 1, 2, 3, 4, 5 does not serve: all members have restarted"),
                    HasSubstr("servers 0, 1, 2 were found on old copies")));

  for (const ServerId server : {0, 1, 2}) {
    cluster->crash_server(server);
    cluster->run_for(3 * kSecond);
    EXPECT_THAT(list_serving_shards(), IsEmpty());
  }
  for (const ServerId server : {0, 1, 2}) restart_with_disk(server, current_disks[server]);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
}

TEST_F(ColdStartTest, ShardWithTwoUndetectedOldDisksWaitsForItsCurrentDisk) {
  const DiskCopies current_disks = replace_disks_after_unrecorded_write();
  restart_all_servers();
  for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
  for (const ServerId server : {0, 1, 2}) restart_with_disk(server, current_disks[server]);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/d"), ElementsAre("unrecorded"));
}

TEST_F(ColdStartTest, HoldsShardThatStartsBeforeTheRefusingOne) {
  EXPECT_THAT(list_names_after_staggered_start(5 * kSecond), ElementsAre("unrecorded"));
}

TEST_F(ColdStartTest, HoldsShardWhoseLastMemberReportsFirstToRestartedController) {
  EXPECT_THAT(list_names_after_controller_restart(500 * kMillisecond), ElementsAre("unrecorded"));
}

TEST_F(ColdStartTest, HoldsShardWhoseMembersReportLateToRestartedController) {
  const std::vector<std::string> names = list_names_after_controller_restart(4 * kSecond);
  EXPECT_THAT(names, ElementsAre("unrecorded"));
}

TEST_F(ColdStartTest, HoldsShardThatStartsLongBeforeTheRefusingOne) {
  const std::vector<std::string> names = list_names_after_staggered_start(15 * kSecond);
  EXPECT_THAT(names, ElementsAre("unrecorded"));
}

TEST_F(ColdStartTest, WaitsForAbsentServersUntilTheyAreDeclared) {
  start_with_client(6);
  cluster->run_for(3 * kSecond);
  cluster->crash_server(0);
  create_files(1);
  cluster->run_for(3 * kSecond);
  for (ServerId server = 1; server < 6; ++server) cluster->crash_server(server);
  for (const ServerId server : {0, 4, 5}) cluster->restart_server(server);
  cluster->run_for(600 * kSecond);
  EXPECT_THAT(fetch_findings(), HasSubstr("has shown its last commits: start server 1, 2, 3; if "
                                          "one is lost for good, run `canopy server drain ID`"));
  for (const ServerId server : {1, 2, 3}) {
    cluster->run_for(3 * kSecond);
    EXPECT_FALSE(is_serving(4));
    call_controller(*client, DeclareAbsent{server});
  }
  wait_until([&] { return is_serving(4); });
  EXPECT_FALSE(is_serving(0));  // Its only replica lacks a write.
}

TEST_F(ColdStartTest, RestartOnEmptyDiskJustAfterPowerLossOpensBarrier) {
  DiskCopies old_disks = start_and_copy_old_disks(6);
  DiskCopies current_disks = copy_disks();
  old_disks[0] = current_disks[0] = {};
  replace_disks(old_disks);
  restart_all_servers();
  ASSERT_THAT(list_refused_servers(), ElementsAre(0, 1, 2));
  start_on_current_disks_after_power_loss(current_disks, 0);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
}

TEST_F(ColdStartTest, RestartOnEmptyDiskDuringRefusalDoesNotOpenBarrier) {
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

TEST_F(ColdStartTest, RestartOnLaggingDiskJustAfterPowerLossOpensBarrier) {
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
  ASSERT_THAT(list_refused_servers(), ElementsAre(0, 1, 2));
  start_on_current_disks_after_power_loss(current_disks, 2);
  cluster->run_for(20 * kSecond);
  EXPECT_TRUE(cluster->is_healthy());
}

TEST_F(ColdStartTest, BarrierHoldsWhileDisksAreReplacedOneByOne) {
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
    EXPECT_TRUE(is_waiting(1)) << "server=" << server;
    restart_with_disk(server, current_disks[server]);
    cluster->run_for(5 * kSecond);
  }
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
}

TEST_F(ColdStartTest, RestartOfMembersOpensBarrierOnceNoShardRefusesItsDisks) {
  const DiskCopies old_disks = start_and_copy_old_disks();
  const DiskCopies current_disks = copy_disks();
  replace_disks(old_disks);
  restart_all_servers();
  restart_with_disk(0, current_disks[0]);
  cluster->run_for(5 * kSecond);
  EXPECT_TRUE(is_waiting(1));
  EXPECT_THAT(fetch_findings(), HasSubstr("servers 1, 2 were found on old copies"));
  for (const ServerId server : {1, 2}) {
    cluster->crash_server(server);
    cluster->restart_server(server);
  }
  wait_until_restored();
}

TEST_F(ColdStartTest, SalvageOpensBarrier) {
  replace_disks(start_and_copy_old_disks());
  restart_all_servers();
  ASSERT_TRUE(is_waiting(1));
  EXPECT_THAT(call_controller(*client, SalvageShards{{}, true}),
              ElementsAre(HasSubstr("shard 0 continues")));
  repair_cluster(*client);
  wait_until_restored();
}

TEST_F(ColdStartTest, ServerThatIsAddedDuringRefusalJoinsAfterIt) {
  const DiskCopies old_disks = start_and_copy_old_disks();
  const DiskCopies current_disks = copy_disks();
  replace_disks(old_disks);
  restart_all_servers();
  cluster->add_server();
  cluster->run_for(5 * kSecond);
  cluster->crash_server(3);
  replace_disks(current_disks);
  cluster->restart_server(3);
  restart_all_servers();
  verify_cluster(*cluster);
}

// The primary's disk has the change, and server 2 is gone, so the vote depends on server 1.
TEST_F(ColdStartTest, JoiningServerVotesOnlyOnceAMajorityHasLoggedTheChange) {
  start_with_client(6);
  cluster->run_for(3 * kSecond);
  cluster->crash_server(2);
  cluster->set_disk_stalled(1, true);
  call_controller(*client, SetServerMode{2, ServerMode::kDrained});
  const Epoch epoch = get_entry().epoch;
  cluster->run_for(3 * kSecond);
  ASSERT_TRUE(get_entry().change.has_value());
  EXPECT_EQ(get_entry().epoch, epoch);
  cluster->set_disk_stalled(1, false);
  wait_until([&] { return !contains_server(get_entry().members, 2); });
}

TEST_F(ColdStartTest, MapVersionCountIsIndependentOfClusterSize) {
  for (const uint32_t server_count : {3, 200}) {
    start_with_client(server_count);
    for (ServerId server = 0; server < server_count; ++server) cluster->crash_server(server);
    cluster->run_for(3 * kSecond);
    const uint64_t version = cluster->get_cluster_map().version;
    const Nanoseconds start_ns = cluster->get_now_ns();
    for (ServerId server = 0; server < server_count; ++server) cluster->restart_server(server);
    while (!cluster->is_healthy() && cluster->get_now_ns() < start_ns + kSecond)
      cluster->run_for(10 * kMillisecond);
    EXPECT_TRUE(cluster->is_healthy()) << "server_count=" << server_count;
    EXPECT_LE(cluster->get_cluster_map().version - version, 12) << "server_count=" << server_count;
  }
}

TEST_F(ColdStartTest, ChannelOfReceiverShowsOldDisksOfSender) {
  const DiskCopies current_disks = replace_disks_after_witnessed_move(3, 0);
  restart_all_servers();
  EXPECT_THAT(list_serving_shards(), IsEmpty());
  EXPECT_THAT(fetch_findings(), HasSubstr("servers 3, 4, 5 are old copies"));
  for (const ServerId server : {3, 4, 5}) restart_with_disk(server, current_disks[server]);
  verify_cluster(*cluster);
}

TEST_F(ColdStartTest, ChannelOfSenderShowsOldDisksOfReceiver) {
  const DiskCopies current_disks = replace_disks_after_witnessed_move(0, 3);
  for (const ServerId server : {3, 4, 5}) cluster->restart_server(server);
  cluster->run_for(60 * kSecond);
  restart_all_servers();
  EXPECT_THAT(list_refused_servers(), ElementsAre(3, 4, 5));
  for (const ServerId server : {3, 4, 5}) restart_with_disk(server, current_disks[server]);
  verify_cluster(*cluster);
}

TEST_F(ColdStartTest, WarmShardIsAWitnessAndKeepsServing) {
  start_with_client(6);
  drop_commit_notices();
  cluster->require_success(make_mkdir("/d"));
  cluster->run_for(3 * kSecond);
  const DiskCopies old_disks = copy_disks();
  cluster->crash_controller(0);
  cluster->move_subtree("/d", 3);
  cluster->run_for(100 * kMillisecond);  // Until shard 0 has logged the acknowledgement.
  for (const ServerId server : {3, 4, 5}) restart_with_disk(server, old_disks[server]);
  cluster->restart_controller(0);
  cluster->run_for(5 * kSecond);
  EXPECT_THAT(list_refused_servers(), ElementsAre(3, 4, 5));
  EXPECT_THAT(list_serving_shards(), ElementsAre(0, 1, 2, 4, 5));
  cluster->crash_server(0);
  create_files(1);
}

TEST_F(ColdStartTest, DiskOfJoiningServerShowsOldDisksOfMembers) {
  replace_disks(copy_disks_before_write_to_joining_server());
  cluster->restart_controller(0);
  restart_all_servers();
  EXPECT_THAT(list_refused_servers(), ElementsAre(0, 1, 2));
}

TEST_F(ColdStartTest, RunningJoiningServerShowsOldDisksOfMembers) {
  DiskCopies old_disks = copy_disks_before_write_to_joining_server();
  old_disks.resize(3);
  replace_disks(old_disks);
  for (const ServerId server : {0, 1, 2}) cluster->restart_server(server);
  cluster->restart_controller(0);
  cluster->run_for(5 * kSecond);
  EXPECT_THAT(list_refused_servers(), ElementsAre(0, 1, 2));
}

TEST_F(ColdStartTest, RunningServerOfOtherShardsShowsOldDisks) {
  replace_disks_after_write_without_controller();
  cluster->restart_controller(0);
  for (const ServerId server : {0, 1, 2}) cluster->restart_server(server);
  cluster->run_for(5 * kSecond);
  EXPECT_THAT(list_refused_servers(), ElementsAre(0, 1, 2));
}

TEST_F(ColdStartTest, DiskOfOtherShardsShowsOldDisksAfterPowerLossOfAllMachines) {
  const DiskCopies current_disks = replace_disks_after_write_without_controller();
  for (const ServerId server : {3, 4, 5}) cluster->crash_server(server, CrashKind::kPowerLoss);
  cluster->restart_controller(0);
  restart_all_servers();
  EXPECT_THAT(list_refused_servers(), ElementsAre(0, 1, 2));
  for (const ServerId server : {0, 1, 2}) restart_with_disk(server, current_disks[server]);
  verify_cluster(*cluster);
}

TEST_F(ColdStartTest, SalvageAcceptsLossThatOnlyAChannelShows) {
  options.records_history = false;
  replace_disks_after_witnessed_move(3, 0);
  restart_all_servers();
  EXPECT_THAT(call_controller(*client, SalvageShards{{}, true}),
              ElementsAre(HasSubstr("shard 3 continues")));
  // The witness is still on the disks of shard 0.
  replace_disks(copy_disks());
  restart_all_servers();
  repair_cluster(*client);
  EXPECT_THAT(cluster->list_directory("/d"), ElementsAre("file"));
  verify_cluster(*cluster);
}

TEST_F(ColdStartTest, OneLostServerStopsOnlyItsShardsUntilItIsDrained) {
  for (const ServerId lost_server : {0, 1}) {
    start_with_client(6);
    start_writers(2);
    cluster->run_for(3 * kSecond);
    for (ServerId server = 0; server < 6; ++server)
      cluster->crash_server(server, CrashKind::kPowerLoss);
    for (ServerId server = 0; server < 6; ++server) {
      if (server != lost_server) cluster->restart_server(server);
    }
    cluster->run_for(20 * kSecond);
    EXPECT_EQ(list_serving_shards().size(), 3);
    EXPECT_THAT(fetch_findings(), HasSubstr("canopy server drain"));
    drain_server(*client, lost_server);
    stop_writers();
    verify_cluster(*cluster);
  }
}

TEST_F(ColdStartTest, RefusedDrainStillDeclaresServerAbsent) {
  start_with_client(3);
  create_files(1);
  replace_disks(copy_disks());
  for (const ServerId server : {1, 2}) cluster->restart_server(server);
  cluster->run_for(5 * kSecond);
  EXPECT_THAT([&] { drain_server(*client, 0); },
              testing::ThrowsMessage<std::runtime_error>(
                  AllOf(HasSubstr("now recover without it"), HasSubstr("add a server first"))));
  create_files(1);
  cluster->restart_server(0);
  wait_until_restored();
  EXPECT_FALSE(cluster->get_cluster_map().servers[0].is_absent);
  verify_cluster(*cluster);
}

// The write is on servers 0 and 1 only, and server 1 gets an old copy.
TEST_F(ColdStartTest, DrainedServerIsAwaitedUnlessItIsDeclaredAbsent) {
  start_with_client(4);
  cluster->run_for(3 * kSecond);
  const DiskCopies old_disks = copy_disks();
  call_controller(*client, SetServerMode{0, ServerMode::kDrained});
  cluster->crash_controller(0);
  cluster->crash_server(2);
  cluster->crash_server(3);
  create_files(1);
  replace_disks(copy_disks());
  cluster->restart_controller(0);
  restart_with_disk(1, old_disks[1]);
  for (const ServerId server : {2, 3}) cluster->restart_server(server);
  cluster->run_for(40 * kSecond);
  EXPECT_FALSE(is_serving(0));
  cluster->restart_server(0);
  verify_cluster(*cluster);
}

TEST_F(ColdStartTest, KeepsReturningDiskOfMemberUntilItIsEmptied) {
  const DiskCopies current_disks = serve_from_undetected_copies(3);
  restart_with_disk(2, current_disks[2]);
  expect_kept_replica(2);
  create_files(1);
  restart_with_disk(2, {});
  wait_until_restored();
}

TEST_F(ColdStartTest, KeepsReturningDiskAfterRebuildOfTheMap) {
  const DiskCopies current_disks = serve_from_undetected_copies(3);
  for (int rebuild_count = 0; rebuild_count < 2; ++rebuild_count) rebuild_lost_map();
  restart_with_disk(2, current_disks[2]);
  expect_kept_replica(2);
}

TEST_F(ColdStartTest, KeepsDiskThatReturnsDuringRebuildOfTheMap) {
  const DiskCopies current_disks = serve_from_undetected_copies(3);
  lose_etcd_data();
  cluster->get_disk(2).restore_image(current_disks[2]);
  restart_all_servers();
  call_controller(*client, RebuildMap{3});
  expect_kept_replica(2);
}

TEST_F(ColdStartTest, RebuiltMapStillAcceptsTheLossOfASalvage) {
  const DiskCopies current_disks = serve_from_undetected_copies(3);
  for (const ServerId server : {1, 2}) restart_with_disk(server, current_disks[server]);
  cluster->run_for(10 * kSecond);
  call_controller(*client, SalvageShards{{}, true});
  repair_cluster(*client);
  wait_until_restored();
  rebuild_lost_map();
  restart_with_disk(2, current_disks[2]);
  wait_until_restored();
  EXPECT_THAT(fetch_findings(), IsEmpty());
}

TEST_F(ColdStartTest, KeepsReturningDiskOfFormerMember) {
  const DiskCopies current_disks = serve_from_undetected_copies(4);
  drain_server(*client, 2);
  restart_with_disk(2, current_disks[2]);
  expect_kept_replica(2);
  call_controller(*client, SetServerMode{2, ServerMode::kActive});
  expect_kept_replica(2);
}

TEST_F(ColdStartTest, KeepsDiskOfFormerMemberThatReturnsDuringRebuildOfTheMap) {
  const DiskCopies current_disks = serve_from_undetected_copies(4);
  drain_server(*client, 2);
  cluster->run_for(kSecond);
  lose_etcd_data();
  cluster->get_disk(2).restore_image(current_disks[2]);
  restart_all_servers();
  call_controller(*client, RebuildMap{4});
  expect_kept_replica(2);
}

TEST_F(ColdStartTest, KeepsDiskOfFormerMemberAfterTheMapHasForgottenTheColdStart) {
  const DiskCopies current_disks = serve_from_undetected_copies(4);
  const Epoch epoch = get_entry().cold_starts.back().epoch;
  drain_server(*client, 2);
  restart_with_disk(2, current_disks[2]);
  while (get_entry().cold_starts.front().epoch <= epoch) {
    cluster->run_for(kSecond);
    replace_disks(copy_disks());
    restart_all_servers();
  }
  replace_disks(copy_disks());
  restart_all_servers();
  expect_kept_replica(2);
}

TEST_F(ColdStartTest, RebuildCountsNoKeptReplicaAsIntact) {
  const DiskCopies current_disks = serve_from_undetected_copies(3);
  restart_with_disk(2, current_disks[2]);
  cluster->run_for(3 * kSecond);
  lose_etcd_data();
  cluster->get_disk(1).wipe();
  restart_all_servers();
  EXPECT_THAT(get_refusal(RebuildMap{3}), HasSubstr("needs 2 intact replicas but has 1"));
}

TEST_F(ColdStartTest, RebuildReturnsToTheKeptDisksOnlyByASalvage) {
  DiskCopies current_disks = serve_from_undetected_copies(3);
  restart_with_disk(0, current_disks[0]);
  cluster->run_for(3 * kSecond);
  lose_etcd_data();
  current_disks[0] = cluster->get_disk(0).copy_image();
  replace_disks(current_disks);
  restart_all_servers();
  EXPECT_THAT(get_refusal(RebuildMap{3}), HasSubstr("--accept-data-loss"));
  call_controller(*client, RebuildMap{3, {}, true});
  repair_cluster(*client);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("lost"));
}

TEST_F(ColdStartTest, SalvageReturnsToTheKeptDisks) {
  const DiskCopies current_disks = serve_from_undetected_copies(3);
  replace_disks(current_disks);
  restart_all_servers();
  ASSERT_FALSE(is_serving(0));
  EXPECT_THAT(fetch_findings(), HasSubstr("acknowledged writes that the shard has lost"));
  call_controller(*client, SalvageShards{{}, true});
  repair_cluster(*client);
  wait_until_restored();
  EXPECT_THAT(cluster->list_directory("/"), ElementsAre("lost"));
  EXPECT_THAT(fetch_findings(), IsEmpty());
}

TEST_F(ColdStartTest, SalvageGivesUpTwoKeptDisks) {
  const DiskCopies current_disks = serve_from_undetected_copies(3);
  for (const ServerId server : {1, 2}) restart_with_disk(server, current_disks[server]);
  cluster->run_for(10 * kSecond);
  call_controller(*client, SalvageShards{{}, true});
  repair_cluster(*client);
  wait_until_restored();
  EXPECT_EQ(cluster->list_directory("/").size(), 20);
  EXPECT_THAT(run_fsck(*client).problems, IsEmpty());
}

}  // namespace
}  // namespace canopy::simulation
