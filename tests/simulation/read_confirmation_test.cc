// What a read waits for. stale_read_test.cc checks that its result is current.
#include "replication/messages.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using ReadConfirmationTest = ScriptedTest;

TEST_F(ReadConfirmationTest, ReadWaitsOnlyForTheWritesThatItHasSeen) {
  require_success(make_mkdir("/a/directory"));
  create_files("/a/directory/", 2);
  require_success(make_stat("/a/directory/0"));
  const std::vector<ServerId> members = get_cluster_map().shards[kShardA].members;
  for (const ServerId member : members) set_disk_stalled(member, true);
  const auto write = start_request(make_unlink("/a/directory/1"));
  EXPECT_TRUE(is_blocked(write));

  EXPECT_FALSE(is_blocked(start_request(make_stat("/a/directory/0"))));
  EXPECT_FALSE(is_blocked(start_request(make_stat("/a/directory/absent"))));
  for (const Request& read : {make_stat("/a/directory/1"), make_stat("/a/directory"),
                              make_request(Operation::kReaddir, "/a/directory")}) {
    EXPECT_TRUE(is_blocked(start_request(read))) << read.location.path;
  }
  for (const ServerId member : members) set_disk_stalled(member, false);
  EXPECT_EQ(wait_for_error(write), 0);
}

TEST_F(ReadConfirmationTest, ReadWaitsForAnImportAndForCachedAncestors) {
  require_success(make_mkdir("/b/moved"));
  require_success(make_create("/b/moved/file"));
  require_success(make_mkdir("/a/parent"));
  require_success(make_create("/a/parent/file"));
  cache_all_paths();
  const KeyRange range = fetch_subtree_range("/b/moved");
  require_success(make_stat("/a/parent/file"));
  // kShardA cannot commit.
  filter_messages(FilterAction::kHold, [](const MessageView& message) {
    Decoder decoder(message.bytes);
    if (decoder.read<MessageType>() != MessageType::kReplication ||
        decoder.read<ShardId>() != kShardA)
      return false;
    decoder.read<Epoch>();
    return std::holds_alternative<AppendReply>(decoder.read<ReplicationMessage>());
  });
  start_request(make_chmod("/a/parent", 0700));
  run_for(10 * kMillisecond);
  const uint64_t bypass_count = get_trace_point_count("server.bypass_commit");
  // The first read caches the resolution of the parent for the second.
  for (int index = 0; index < 2; ++index) {
    EXPECT_TRUE(is_blocked(start_request(make_stat("/a/parent/file")))) << index;
  }
  start_move(range, kShardA);
  wait_for_trace_point("migration.imported");
  EXPECT_TRUE(is_blocked(start_request(make_stat("/b/moved/file"))));
  EXPECT_EQ(get_trace_point_count("server.bypass_commit"), bypass_count);
}

// Unlike an import or an export, that change of ownership writes no record of the namespace, so
// only ShardOutput::is_ownership_committed keeps the read from bypassing the commit.
TEST_F(ReadConfirmationTest, ReadWaitsForTheGenerationsOfANewPrimary) {
  require_success(make_create("/file"));
  const std::vector<ServerId> members = get_cluster_map().shards[kRootShard].members;
  crash_server(kRootShard);
  ASSERT_TRUE(run_until([&] {
    return std::ranges::any_of(members, [&](ServerId member) {
      const auto status = find_replica_status(member, kRootShard);
      return status && status->state == ReplicaState::kServing;
    });
  }));
  // The turn that raised the generations has not written its entry yet.
  for (const ServerId member : members) set_disk_stalled(member, true);
  const auto read = start_request(make_stat("/file"));
  run_for(100 * kMillisecond);
  EXPECT_FALSE(read->has_value());
  for (const ServerId member : members) set_disk_stalled(member, false);
  EXPECT_EQ(wait_for_error(read), 0);

  // With committed generations, stalled disks delay no read.
  run_for(100 * kMillisecond);
  for (const ServerId member : members) set_disk_stalled(member, true);
  EXPECT_FALSE(is_blocked(start_request(make_stat("/file"))));
  for (const ServerId member : members) set_disk_stalled(member, false);
}

