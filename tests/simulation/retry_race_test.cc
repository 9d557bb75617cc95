// Races between the attempts of one mutation.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using RetryRaceTest = ScriptedTest;

// Each mutation would fail if it executed twice. Reported against an HDFS client:
// https://github.com/Kimahriman/hdfs-native/issues/318
TEST(LostReplyTest, RetryReturnsTheOriginalResult) {
  const std::map<std::string, std::function<void(ScriptedCluster&)>> events{
      {"migration", [](ScriptedCluster& cluster) { cluster.move_subtree("/a", kSpareShard); }},
      {"failover", [](ScriptedCluster& cluster) { cluster.crash_server(kShardA); }},
      {"power loss", [](ScriptedCluster& cluster) { cluster.cycle_all_power(); }},
      {"ancestor rename",
       [](ScriptedCluster& cluster) { cluster.require_success(make_rename("/a", "/c/a")); }},
      {"clock jump", [](ScriptedCluster& cluster) {
         cluster.get_host(make_server_node(kShardA)).shift_wall_clock(100'000 * kSecond);
         cluster.require_success(make_create("/a/later"));
         cluster.run_for(90 * kSecond);  // Includes a sweep of the retry table.
       }}};
  for (const auto& [name, apply_event] : events) {
    for (const Request& request : {make_create("/a/g"), make_unlink("/a/f"),
                                   make_rename("/a/f", "/a/g"), make_rename("/a/f", "/b/g")}) {
      SCOPED_TRACE(name + ": " + checker::format_call({request}));
      ScriptedCluster cluster;
      cluster.require_success(make_create("/a/f"));
      const auto future = cluster.execute_and_lose_reply(request);
      apply_event(cluster);
      cluster.release_messages();
      EXPECT_EQ(cluster.wait_for_error(future), 0);
      EXPECT_GT(cluster.get_trace_point_count("retry.found_result"), 0);
      cluster.repair_and_verify();
    }
  }
}

TEST_F(RetryRaceTest, RetryWaitsOnAPendingRecordThatHasMigrated) {
  const KeyRange range = fetch_subtree_range("/a");
  require_success(make_create("/a/f"));
  hold_shard_messages(kShardA, kShardB);
  const auto rename = start_request(make_rename("/a/f", "/b/g"));
  ASSERT_TRUE(is_blocked(rename));
  move_range(range, kSpareShard);
  EXPECT_EQ(get_trace_point_count("retry.exported_pending"), 1);
  EXPECT_EQ(wait_for_trace_point("retry.found_pending"), make_server_node(kSpareShard));
  release_messages();
  EXPECT_EQ(wait_for_error(rename), 0);
}

TEST_F(RetryRaceTest, LateOriginalFindsTheErrorThatItsRetransmissionReceived) {
  require_success(make_create("/a/f"));
  move_subtree("/a", kSpareShard);
  require_success(make_stat("/a/f"));
  // The subject client's cache is stale. A later attempt enters through another server.
  hold_shard_messages(kShardA, kSpareShard);
  EXPECT_EQ(wait_for_error(start_request(make_create("/a/f"))), EEXIST);
  require_success(make_unlink("/a/f"));
  release_messages();
  wait_for_trace_point("retry.found_result");
  EXPECT_THAT(list_directory("/a"), IsEmpty());
}

TEST_F(RetryRaceTest, WritesBelowARenamedAncestorAreCorrectedOnceAndStayOnOneShard) {
  for (const char* path : {"/a/old", "/a/old/x", "/a/old/y"}) require_success(make_mkdir(path));
  require_success(make_rename("/a/old", "/b/new"));
  refresh_hints("/a/f");
  ASSERT_EQ(wait_for_error(start_request(make_create("/b/f"))), 0);
  const uint64_t move_count = get_trace_point_count("transaction.moved");
  for (const char* path : {"/b/new/x/f", "/b/new/y/f"}) {
    run_for(kSecond);
    EXPECT_EQ(wait_for_error(start_request(make_create(path))), 0);
  }
  EXPECT_EQ(get_trace_point_count("transaction.corrected_routing_key"), 1);
  EXPECT_EQ(get_trace_point_count("transaction.moved"), move_count);
}

TEST_F(RetryRaceTest, NextRequestKeepsTheRecordThatALateOriginalNeeds) {
  move_subtree("/a", kSpareShard);
  const KeyRange next_entry = fetch_entry_range("/a/g");
  hold_shard_messages(kShardA, kSpareShard);
  EXPECT_EQ(wait_for_error(start_request(make_create("/a/f"))), 0);
  EXPECT_EQ(wait_for_error(start_request(make_create("/a/g"))), 0);
  move_range(next_entry, kShardC);
  require_success(make_unlink("/a/f"));
  release_messages();
  run_for(kSecond);
  EXPECT_THAT(list_directory("/a"), ElementsAre("g"));
}

TEST_F(RetryRaceTest, LateCompletionKeepsTheResultOfTheNextRequest) {
  require_success(make_create("/a/f"));
  cache_all_paths();
  hold_shard_messages(kShardB, kShardA);
  ASSERT_EQ(wait_for_error(start_request(make_rename("/a/f", "/b/g"))), 0);
  const auto create = execute_and_lose_reply(make_create("/a/h"));
  release_oldest_filter();
  wait_for_trace_point("transaction.completed");
  release_messages();
  EXPECT_EQ(wait_for_response(create).attributes, fetch_attributes("/a/h"));
}

TEST_F(RetryRaceTest, ImportedOlderRecordKeepsTheResultOfTheNextRequest) {
  ASSERT_EQ(wait_for_error(start_request(make_create("/a/f"))), 0);
  const auto create = execute_and_lose_reply(make_create("/b/g"));
  move_subtree("/a", kShardB);
  ASSERT_GT(get_trace_point_count("retry.exported"), 0);
  release_messages();
  EXPECT_EQ(wait_for_error(create), 0);
}

struct RetryExpiryTest : ScriptedTest {
  RetryExpiryTest()
      : ScriptedTest(make_scripted_options({.transaction = {.retry_retention_ns = 2 * kSecond}})) {}
};

TEST_F(RetryExpiryTest, ImporterRefusesARetryWhoseRecordTheExporterDropped) {
  const auto create = execute_and_lose_reply(make_create("/a/f"));
  require_success(make_unlink("/a/f"));
  run_for(3 * kSecond);
  ASSERT_EQ(count_records(kShardA, Table::kRetry), 0);
  move_subtree("/a", kSpareShard);
  release_messages();
  EXPECT_EQ(wait_for_trace_point("retry.refused"), make_server_node(kSpareShard));
  EXPECT_EQ(wait_for_error(create), kOutcomeUnknown);
  EXPECT_THAT(list_directory("/a"), IsEmpty());
}

TEST_F(RetryExpiryTest, RefusedFirstAttemptIsReissued) {
  run_for(kSecond);
  require_success(make_create("/a/f"));
  require_success(make_create("/a/g"));
  run_for(3 * kSecond);
  EXPECT_EQ(wait_for_error(start_request(make_create("/a/h"))), 0);
  EXPECT_EQ(get_trace_point_count("client.reissue"), 1);
}

TEST_F(RetryExpiryTest, PendingRecordOutlivesTheRetention) {
  require_success(make_create("/a/f"));
  hold_shard_messages(kShardA, kShardB);
  const auto rename = start_request(make_rename("/a/f", "/b/g"));
  run_for(5 * kSecond);
  EXPECT_EQ(count_records(kShardA, Table::kRetry), 1);
  release_messages();
  EXPECT_EQ(wait_for_error(rename), 0);
}

using LaggingShardTest = ScriptedTest;

TEST_F(LaggingShardTest, RetransmissionDoesNotExpireBeforeTheShardHasHeardAPeer) {
  const std::vector<ServerId> members = get_cluster_map().shards[kShardB].members;
  for (const ServerId server : members) crash_server(server);
  // Paused processes cost no simulation time, and their logical time advances.
  const auto set_others_paused = [&](bool is_paused) {
    for (const NodeId node : {make_server_node(0), make_server_node(1), make_controller_node(0)})
      get_host(node).set_paused(is_paused);
  };
  set_others_paused(true);
  run_for(3700 * kSecond);
  set_others_paused(false);
  run_for(5 * kSecond);
  ASSERT_EQ(wait_for_error(start_request(make_create("/f"))), 0);
  const Future<Response> create = start_request(make_create("/b/f"));
  run_for(3 * kSecond);

  for (const ShardId shard : {kRootShard, kShardA}) hold_shard_messages(shard, kShardB);
  for (const ShardId shard : {kShardC, kSpareShard}) hold_shard_messages(shard, kShardB);
  for (const ServerId server : members) restart_server(server);
  run_for(5 * kSecond);
  release_messages();
  EXPECT_EQ(wait_for_error(create), 0);
}

}  // namespace
}  // namespace canopy::simulation
