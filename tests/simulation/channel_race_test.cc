// Races in redo channels and in the routing of messages to keys.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

struct ChannelRaceTest : ScriptedTest {
  ChannelRaceTest() {
    require_success(make_create("/a/f"));
    cache_all_paths();
  }

  // Returns once the rename of /a/f to /b/g is acknowledged, with the removal of the source
  // existing only in the outbox of kShardB.
  void rename_without_source_redo(FilterAction action) {
    filter_shard_messages(action, kShardB, kShardA);
    ASSERT_EQ(wait_for_error(start_request(make_rename("/a/f", "/b/g"))), 0);
    ASSERT_GT(count_records(kShardA, Table::kLock), 0);
    ASSERT_EQ(count_records(kShardA, Table::kEntry), 1);
    ASSERT_GT(count_records(kShardB, Table::kOutbox), 0);
  }

  void expect_renamed_once() {
    EXPECT_THAT(list_directory("/a"), IsEmpty());
    EXPECT_THAT(list_directory("/b"), ElementsAre("g"));
  }
};

TEST_F(ChannelRaceTest, LostBatchIsRetransmitted) {
  rename_without_source_redo(FilterAction::kDrop);
  release_messages();
  expect_renamed_once();
  EXPECT_GT(get_trace_point_count("channel.retransmitted"), 0);
}

TEST_F(ChannelRaceTest, BatchThatFollowsALostOneIsRejected) {
  require_success(make_create("/b/h"));
  rename_without_source_redo(FilterAction::kDrop);
  release_messages();
  require_success(make_rename("/b/h", "/a/h"));
  ASSERT_GT(get_trace_point_count("channel.rejected_batch"), 0);
  EXPECT_THAT(list_directory("/a"), ElementsAre("h"));
}

TEST_F(ChannelRaceTest, BatchWithLostAcknowledgementIsAppliedOnce) {
  const uint64_t initial_count = get_trace_point_count("transaction.decided");
  rename_without_source_redo(FilterAction::kDrop);
  crash_server(kShardA);
  release_messages();
  expect_renamed_once();
  EXPECT_GT(get_trace_point_count("channel.recovered_batch"), 0);
  EXPECT_EQ(get_trace_point_count("transaction.decided"), initial_count + 1);
}

TEST_F(ChannelRaceTest, SourceHalfIsRecoveredFromDestinationOutbox) {
  rename_without_source_redo(FilterAction::kDrop);
  cycle_all_power();
  expect_renamed_once();
}

TEST_F(ChannelRaceTest, SourceHalfSurvivesLossOfTheDestinationPrimaryDisk) {
  rename_without_source_redo(FilterAction::kDrop);
  crash_server(kShardB);
  get_disk(kShardB).wipe();
  cycle_all_power();
  expect_renamed_once();
}

TEST_F(ChannelRaceTest, DestinationHalfIsRecoveredFromSourceOutboxWithoutTheClient) {
  filter_shard_messages(FilterAction::kDrop, kShardA, kShardB);
  const auto rename = start_request(make_rename("/a/f", "/b/g"));
  ASSERT_TRUE(is_blocked(rename));
  ASSERT_EQ(count_records(kShardB, Table::kEntry), 0);
  get_subject_client().get_host().set_paused(true);
  cycle_all_power();
  expect_renamed_once();
  get_subject_client().get_host().set_paused(false);
  EXPECT_EQ(wait_for_error(rename), 0);
}

TEST_F(ChannelRaceTest, RedoFollowsALockThatHasMigrated) {
  const KeyRange range = fetch_subtree_range("/a");
  rename_without_source_redo(FilterAction::kHold);
  const auto stat = start_request(make_stat("/a/f"));
  ASSERT_TRUE(is_blocked(stat));
  move_range(range, kSpareShard);
  EXPECT_GT(count_records(kSpareShard, Table::kLock), 0);
  EXPECT_TRUE(is_blocked(stat));
  release_messages();
  EXPECT_EQ(wait_for_error(stat), ENOENT);
  EXPECT_GT(get_trace_point_count("router.forwarded_durable"), 0);
  expect_renamed_once();
}

TEST_F(ChannelRaceTest, MessageAheadOfItsHandoffIsStoredAndDoesNotBlockTheChannel) {
  require_success(make_create("/a/other"));
  const KeyRange range = fetch_subtree_range("/b");
  filter_messages(FilterAction::kHold, [](const MessageView& message) {
    return message.sender == make_server_node(kShardB) &&
           message.bytes.starts_with(encode(MessageType::kShardMessages, kShardC));
  });
  start_move(range, kShardC);
  run_for(100 * kMillisecond);
  const auto rename = start_request(make_rename("/a/f", "/b/g"));
  EXPECT_EQ(wait_for_trace_point("router.held_durable"), make_server_node(kShardC));
  EXPECT_EQ(get_error(make_rename("/a/other", "/c/other")), 0);

  crash_server(kShardC);
  wait_for_trace_point("router.recovered_message");
  release_messages();
  EXPECT_EQ(wait_for_error(rename), 0);
  expect_renamed_once();
}

