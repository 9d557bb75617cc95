// Forwarded requests have their own connection, so they are not ordered with other shard messages.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

ClusterOptions make_slow_server_options() {
  ClusterOptions options = make_scripted_options();
  options.server_cpu.message_ns = 25 * kMicrosecond;
  return options;
}

struct ForwardedRequestTest : ScriptedTest {
  ForwardedRequestTest() : ScriptedTest(make_slow_server_options()) {}

  void hold_traffic_class(TrafficClass traffic_class, ServerId sender, ServerId destination) {
    filter_messages(FilterAction::kHold, [=](const MessageView& message) {
      return message.traffic_class == traffic_class && message.sender == make_server_node(sender) &&
             message.destination == make_server_node(destination);
    });
  }
};

TEST_F(ForwardedRequestTest, BacklogDoesNotDelayOtherShardMessages) {
  constexpr size_t kForwardCount = 2000;
  require_success(make_create("/c/f"));
  cache_all_paths();
  move_subtree("/a", kShardB);
  hold_shard_messages(kShardA, kShardB);
  size_t finished_count = 0;
  for (size_t index = 0; index < kForwardCount; ++index) {
    get_subject_client().submit_request(make_stat("/a/absent"),
                                        [&](const Response&) { ++finished_count; });
    run_for(100 * kMicrosecond);
  }
  release_messages();
  require_success(make_rename("/c/f", "/b/g"));
  EXPECT_LT(finished_count, kForwardCount / 2);
  EXPECT_TRUE(run_until([&] { return finished_count == kForwardCount; }));
}

TEST_F(ForwardedRequestTest, RequestThatOvertakesItsHandoffWaitsForIt) {
  require_success(make_create("/a/f"));
  const KeyRange range = fetch_subtree_range("/a");
  hold_traffic_class(TrafficClass::kShard, kShardA, kSpareShard);
  start_move(range, kSpareShard);
  wait_for_trace_point("migration.finished");
  const auto create = start_request(make_create("/a/f"));
  EXPECT_EQ(wait_for_trace_point("router.held"), make_server_node(kSpareShard));
  EXPECT_TRUE(is_blocked(create));
  release_messages();
  EXPECT_EQ(wait_for_error(create), EEXIST);
}

TEST_F(ForwardedRequestTest, RequestThatLagsTwoHandoffsFollowsItsKey) {
  hold_traffic_class(TrafficClass::kForward, kShardA, kSpareShard);
  move_subtree("/a", kSpareShard);
  const auto create = start_request(make_create("/a/f"));
  ASSERT_TRUE(is_blocked(create));
  move_subtree("/a", kShardB);
  release_messages();
  EXPECT_EQ(wait_for_error(create), 0);
  EXPECT_EQ(get_trace_point_count("client.retransmit"), 0);
  EXPECT_THAT(list_directory("/a"), ElementsAre("f"));
}

TEST_F(ForwardedRequestTest, RequestThatLagsItsRetransmissionHasNoSecondEffect) {
  hold_traffic_class(TrafficClass::kForward, kShardA, kSpareShard);
  move_subtree("/a", kSpareShard);
  EXPECT_EQ(wait_for_error(start_request(make_create("/a/f"))), 0);
  ASSERT_GT(get_trace_point_count("client.retransmit"), 0);
  require_success(make_unlink("/a/f"));
  release_messages();
  wait_for_trace_point("retry.found_result");
  EXPECT_THAT(list_directory("/a"), IsEmpty());
}

}  // namespace
}  // namespace canopy::simulation
