// After a failover, a client repeats the requests that it may have lost, and no others.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kMaxRecoveryNs = 20 * kMillisecond;

class LostRequestTest : public ScriptedTest {
 protected:
  LostRequestTest() {
    require_success(make_create("/a/f"));
    cache_all_paths();
    run_for(20 * kSecond);  // The clients connect to all primaries.
    for (const char* path : {"/a/f", "/b/f", "/c/f"}) refresh_hints(path);
    initial_count_ = get_subject_client().get_counters().retransmission_count;
  }

  uint64_t count_retransmissions() {
    return get_subject_client().get_counters().retransmission_count - initial_count_;
  }

  void wait_for_failover(ShardId shard) {
    ASSERT_TRUE(run_until([&] { return get_cluster_map().shards[shard].primary != shard; }));
  }

  void expect_prompt_success(const Future<Response>& future) {
    const Nanoseconds start_ns = get_now_ns();
    EXPECT_EQ(wait_for_error(future), 0);
    EXPECT_LT(get_now_ns() - start_ns, kMaxRecoveryNs);
  }

  // The subject client still takes kShardA for the owner of "/a".
  void move_directory_to_spare_shard() {
    move_subtree("/a", kSpareShard);
    run_for(kSecond);
  }

 private:
  uint64_t initial_count_ = 0;
};

TEST_F(LostRequestTest, FailoverRepeatsNoRequestOfOtherShards) {
  filter_messages(FilterAction::kHold, [](const MessageView& message) {
    return message.destination == make_server_node(kShardA) &&
           message.sender.kind == NodeKind::kClient;
  });
  const Future<Response> earlier = start_request(make_create("/a/earlier"));
  crash_server(kSpareShard);
  wait_for_failover(kSpareShard);
  run_for(50 * kMillisecond);
  const Future<Response> later = start_request(make_create("/a/later"));
  run_for(700 * kMillisecond);
  release_messages();
  expect_prompt_success(earlier);
  expect_prompt_success(later);
  EXPECT_EQ(count_retransmissions(), 0);
}

TEST_F(LostRequestTest, ForwardedRequestIsRepeatedOnce) {
  move_directory_to_spare_shard();
  crash_server(kSpareShard, CrashKind::kPowerLoss);
  const Future<Response> create = start_request(make_create("/a/new"));
  wait_for_failover(kSpareShard);
  expect_prompt_success(create);
  EXPECT_EQ(count_retransmissions(), 1);
}

TEST_F(LostRequestTest, RequestIsRepeatedWhenItsForwarderLearnsOfTheFailover) {
  move_directory_to_spare_shard();
  filter_messages(FilterAction::kHold, [](const MessageView& message) {
    return message.destination == make_server_node(kShardA) &&
           message.traffic_class == TrafficClass::kControl;
  });
  crash_server(kSpareShard, CrashKind::kPowerLoss);
  wait_for_failover(kSpareShard);
  run_for(50 * kMillisecond);
  const Future<Response> create = start_request(make_create("/a/new"));
  run_for(200 * kMillisecond);
  release_messages();
  expect_prompt_success(create);
}

// No shard remembers a request for as long as this outage lasts.
TEST_F(LostRequestTest, ForwardedRequestIsRepeatedAfterALongOutage) {
  move_directory_to_spare_shard();
  crash_controller(0);
  crash_server(kSpareShard, CrashKind::kPowerLoss);
  const Future<Response> create = start_request(make_create("/a/new"));
  run_for(10 * kSecond);
  restart_controller(0);
  wait_for_failover(kSpareShard);
  run_for(30 * kMillisecond);
  expect_prompt_success(create);
}

TEST_F(LostRequestTest, RenameIsRepeatedIfItsOtherShardLosesTheReply) {
  filter_messages(FilterAction::kHold, [](const MessageView& message) {
    return message.sender == make_server_node(kShardB) &&
           message.traffic_class != TrafficClass::kReplication &&
           message.traffic_class != TrafficClass::kControl;
  });
  const Future<Response> rename = start_request(make_rename("/a/f", "/b/g"));
  run_for(50 * kMillisecond);
  crash_server(kShardB, CrashKind::kPowerLoss);
  wait_for_failover(kShardB);
  expect_prompt_success(rename);
}

TEST_F(LostRequestTest, ReadIsRepeatedIfTheBackupThatOwedItsReplyFails) {
  const NodeId client = get_subject_client().get_node();
  std::optional<ServerId> backup;
  filter_messages(FilterAction::kHold, [&](const MessageView& message) {
    if (message.destination != client || get_message_type(message) != MessageType::kClientReply)
      return false;
    if (!backup) backup = message.sender.index;
    return message.sender == make_server_node(*backup);
  });
  const Future<Response> stat = start_request(make_stat("/a/f"));
  ASSERT_TRUE(is_blocked(stat));
  ASSERT_NE(backup, kShardA);
  crash_server(*backup, CrashKind::kPowerLoss);
  wait_for_failover(*backup);
  run_for(30 * kMillisecond);
  expect_prompt_success(stat);
  release_messages();
}

TEST_F(LostRequestTest, ForwardedReadIsRepeatedIfTheBackupThatOwedItsReplyFails) {
  move_directory_to_spare_shard();
  const NodeId client = get_subject_client().get_node();
  const std::vector<ServerId> members = get_cluster_map().shards[kShardA].members;
  std::optional<ServerId> backup;
  filter_messages(FilterAction::kHold, [&](const MessageView& message) {
    if (message.destination != client || get_message_type(message) != MessageType::kClientReply)
      return false;
    if (!backup) backup = message.sender.index;
    return message.sender == make_server_node(*backup);
  });
  const Future<Response> stat = start_request(make_stat("/a/f"));
  run_for(10 * kMillisecond);
  ASSERT_FALSE(stat->has_value());
  ASSERT_NE(backup, kSpareShard);
  ASSERT_EQ(std::ranges::count(members, *backup), 0);
  crash_server(*backup, CrashKind::kPowerLoss);
  wait_for_failover(*backup);
  run_for(100 * kMillisecond);
  expect_prompt_success(stat);
  release_messages();
}

TEST(FailoverRouterTest, BacklogReachesTheNewPrimaryThroughOtherShards) {
  ClusterOptions options = make_scripted_options();
  options.server_count = 8;
  ScriptedCluster cluster(options);
  cluster.run_for(20 * kSecond);  // The clients connect to all primaries.
  for (const char* path : {"/a/f", "/c/f"}) cluster.refresh_hints(path);
  cluster.move_subtree("/c", 6);
  cluster.refresh_hints("/c/f");
  size_t direct_count = 0;
  cluster.filter_messages(FilterAction::kDrop, [&](const MessageView& message) {
    direct_count += message.destination != make_server_node(kShardA) &&
                    message.destination != make_server_node(6) &&
                    get_message_type(message) == MessageType::kClientRequest;
    return false;
  });
  ASSERT_EQ(cluster.wait_for_error(cluster.start_request(make_create("/c/f"))), 0);
  cluster.crash_server(kShardA);
  ASSERT_EQ(cluster.wait_for_error(cluster.start_request(make_create("/a/f"))), 0);
  EXPECT_EQ(direct_count, 0);
  cluster.run_for(200 * kMillisecond);
  ASSERT_EQ(cluster.wait_for_error(cluster.start_request(make_create("/a/g"))), 0);
  EXPECT_EQ(direct_count, 1);
  cluster.repair_and_verify();
}

}  // namespace
}  // namespace canopy::simulation
