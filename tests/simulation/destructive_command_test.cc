// Without --accept-data-loss, no command of an operator deletes data or reduces its redundancy.
#include "client/admin/fsck.h"
#include "client/admin/repair.h"
#include "client/snapshots.h"
#include "controller/server_selection.h"
#include "controller/stored_map.h"
#include "simulation/old_disk_fixture.h"

namespace canopy::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;
using testing::ThrowsMessage;
using testing::UnorderedElementsAre;

class DestructiveCommandTest : public OldDiskFixture {
 protected:
  DestructiveCommandTest() {
    options.records_history = false;
    start_with_client(3);
    cluster->require_success(make_mkdir("/d"));
  }

  void run_fsck_with_repair() {
    if (!needs_repair(*client)) return;
    check_repair_keeps_snapshots(*client);
    repair_cluster(*client);
  }

  void create_snapshot_with_removed_file() {
    cluster->require_success(make_create("/d/removed"));
    create_snapshot(*client, "first");
    cluster->require_success(make_unlink("/d/removed"));
  }

  void expect_intact_snapshot() {
    EXPECT_THAT(cluster->list_directory("/.snapshots/first/d"), ElementsAre("removed"));
    EXPECT_THAT(run_fsck(*client).problems, IsEmpty());
  }

  void start_servers(uint32_t server_count) {
    for (ServerId server = 0; server < server_count; ++server) cluster->restart_server(server);
    cluster->run_for(5 * kSecond);
  }

  // As an earlier release could have done.
  void overwrite_stored_map(const std::function<void(ClusterMap&)>& change_map) {
    cluster->crash_controller(0);
    cluster->run_for(kSecond);
    ClusterMap map = cluster->get_cluster_map();
    ++map.version;
    change_map(map);
    for (ShardEntry& entry : map.shards) {
      entry.changed_version = map.version;
      ++entry.epoch;
    }
    const auto [key, stored] = *cluster->get_etcd().get_values().begin();
    cluster->get_etcd().apply_swap(key, stored.revision, encode_stored_map(map));
    cluster->restart_controller(0);
  }

  void expect_three_distinct_members() {
    wait_until([&] {
      return absl::c_all_of(cluster->get_cluster_map().shards, [](const ShardEntry& entry) {
        return entry.members.size() == 3 && !find_duplicate_server(entry.members);
      });
    });
    for (const ShardEntry& entry : cluster->get_cluster_map().shards)
      EXPECT_THAT(entry.preferred_members, UnorderedElementsAre(0, 1, 2));
  }

  // The added servers share no shard with the first three. Shard 4 owns "/d".
  void add_three_servers_at_once() {
    cluster->crash_controller(0);
    for (int index = 0; index < 3; ++index) cluster->add_server();
    cluster->restart_controller(0);
    wait_until([&] { return cluster->get_cluster_map().shards.size() == 6; });
    wait_until_restored();
    ASSERT_THAT(cluster->get_cluster_map().shards[4].members, UnorderedElementsAre(3, 4, 5));
    cluster->move_subtree("/d", 4);
    cluster->require_success(make_create("/d/file"));
    cluster->run_for(kSecond);
  }
};

TEST_F(DestructiveCommandTest, RepairThatStartsInAnOutageFreezesNothing) {
  create_snapshot_with_removed_file();
  for (const ServerId server : {1, 2}) cluster->crash_server(server);
  cluster->run_for(3 * kSecond);
  cluster->get_scheduler().schedule_after(5 * kSecond, [this] {
    for (const ServerId server : {1, 2}) cluster->restart_server(server);
  });
  EXPECT_THAT([&] { run_fsck_with_repair(); },
              ThrowsMessage<UnavailableError>(HasSubstr("does not serve")));
  cluster->run_for(10 * kSecond);
  EXPECT_EQ(count_trace_points("repair.applied"), 0);
  expect_intact_snapshot();
}

TEST_F(DestructiveCommandTest, RepairKeepsSnapshotFromAfterItsFirstCheck) {
  check_repair_keeps_snapshots(*client);
  create_snapshot_with_removed_file();
  EXPECT_THAT([&] { repair_cluster(*client); },
              ThrowsMessage<std::runtime_error>(HasSubstr("1 snapshots")));
  expect_intact_snapshot();
}

