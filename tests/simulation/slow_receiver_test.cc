// Retransmission to a shard that answers late must not add to its load without bound.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kIntervalNs = ShardSettings().retransmit_interval_ns;
constexpr Nanoseconds kStallNs = 100 * kIntervalNs;
// The first transmission, and two for each doubling of the interval within kStallNs.
constexpr uint64_t kMaxTransmissionCount = 13;

struct SlowReceiverTest : ScriptedTest {
  SlowReceiverTest() {
    require_success(make_create("/a/f"));
    cache_all_paths();
  }

  void set_server_paused(ServerId server, bool is_paused) {
    get_host(make_server_node(server)).set_paused(is_paused);
  }

  // Runs for kStallNs, and returns the number of payloads that `sender` sent to shard `receiver`.
  uint64_t count_payloads(ServerId sender, ShardId receiver) {
    uint64_t count = 0;
    const FilterId filter =
        get_network().add_filter(FilterAction::kHold, [&](const MessageView& message) {
          if (message.sender == make_server_node(sender) &&
              message.bytes.starts_with(encode(MessageType::kShardMessages, receiver))) {
            ++count;
          }
          return false;
        });
    run_for(kStallNs);
    get_network().remove_filter(filter);
    return count;
  }

  bool finishes_within(const Future<Response>& future, Nanoseconds timeout_ns) {
    return run_until([&] { return future->has_value(); }, timeout_ns);
  }
};

TEST_F(SlowReceiverTest, ChannelQueriesBackOff) {
  const uint64_t idle_count = count_payloads(kShardA, kShardB);
  hold_shard_messages(kShardB, kShardA);
  start_request(make_rename("/a/f", "/b/g"));
  EXPECT_LE(count_payloads(kShardA, kShardB), idle_count + kMaxTransmissionCount);
}

TEST_F(SlowReceiverTest, RangeHintsBackOff) {
  const KeyRange range = fetch_subtree_range("/c");
  const uint64_t idle_count = count_payloads(kShardA, kShardB);
  hold_shard_messages(kShardB, kShardA);
  start_move(range, kSpareShard);
  EXPECT_LE(count_payloads(kShardA, kShardB), idle_count + kMaxTransmissionCount);
}

TEST_F(SlowReceiverTest, RevocationsBackOffAndAreSharedByAllWriters) {
  const uint64_t idle_count = count_payloads(kRootShard, kShardB);
  hold_shard_messages(kShardB, kRootShard);
  for (int index = 0; index < 20; ++index) {
    get_scheduler().schedule_after(index * 7 * kMillisecond,
                                   [this] { start_request(make_chmod("/b", 0755)); });
  }
  EXPECT_LE(count_payloads(kRootShard, kShardB), idle_count + kMaxTransmissionCount);
  EXPECT_GT(get_trace_point_count("transaction.awaited_sharer"), 0);
}

TEST_F(SlowReceiverTest, QueuedGapReportsCauseOneRetransmission) {
  filter_shard_messages(FilterAction::kDrop, kShardA, kShardB);
  const auto rename = start_request(make_rename("/a/f", "/b/g"));
  ASSERT_TRUE(is_blocked(rename));
  release_messages();
  hold_shard_messages(kShardB, kShardA);
  run_for(kStallNs);
  release_messages();
  EXPECT_EQ(wait_for_error(rename), 0);
  EXPECT_EQ(get_trace_point_count("channel.retransmitted"), 1);
}

TEST_F(SlowReceiverTest, ReplyToAnEarlierTransmissionCompletesAProbe) {
  hold_shard_messages(kShardA, kRootShard);
  const auto stat = start_request(make_stat("/a"));
  ASSERT_TRUE(is_blocked(stat));
  const FilterId retransmissions =
      get_network().add_filter(FilterAction::kHold, [](const MessageView& message) {
        return message.bytes.starts_with(encode(MessageType::kShardMessages, kShardA));
      });
  wait_for_trace_point("probe.retransmitted");
  release_messages();
  EXPECT_TRUE(finishes_within(stat, kIntervalNs));
  get_network().remove_filter(retransmissions);
}

TEST_F(SlowReceiverTest, RepeatedSegmentDoesNotReplaceAMissingOne) {
  split_directory("/a", {kShardB, kShardC});
  refresh_hints("/a/f");
  hold_shard_messages(kShardB, kRootShard);
  hold_shard_messages(kShardC, kRootShard);
  const auto stat = start_request(make_stat("/a"));
  run_for(4 * kIntervalNs);
  release_oldest_filter();
  EXPECT_TRUE(is_blocked(stat));
  EXPECT_GT(get_trace_point_count("probe.discarded_overlap"), 0);
}

TEST_F(SlowReceiverTest, ConnectionResetsRestartTheBackoff) {
  filter_shard_messages(FilterAction::kDrop, kShardA, kShardB);
  filter_shard_messages(FilterAction::kDrop, kRootShard, kShardC);
  const auto rename = start_request(make_rename("/a/f", "/b/g"));
  const auto chmod = start_request(make_chmod("/c", 0755));
  ASSERT_FALSE(run_until([&] { return rename->has_value() || chmod->has_value(); }, kStallNs));
  release_messages();
  run_for(2 * kIntervalNs);
  EXPECT_TRUE(rename->has_value());
  EXPECT_TRUE(chmod->has_value());
}

TEST_F(SlowReceiverTest, FailoverRestartsTheBackoff) {
  hold_shard_messages(kShardA, kShardB);
  hold_shard_messages(kRootShard, kShardB);
  const auto rename = start_request(make_rename("/a/f", "/b/g"));
  const auto chmod = start_request(make_chmod("/c", 0755));
  ASSERT_FALSE(run_until([&] { return rename->has_value() || chmod->has_value(); }, kStallNs));
  set_server_paused(kShardB, true);
  wait_for_trace_point("server.start_shard");
  run_for(2 * kIntervalNs);
  EXPECT_TRUE(rename->has_value());
  EXPECT_TRUE(chmod->has_value());
}

}  // namespace
}  // namespace canopy::simulation
