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

TEST_F(ReadConfirmationTest, BackupRelaysTheConcurrentReadsOfOneProcess) {
  require_success(make_create("/a/file"));
  const auto read_for = [&](int duration_ms) {
    for (int elapsed_ms = 0; elapsed_ms < duration_ms; ++elapsed_ms) {
      for (int index = 0; index < 16; ++index) start_request(make_stat("/a/file"));
      run_for(kMillisecond);
    }
  };
  read_for(30);
  const uint64_t relay_count = get_trace_point_count("replication.relay_reads");
  read_for(30);
  EXPECT_GT(get_trace_point_count("replication.relay_reads"), relay_count);
}

TEST(SlowConfirmationTest, AppendsRequestFurtherConfirmationsOnlyOnASlowNetwork) {
  for (const Nanoseconds delay_ns : {100 * kMicrosecond, 3 * kMillisecond}) {
    ClusterOptions options = make_scripted_options();
    options.network.minimum_delay_ns = options.network.maximum_delay_ns = delay_ns;
    ScriptedCluster cluster(options);
    cluster.require_success(make_create("/a/file"));
    for (int index = 0; index < 100; ++index) {
      cluster.start_request(make_stat("/a/file"));
      cluster.start_request(make_create("/a/" + std::to_string(index)));
      cluster.run_for(kMillisecond);
    }
    EXPECT_EQ(cluster.get_trace_point_count("replication.add_confirmation") > 0,
              delay_ns > kMillisecond);
    cluster.repair_and_verify();
  }
}

TEST(ReadIsolationTest, PrimaryNeverAnswersAlone) {
  ScriptedCluster cluster(make_scripted_options());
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

}  // namespace
}  // namespace canopy::simulation
