// Retransmission to a shard that answers late must not add to its load without bound.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kIntervalNs = ShardSettings().retransmit_interval_ns;
constexpr Nanoseconds kStallNs = 100 * kIntervalNs;
// The first transmission, and two for each doubling of the interval within kStallNs.
constexpr uint64_t kMaxTransmissionCount = 13;
constexpr size_t kLargeValueSize = 50'000;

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

  void filter_output(FilterAction action, ServerId sender) {
    filter_messages(action, [sender](const MessageView& message) {
      return message.sender == make_server_node(sender) &&
             get_message_type(message) == MessageType::kShardMessages;
    });
  }

  // Ends all filters, and returns how many copies of `text` then arrive from the shard of `sender`.
  uint64_t count_queued_copies(ServerId sender, const std::string& text) {
    uint64_t count = 0;
    release_messages();
    filter_messages(FilterAction::kHold, [&](const MessageView& message) {
      if (message.sender != make_server_node(sender) ||
          get_message_type(message) != MessageType::kShardMessages) {
        return false;
      }
      for (size_t offset = 0; (offset = message.bytes.find(text, offset)) != std::string::npos;
           offset += text.size())
        ++count;
      return false;
    });
    run_for(kIntervalNs);
    release_messages();
    return count;
  }

  // Returns the value.
  std::string set_large_xattr(const std::string& path) {
    const Request request = make_set_xattr(path, kLargeValueSize);
    require_success(request);
    return request.value;
  }

  // A listing of /a must then probe kShardB for an entry with the returned value.
  std::string prepare_large_segment() {
    split_directory("/a", {kShardC, kShardB});
    for (int index = 0;; ++index) {
      const std::string name = fmt::format("file{}", index);
      if (hash_name(name) <= UINT64_MAX / 2) continue;
      require_success(make_create("/a/" + name));
      refresh_hints("/a/" + name);
      return set_large_xattr("/a/" + name);
    }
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

TEST_F(SlowReceiverTest, QueuedLargeSegmentIsNotRepeated) {
  const std::string value = prepare_large_segment();
  filter_output(FilterAction::kHold, kShardB);
  const auto listing = start_request(make_request(Operation::kReaddir, "/a"));
  run_for(20 * kIntervalNs);
  // One for each of the two gathers that a consistent listing needs.
  EXPECT_EQ(count_queued_copies(kShardB, value), 2);
  EXPECT_TRUE(listing->has_value());
}

TEST_F(SlowReceiverTest, LostLargeSegmentIsRepeated) {
  prepare_large_segment();
  filter_output(FilterAction::kDrop, kShardB);
  const auto listing = start_request(make_request(Operation::kReaddir, "/a"));
  run_for(kIntervalNs / 2);
  release_messages();
  EXPECT_TRUE(finishes_within(listing, kIntervalNs));
  EXPECT_EQ(get_trace_point_count("probe.withheld"), 1);
}

TEST_F(SlowReceiverTest, QueuedLargeGrantIsNotRepeated) {
  const std::string value = set_large_xattr("/a");
  filter_output(FilterAction::kHold, kRootShard);
  const auto stat = start_request(make_stat("/a/f"));
  run_for(20 * kIntervalNs);
  EXPECT_EQ(count_queued_copies(kRootShard, value), 1);
  EXPECT_TRUE(stat->has_value());
}

TEST_F(SlowReceiverTest, LostLargeGrantIsRepeated) {
  set_large_xattr("/a");
  filter_output(FilterAction::kDrop, kRootShard);
  const auto stat = start_request(make_stat("/a/f"));
  run_for(kIntervalNs / 2);
  release_messages();
  EXPECT_TRUE(finishes_within(stat, kIntervalNs));
  EXPECT_EQ(get_trace_point_count("grant.withheld"), 1);
}

TEST_F(SlowReceiverTest, QueuedRangeHintsAreNotRepeated) {
  const KeyRange range = fetch_subtree_range("/c");
  hold_shard_messages(kShardC, kShardB);
  start_move(range, kSpareShard);
  run_for(10 * kIntervalNs);
  // The broadcast, and at most one page of the periodic repair.
  EXPECT_THAT(count_queued_copies(kShardC, range.end),
              testing::AllOf(testing::Ge(1), testing::Le(3)));
}

TEST(SlowLinkTest, GapReportsOfEarlierQueriesCauseNoRetransmission) {
  ScriptedCluster cluster(make_scripted_options({.retransmit_interval_ns = kMillisecond}));
  cluster.require_success(make_create("/a/f"));
  cluster.cache_all_paths();
  cluster.filter_shard_messages(FilterAction::kDrop, kShardA, kShardB);
  const auto rename = cluster.start_request(make_rename("/a/f", "/b/g"));
  ASSERT_TRUE(cluster.is_blocked(rename));
  cluster.get_host(make_server_node(kShardB)).get_network().set_extra_delay(20 * kMillisecond);
  cluster.release_messages();
  EXPECT_EQ(cluster.wait_for_error(rename), 0);
  EXPECT_EQ(cluster.get_trace_point_count("channel.retransmitted"), 1);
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