TEST_F(DestructiveCommandTest, RepairKeepsSnapshotAfterInterruptedFreeze) {
  create_snapshot_with_removed_file();
  call_controller(*client, SetFrozen{true});
  cluster->run_for(kSecond);
  EXPECT_THAT([&] { run_fsck_with_repair(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("1 snapshots")));
  expect_intact_snapshot();
}

TEST_F(DestructiveCommandTest, RepairRefusesMapThatLacksShards) {
  add_three_servers_at_once();
  for (ServerId server = 0; server < 6; ++server) cluster->crash_server(server);
  overwrite_stored_map([](ClusterMap& map) {
    map.servers.resize(3);
    map.shards.resize(3);
  });
  start_servers(3);
  client.emplace(cluster->add_client().make_blocking_client());
  EXPECT_THAT([&] { repair_cluster(*client); },
              ThrowsMessage<std::runtime_error>(HasSubstr("has only 3 shards")));
  lose_etcd_data();
  start_servers(6);
  call_controller(*client, RebuildMap{6});
  cluster->require_success(make_rename("/d/file", "/renamed"));
  EXPECT_THAT(run_fsck(*client).problems, IsEmpty());
}

TEST_F(DestructiveCommandTest, ResizeAfterRebuildWithOneMemberGivesDistinctMembers) {
  cluster->run_for(kSecond);
  lose_etcd_data();
  cluster->get_disk(1).wipe();
  for (const ServerId server : {1, 2}) cluster->restart_server(server);
  cluster->run_for(5 * kSecond);
  call_controller(*client, RebuildMap{3, {0}, true});
  repair_cluster(*client);
  wait_until([&] { return get_entry().members.size() == 2; });
  cluster->restart_server(0);
  undrain_server(*client, 0);
  set_shards_per_server(*client, 2);
  expect_three_distinct_members();
  EXPECT_EQ(count_trace_points("controller.refuse_invalid_map"), 0);
}

TEST_F(DestructiveCommandTest, CorrectsStoredDuplicateWithoutLosingItsCommits) {
  for (const ServerId primary : {0, 2}) {
    overwrite_stored_map([&](ClusterMap& map) {
      map.shards[0].members = map.shards[0].preferred_members = {0, 2, 0};
      map.shards[0].primary = primary;
      map.shards[0].primary_incarnation = map.servers[primary].incarnation;
    });
    start_writers(4);
    expect_three_distinct_members();
    wait_until_restored();
    stop_writers();
    const std::vector<std::string> names = cluster->list_directory("/");
    restart_with_disk(0, {});
    EXPECT_EQ(cluster->list_directory("/"), names);
    wait_until_restored();
  }
}

TEST_F(DestructiveCommandTest, RebuildRefusesCountWithoutAddedServers) {
  add_three_servers_at_once();
  lose_etcd_data();
  start_servers(3);
  EXPECT_THAT(client->fetch_process_statuses(kSecond).controllers.at(0)->problem,
              HasSubstr("the cluster has at least 6"));
  EXPECT_THAT(get_refusal(RebuildMap{3}), HasSubstr("more than 3 servers"));
  EXPECT_THAT(get_refusal(RebuildMap{3, {}, true}), HasSubstr("more than 3 servers"));
}

TEST_F(DestructiveCommandTest, RebuildNeedsNoSalvageForServerThatHasNeverJoined) {
  create_snapshot_with_removed_file();
  lose_etcd_data();
  cluster->add_server();
  start_servers(3);
  EXPECT_THAT(client->fetch_process_statuses(kSecond).controllers.at(0)->problem,
              HasSubstr("the cluster has at least 3"));
  EXPECT_THAT(get_refusal(RebuildMap{4}), HasSubstr("pass --servers 3"));
  ASSERT_EQ(get_refusal(RebuildMap{3}), "");
  wait_until([&] { return cluster->get_cluster_map().shards.size() == 4; });
  wait_until_restored();
  expect_intact_snapshot();
}

// Only server 3 gets the map in which it has joined.
TEST_F(DestructiveCommandTest, RebuildNeedsNoSalvageForShardThatHasNeverServed) {
  create_snapshot_with_removed_file();
  for (const ServerId server : {0, 1, 2}) set_paused(server, true);
  cluster->add_server();
  wait_until([&] { return cluster->get_cluster_map().shards.size() == 4; });
  cluster->run_for(100 * kMillisecond);
  lose_etcd_data();
  for (const ServerId server : {0, 1, 2}) set_paused(server, false);
  start_servers(4);
  ASSERT_EQ(get_refusal(RebuildMap{4}), "");
  wait_until_restored();
  EXPECT_THAT(cluster->get_cluster_map().shards[3].members, SizeIs(3));
  expect_intact_snapshot();
}

}  // namespace
}  // namespace canopy::simulation