TEST_F(ChannelRaceTest, RestartedTransactionOvertakesTheReleaseOfItsEarlierLock) {
  const KeyRange range = fetch_subtree_range("/a");
  require_success(make_create("/b/g"));
  get_host(make_server_node(kShardC)).set_paused(true);
  const auto older = start_request(make_rename("/b/g", "/c/h"));
  ASSERT_TRUE(is_blocked(older));
  hold_shard_messages(kShardB, kShardA);
  const auto younger = start_request(make_rename("/a/f", "/b/g"));
  EXPECT_EQ(wait_for_trace_point("transaction.restarted"), make_server_node(kShardB));
  move_range(range, kSpareShard);
  ASSERT_TRUE(is_blocked(younger));

  get_host(make_server_node(kShardC)).set_paused(false);
  EXPECT_EQ(wait_for_trace_point("transaction.met_lock"), make_server_node(kSpareShard));
  EXPECT_TRUE(is_blocked(younger));
  release_messages();
  EXPECT_EQ(wait_for_error(older), 0);
  EXPECT_EQ(wait_for_error(younger), 0);
  expect_renamed_once();
}

TEST_F(ChannelRaceTest, RequestAheadOfItsHandoffWaitsAtTheImporter) {
  const KeyRange range = fetch_subtree_range("/a");
  move_range(range, kShardB);
  hold_shard_messages(kShardB, kShardC);
  start_move(range, kShardC);
  run_for(100 * kMillisecond);
  const uint64_t initial_count = get_subject_client().get_counters().forward_count;
  const auto stat = start_request(make_stat("/a/f"));
  EXPECT_EQ(wait_for_trace_point("router.held"), make_server_node(kShardC));
  EXPECT_TRUE(is_blocked(stat));
  release_messages();
  EXPECT_EQ(wait_for_error(stat), 0);
  EXPECT_EQ(get_subject_client().get_counters().forward_count, initial_count + 1);
}

TEST_F(ChannelRaceTest, WaiterFollowsALockThatHasMigratedWithoutItsClient) {
  const KeyRange range = fetch_subtree_range("/a");
  rename_without_source_redo(FilterAction::kHold);
  ASSERT_TRUE(is_blocked(start_request(make_stat("/a/f"))));
  get_subject_client().get_host().set_paused(true);
  start_move(range, kSpareShard);
  EXPECT_EQ(wait_for_trace_point("transaction.met_lock"), make_server_node(kSpareShard));
}

TEST_F(ChannelRaceTest, HintAheadOfItsHandoffGrantsNoOwnership) {
  const KeyRange range = fetch_subtree_range("/a");
  hold_shard_messages(kShardA, kShardC);
  start_move(range, kShardC);
  run_for(10 * kSecond);  // The periodic repair takes the row to kShardC through other shards.
  const auto stat = start_request(make_stat("/a/f"));
  EXPECT_FALSE(run_until([&] { return stat->has_value(); }, 30 * kSecond));
  release_messages();
  EXPECT_EQ(wait_for_error(stat), 0);
}

TEST_F(ChannelRaceTest, MergedRowKeepsTheHigherGeneration) {
  const KeyRange entry = fetch_entry_range("/a/f");
  for (const ShardId importer : {kShardB, kShardC, kShardB, kShardC}) move_range(entry, importer);
  refresh_hints("/a/f");
  move_subtree("/a", kShardC);
  move_subtree("/a", kSpareShard);
  const auto stat = start_request(make_stat("/a/f"));
  EXPECT_FALSE(is_blocked(stat));
  EXPECT_EQ(wait_for_error(stat), 0);
}

struct LostRangeHintTest : ChannelRaceTest {
  // Leaves the subject client's cache pointing at kShardA, and the map of kShardA at kShardB.
  LostRangeHintTest() {
    const KeyRange range = fetch_subtree_range("/a");
    move_range(range, kShardB);
    for (const ShardId sender : {kRootShard, kShardB, kShardC, kSpareShard}) {
      filter_shard_messages(FilterAction::kDrop, sender, kShardA);
    }
    start_move(range, kShardC);
    wait_for_trace_point("migration.imported");
    run_for(30 * kMillisecond);
  }

  uint64_t measure_forward_count() {
    const uint64_t initial_count = get_subject_client().get_counters().forward_count;
    EXPECT_EQ(wait_for_error(start_request(make_stat("/a/f"))), 0);
    return get_subject_client().get_counters().forward_count - initial_count;
  }
};

TEST_F(LostRangeHintTest, HintIsRetransmitted) {
  release_messages();
  run_for(2 * ShardSettings().retransmit_interval_ns);
  EXPECT_EQ(measure_forward_count(), 1);
}

TEST_F(ChannelRaceTest, OneReplyCarriesAWholeSplit) {
  split_directory("/a", {kRootShard, kShardB, kShardC, kSpareShard});
  refresh_hints("/a/f");
  const uint64_t initial_count = get_subject_client().get_counters().forward_count;
  for (int index = 0; index < 40; ++index) {
    EXPECT_EQ(wait_for_error(start_request(make_create(fmt::format("/a/{}", index)))), 0);
  }
  EXPECT_EQ(get_subject_client().get_counters().forward_count, initial_count);
}

}  // namespace
}  // namespace canopy::simulation