TEST_F(ReadConfirmationTest, PrimaryAnswersWhenTheRelayingBackupIsPaused) {
  const std::vector<ServerId> members = get_cluster_map().shards[kShardA].members;
  require_success(make_create("/a/file"));
  for (const ServerId member : members) {
    if (member == kShardA) continue;
    get_host(make_server_node(member)).set_paused(true);
    for (int index = 0; index < 3; ++index)
      EXPECT_FALSE(is_blocked(start_request(make_stat("/a/file"))));
    get_host(make_server_node(member)).set_paused(false);
  }
  EXPECT_GT(get_trace_point_count("replication.relay_reads"), 0);
  EXPECT_GT(get_trace_point_count("replication.repeat_relayed_reads"), 0);
}

TEST(ReadLeaseTest, PrimaryNeverAnswersAlone) {
  ClusterOptions options = make_scripted_options();
  options.server.replication.read_lease_ns = 150 * kMillisecond;
  ScriptedCluster cluster(options);
  cluster.require_success(make_create("/a/file"));
  cluster.run_for(kSecond);
  cluster.wait_for_response(cluster.start_request(make_stat("/a/file")));
  cluster.run_for(5 * kMillisecond);
  cluster.filter_messages(FilterAction::kHold, [](const MessageView& message) {
    return get_message_type(message) == MessageType::kReplication;
  });
  EXPECT_TRUE(cluster.is_blocked(cluster.start_request(make_stat("/a/file"))));
  cluster.repair_and_verify();
}

constexpr Nanoseconds kMinLeaseWaitNs = 2240 * kMillisecond;  // Just below 9/8 of a lease of 2 s.

TEST(ReadLeaseTest, NewPrimaryWaitsForALeaseOfRelease02) {
  ClusterOptions options = make_scripted_options();
  options.server.replication.read_lease_ns = 2 * kSecond;
  ScriptedCluster cluster(options);
  cluster.crash_server(kShardA);
  const Future<Response> create = cluster.start_request(make_create("/a/file"));
  cluster.run_for(kMinLeaseWaitNs);
  EXPECT_FALSE(create->has_value());
  EXPECT_EQ(cluster.wait_for_error(create), 0);
}

// With a `read_lease_ns` of 0, the new primary knows of the lease only from a SealReply.
TEST(ReadLeaseTest, HandoverWaitsForALeaseOfRelease02) {
  for (const Nanoseconds read_lease_ns : {2 * kSecond, Nanoseconds{0}}) {
    ClusterOptions options = make_scripted_options();
    options.server.replication.read_lease_ns = 2 * kSecond;
    ScriptedCluster cluster(options);
    cluster.crash_server(kShardA);
    cluster.require_success(make_create("/a/first"));
    const_cast<ClusterOptions&>(cluster.get_options()).server.replication.read_lease_ns =
        read_lease_ns;
    cluster.restart_server(kShardA);
    ASSERT_TRUE(cluster.run_until(
        [&] { return cluster.get_cluster_map().shards[kShardA].primary == kShardA; }));
    constexpr Nanoseconds kMapDelayNs = 100 * kMillisecond;  // Until the old primary has stopped.
    cluster.run_for(kMapDelayNs);
    const Future<Response> create = cluster.start_request(make_create("/a/second"));
    cluster.run_for(kMinLeaseWaitNs - kMapDelayNs);
    EXPECT_FALSE(create->has_value()) << "read_lease_ns=" << read_lease_ns;
    EXPECT_NE(cluster.find_replica_status(kShardA, kShardA).value().state, ReplicaState::kServing);
    EXPECT_EQ(cluster.wait_for_error(create), 0);
  }
}

}  // namespace
}  // namespace canopy::simulation
