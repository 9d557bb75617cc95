// Servers near their limits. Shard N is on servers N, N + 1 and N + 2 of five.
#include "client/admin/server_lifecycle.h"
#include "simulation/link_checks.h"
#include "simulation/replication_fixture.h"

namespace canopy::simulation {
namespace {

using testing::UnorderedElementsAre;

class CapacityTest : public ReplicationFixture {
 protected:
  CapacityTest() { options.server_count = 5; }

  void set_memory_percent(ServerId server, uint64_t percent) {
    cluster->set_memory_percent(server, percent);
    cluster->run_for(kSecond);
  }
  uint64_t count_entries(ShardId shard) {
    return cluster->find_replica_status(shard, shard).value().entry_count;
  }
  int get_error(const Request& request) { return cluster->execute_request(request).error; }
};

TEST_F(CapacityTest, FullBackupMakesShardRefuseOnlyGrowth) {
  options.records_history = false;
  start_cluster();
  create_files(3);
  cluster->require_success(make_mkdir("/other"));
  cluster->move_subtree("/other", 3);
  set_memory_percent(2, 100);

  cluster->require_success(make_create("/other/file"));
  Request set_xattr = make_request(Operation::kSetXattr, "/file-0");
  set_xattr.name = "user.name";
  for (const Request& request :
       {make_create("/new"), make_mkdir("/new"), make_symlink("target", "/new"), set_xattr,
        make_link("/other/file", "/new"), make_rename("/other/file", "/new")}) {
    EXPECT_EQ(get_error(request), ENOSPC) << static_cast<int>(request.operation);
  }
  EXPECT_EQ(get_error(make_create("/file-0")), EEXIST);
  for (const Request& request :
       {make_stat("/file-0"), make_chmod("/file-0", 0600), make_unlink("/file-0"),
        make_rename("/file-1", "/renamed"), make_rename("/file-2", "/other/moved")}) {
    cluster->require_success(request);
  }

  set_memory_percent(2, 99);
  cluster->require_success(make_create("/new"));
}

TEST_F(CapacityTest, StatusIsDegradedUntilPrimaryAcceptsCreates) {
  options.records_history = false;
  start_cluster();
  set_memory_percent(2, 100);
  const FilterId replies = hold_messages([](const MessageView& message) {
    return message.sender == make_server_node(2) &&
           decode_replication_message<AppendReply>(message);
  });
  cluster->set_memory_percent(2, 0);
  wait_until([&] {
    return cluster->find_server(2)->get_status().capacity.get_level() == CapacityLevel::kNormal;
  });
  ASSERT_EQ(get_error(make_create("/file")), ENOSPC);
  EXPECT_THAT(list_findings(*cluster, cluster->get_client()),
              testing::Contains(testing::HasSubstr("shard 0 refuses creates")));

  release_messages(replies);
  wait_until([&] { return get_status(0).capacity_level == CapacityLevel::kNormal; });
  cluster->require_success(make_create("/file"));
  cluster->run_for(kSecond);
  EXPECT_THAT(list_findings(*cluster, cluster->get_client()), testing::IsEmpty());
}

TEST_F(CapacityTest, ShedsOnlyToShardsWithoutLimitedServer) {
  options.server.balancer.is_enabled = true;
  start_cluster();
  create_files(50);
  set_memory_percent(1, 85);
  EXPECT_EQ(count_entries(0), 50);
  set_memory_percent(2, 95);
  wait_until([&] { return count_entries(3) == 50; });
}

TEST_F(CapacityTest, ImporterStopsMoveInProgress) {
  options.server.shard.migration.handoff_record_count = 2;
  options.server.shard.migration.handoff_window_bytes = 1;
  start_cluster();
  create_files(100);
  set_memory_percent(4, 95);
  const MoveRange move{cluster->fetch_subtree_range("/"), 3};
  EXPECT_THAT(std::get<AdminError>(cluster->get_client().execute_admin_request(3, move)).message,
              testing::HasSubstr("accepts no import"));

  cluster->get_client().execute_admin_request(0, move);
  wait_until([&] { return count_entries(3) > 0; });
  cluster->run_for(kSecond);
  EXPECT_TRUE(cluster->fetch_shard_status(0).exports.empty());
  EXPECT_LT(count_entries(3), 10);
}

TEST_F(CapacityTest, PlacesNoReplicaOnLimitedServer) {
  start_cluster();
  set_memory_percent(3, 85);
  BlockingClient client = cluster->add_client().make_blocking_client();
  drain_server(client, 1);
  EXPECT_THAT(get_entry().members, UnorderedElementsAre(0, 2, 4));
}

TEST_F(CapacityTest, OnlyReplacementPausesAfterItReachesItsLimit) {
  options.server_count = 4;
  options.controller.replacement_delay_ns = kSecond;
  start_cluster();
  // The transfer of shard 0 never ends, and brings server 3 to its limit.
  const FilterId filter = drop_entries_to(3);
  cluster->crash_server(1);
  int attempt_count = 0;
  bool is_joining = false;
  for (int step = 0; step < 300; ++step) {
    cluster->run_for(100 * kMillisecond);
    const bool was_joining = std::exchange(is_joining, get_entry().change.has_value());
    attempt_count += is_joining && !was_joining;
    cluster->set_memory_percent(3, is_joining ? 100 : 0);
  }
  EXPECT_EQ(attempt_count, 2);
  cluster->set_memory_percent(3, 0);
  release_messages(filter);
  wait_until([&] { return absl::c_linear_search(get_entry().members, 3); });
  cluster->restart_server(1);
}

TEST_F(CapacityTest, ReceivesNoStateTransferBeyondMemoryMargin) {
  options.server.replication.retained_log_bytes = 1;
  start_cluster();
  create_files(20);
  set_memory_percent(1, 140);
  cluster->crash_server(1);
  cluster->get_disk(1).wipe();
  cluster->restart_server(1);
  cluster->run_for(kSecond);
  EXPECT_EQ(get_status(1).entry_count, 0);
  EXPECT_THAT(count_trace_points("replication.abandon_state_transfer"),
              testing::AllOf(testing::Gt(0), testing::Lt(40)));
  set_memory_percent(1, 0);
  wait_until_restored();
}

}  // namespace
}  // namespace canopy::simulation
