// The online fsck and an operator's move, as the command line runs them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/admin/fsck.h"
#include "client/admin/subtree.h"
#include "simulation/simulated_cluster.h"

namespace canopy::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AdministrationTest : public testing::Test {
 protected:
  static constexpr int kFileCount = 6000;  // More than one page of a scan.

  AdministrationTest() {
    for (const char* path : {"/a", "/b"}) cluster.require_success(make_mkdir(path));
    int created_count = 0;
    for (int index = 0; index < kFileCount; ++index) {
      cluster.get_client().submit_request(
          make_create("/a/" + std::to_string(index)),
          [&](const Response& file) { created_count += file.created; });
    }
    EXPECT_TRUE(cluster.run_until([&] { return created_count == kFileCount; }));
    cluster.run_for(kSecond);  // So that a test corrupts all replicas at the same log index.
  }

  // For corrupting a replica, bypassing its log.
  StateStore& get_replica_state(ServerId server, ShardId shard) {
    return const_cast<StateStore&>(*cluster.find_server(server)->find_replica_state(shard));
  }

  std::vector<std::string_view> list_problem_names() {
    std::vector<std::string_view> names;
    for (const FsckProblem& problem : run_fsck(client).problems)
      names.push_back(get_problem_name(problem.kind));
    return names;
  }

  void rename_repeatedly(const std::string& source, const std::string& destination) {
    cluster.get_client().submit_request(make_rename(source, destination),
                                        [=, this](const Response& response) {
                                          EXPECT_EQ(response.error, 0);
                                          rename_repeatedly(destination, source);
                                        });
  }

  SimulatedCluster cluster{
      {.records_history = false, .server = {.balancer = {.is_enabled = false}}}};
  BlockingClient client = cluster.add_client().make_blocking_client();
};

TEST_F(AdministrationTest, FsckFindsOrphans) {
  for (const ServerId server : {0, 1, 2}) {
    get_replica_state(server, 0).erase_record(Table::kEntry, make_entry_key("", "a"));
  }
  EXPECT_THAT(list_problem_names(), ElementsAre("orphan"));
}

TEST_F(AdministrationTest, FsckFindsRecordOutsideOwnedRows) {
  for (const ServerId server : {0, 1, 2}) {
    get_replica_state(server, 1).put_record(Table::kEntry, make_entry_key("", "stray"), "value");
  }
  EXPECT_THAT(list_problem_names(), ElementsAre("misplaced_record"));
}

TEST_F(AdministrationTest, FsckFindsDivergedBackup) {
  get_replica_state(2, 0).erase_record(Table::kEntry, make_entry_key("", "b"));
  EXPECT_THAT(list_problem_names(), ElementsAre("replica_mismatch"));
}

TEST_F(AdministrationTest, FsckCountsEachRecordOnceWhenMoveStartsDuringScan) {
  const KeyRange range = cluster.fetch_subtree_range("/a");
  for (ShardId round = 1; round <= 40; ++round) {
    cluster.get_scheduler().schedule_after(round * 200 * kMicrosecond,
                                           [&, round] { cluster.start_move(range, round % 3); });
    const FsckReport report = run_fsck(client);
    EXPECT_THAT(report.problems, IsEmpty());
    EXPECT_EQ(report.counts.file_count, kFileCount);
    cluster.run_for(200 * kMillisecond);
  }
}

TEST_F(AdministrationTest, FsckRaisesNoFalseAlarmDuringRenames) {
  move_subtree(client, "/b", 1);
  cluster.require_success(make_mkdir("/a/directory"));
  cluster.require_success(make_link("/a/0", "/a/directory/link"));
  for (const std::string name : {"directory", "0", "1", "2"})
    rename_repeatedly("/a/" + name, "/b/" + name);
  for (int round = 0; round < 20; ++round) {
    const FsckReport report = run_fsck(client);
    EXPECT_THAT(report.problems, IsEmpty());
    EXPECT_EQ(report.counts.file_count, kFileCount);
    EXPECT_EQ(report.matching_replica_count, 9U);
  }
}

TEST_F(AdministrationTest, FsckFindsLeftoverLockAndDivergedBackupDuringRenames) {
  move_subtree(client, "/b", 1);
  for (const std::string name : {"0", "1", "2"}) rename_repeatedly("/a/" + name, "/b/" + name);
  for (const ServerId server : {0, 1, 2}) {
    get_replica_state(server, 0).put_record(Table::kLock, make_entry_key("", "c"), encode(1, 0, 1));
  }
  get_replica_state(2, 0).erase_record(Table::kEntry, make_entry_key("", "b"));
  EXPECT_THAT(list_problem_names(), ElementsAre("replica_mismatch", "leftover_lock"));
}

