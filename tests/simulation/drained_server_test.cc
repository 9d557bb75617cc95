// Drained servers in a salvage, and after the loss of etcd's data.
#include "client/admin/repair.h"
#include "replication/membership.h"
#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::SizeIs;
using testing::UnorderedElementsAre;

class DrainedServerTest : public OperatorFixture {
 protected:
  void replace_servers_and_wait() {
    replace_initial_servers();
    cluster->run_for(kSecond);
  }

  void expect_no_map_before_rebuild() {
    for (const ServerId server : {0, 1, 2}) cluster->restart_server(server);
    cluster->run_for(3 * kSecond);
    EXPECT_THAT([&] { call_controller(*client, CreateCluster{}); },
                testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("has been part of")));
    ASSERT_EQ(cluster->get_cluster_map().version, 0);
    for (const ServerId server : {3, 4, 5}) cluster->restart_server(server);
    cluster->run_for(kSecond);
    ASSERT_EQ(cluster->get_cluster_map().version, 0);
    call_controller(*client, RebuildMap{6});
    EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
    EXPECT_FALSE(has_unrepaired_salvage(cluster->get_cluster_map()));
    // All six servers run in the end, and none of the damaged ones displaces a replica.
    wait_until([&] {
      return absl::c_all_of(cluster->get_cluster_map().servers, std::mem_fn(&ServerEntry::is_up)) &&
             cluster->is_healthy();
    });
    EXPECT_THAT(cluster->list_directory("/"), ElementsAre("file-0"));
  }
};

TEST_F(DrainedServerTest, SurvivorOfSalvageLeavesOnlyAsOneOfThreeMembers) {
  start_with_client(4);
  create_files(5);
  lose_backup_disks();
  // A server above 90% of a limit joins no shard. Otherwise shard 0 would grow while it is frozen.
  for (const ServerId server : {1, 2, 3}) cluster->set_memory_percent(server, 95);
  cluster->run_for(2 * kSecond);
  call_controller(*client, SetServerMode{0, ServerMode::kDrained});
  call_controller(*client, SalvageShards{{}, true});
  repair_cluster(*client);
  // Until its client has had a reply since the repair, a retransmitted mutation gets ETIMEDOUT.
  cluster->require_success(make_stat("/file-0"));
  start_writers(2, /*pause_ns=*/0);
  ASSERT_THAT(get_entry().members, ElementsAre(0));

  for (const ServerId server : {1, 2, 3}) cluster->set_memory_percent(server, 0);
  for (const size_t member_count : {1, 2, 3}) {
    wait_until([&] { return get_entry().change.has_value(); });
    const std::vector<ServerId> members = get_entry().members;
    ASSERT_THAT(members, AllOf(SizeIs(member_count), Contains(0)));
    const size_t call_count = cluster->get_history().size();
    wait_until([&] { return get_entry().members != members; });
    EXPECT_GT(cluster->get_history().size(), call_count) << "member_count " << member_count;
  }
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(1, 2, 3));
}

TEST_F(DrainedServerTest, StartsNoNewClusterOnDrainedServers) {
  replace_servers_and_wait();
  lose_etcd_data();
  expect_no_map_before_rebuild();
}

TEST_F(DrainedServerTest, StartsNoNewClusterOnDisksThatNeverHadReplica) {
  replace_servers_and_wait();
  for (const ServerId server : {0, 1, 2}) restart_with_disk(server, {});
  cluster->run_for(kSecond);
  lose_etcd_data();
  expect_no_map_before_rebuild();
}

TEST_F(DrainedServerTest, StartsNoNewClusterOnDamagedDisks) {
  replace_servers_and_wait();
  lose_etcd_data();
  for (const ServerId server : {0, 1, 2}) {
    SimulatedDisk::Image files = cluster->get_disk(server).copy_image();
    ASSERT_EQ(files.erase("identity"), 1);
    restart_with_disk(server, files);
    cluster->run_for(kSecond);
    cluster->crash_server(server);
  }
  expect_no_map_before_rebuild();
}

TEST_F(DrainedServerTest, NewServerWithDamagedDirectoryJoins) {
  start_with_client(3);
  set_etcd_down(true);
  // After a failed request, the controller starts no write, which could still take effect.
  client->fetch_process_statuses(kSecond);
  cluster->add_server();
  cluster->run_for(kSecond);
  SimulatedDisk::Image files = cluster->get_disk(3).copy_image();
  ASSERT_EQ(files.erase("identity"), 1);
  restart_with_disk(3, files);
  cluster->run_for(kSecond);
  ASSERT_EQ(cluster->get_cluster_map().servers.size(), 3);
  set_etcd_down(false);
  wait_until([&] { return cluster->get_cluster_map().servers.size() == 4; });
  cluster->crash_server(0);
  create_files(1);
  cluster->restart_server(0);
}

}  // namespace
}  // namespace canopy::simulation