TEST_F(AdministrationTest, PinFollowsMoveToShardThatWasAddedLater) {
  pin_subtree(client, "/b", std::nullopt);
  cluster.add_server();
  cluster.run_for(2 * kSecond);
  move_subtree(client, "/b", 3);
  EXPECT_THAT(client.call_all_shards(GetShardStatus{}).at(3).pins,
              ElementsAre(testing::Field(&Pin::path, "/b")));
}

TEST_F(AdministrationTest, EvictionFollowsMoveToShardThatWasAddedLater) {
  SimulatedClient& evicted = cluster.add_client();
  client.call_all_shards(EvictClient{evicted.get_node().index});
  cluster.add_server();
  cluster.run_for(2 * kSecond);
  move_subtree(client, "/b", 3);
  EXPECT_EQ(evicted.execute_request(make_stat("/b/absent")).error, kClientEvicted);
  // Only a retransmission to the new server gets a reply.
  const NodeId node = evicted.get_node();
  cluster.get_network().add_filter(FilterAction::kHold, [node](const MessageView& message) {
    return message.sender == node && message.destination.kind == NodeKind::kServer &&
           message.destination.index != 3;
  });
  EXPECT_EQ(evicted.execute_request(make_stat("/b/absent")).error, kClientEvicted);
}

TEST_F(AdministrationTest, EvictionHoldsAtNewShardWithoutAnOperatorsMove) {
  SimulatedClient& evicted = cluster.add_client();
  client.call_all_shards(EvictClient{evicted.get_node().index});
  cluster.add_server();
  cluster.run_for(2 * kSecond);
  const NodeId node = evicted.get_node();
  cluster.get_network().add_filter(FilterAction::kDrop, [node](const MessageView& message) {
    return message.sender == node && message.destination != make_server_node(3) &&
           get_message_type(message) == MessageType::kClientRequest;
  });
  // Shard 3 first forwards the request, and then owns its key.
  EXPECT_EQ(evicted.execute_request(make_stat("/b/absent")).error, kClientEvicted);
  cluster.move_subtree("/", 3);
  EXPECT_EQ(evicted.execute_request(make_stat("/b/absent")).error, kClientEvicted);
}

TEST_F(AdministrationTest, LaterMoveReplacesRunningOne) {
  BlockingClient other_client = cluster.add_client().make_blocking_client();
  const FilterId filter =
      cluster.get_network().add_filter(FilterAction::kHold, [](const MessageView& message) {
        return get_message_type(message) == MessageType::kShardMessages &&
               message.destination == make_server_node(1);
      });
  bool has_started = false;
  client.set_progress_observer([&](std::string_view) {
    if (cluster.get_trace_point_count("migration.started") == 0 || std::exchange(has_started, true))
      return;
    cluster.get_network().remove_filter(filter);
    move_subtree(other_client, "/a", 2);
  });
  EXPECT_THAT(
      [&] { move_subtree(client, "/a", 1); },
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("a later move to shard 2")));
  EXPECT_THAT(find_subtree_owners(client, "/a").shards, ElementsAre(2));
  move_subtree(client, "/a", 1);
}

TEST_F(AdministrationTest, MoveSurvivesCrashOfExporterAndOfImporter) {
  for (const auto& [importer, crashed] : {std::pair(1U, 0U), std::pair(2U, 2U)}) {
    bool has_crashed = false;
    cluster.set_trace_point_listener([&, server = crashed](NodeId node, std::string_view name) {
      if (node != make_server_node(server) || !name.starts_with("migration.")) return;
      if (std::exchange(has_crashed, true)) return;
      cluster.get_scheduler().schedule_after(0, [this, server] { cluster.crash_server(server); });
    });
    move_subtree(client, "/a", importer);
    cluster.set_trace_point_listener(nullptr);
    EXPECT_TRUE(has_crashed);
    EXPECT_THAT(find_subtree_owners(client, "/a").shards, ElementsAre(importer));
    cluster.restart_server(crashed);
    EXPECT_THAT(list_problem_names(), IsEmpty());
  }
}

}  // namespace
}  // namespace canopy::simulation
