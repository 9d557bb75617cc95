// The handle of a file follows its renames for the retention of forwarding records.
#include "channel/peer_messenger.h"
#include "client/admin/server_lifecycle.h"
#include "namespace/rename_counter.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kRetentionNs = 20 * kSecond;

class HandleLifetimeTest : public ScriptedTest {
 protected:
  HandleLifetimeTest()
      : ScriptedTest([] {
          ClusterOptions options =
              make_scripted_options({.file_system = {.forwarding_retention_ns = kRetentionNs}});
          options.records_history = false;
          return options;
        }()) {}

  void rename_after_failover() {
    const Handle directory = require_success(make_stat("/a")).handle;
    move_range(fetch_entry_range("/a"), kShardA);
    refresh_hints("/a/0");
    run_for(kRetentionNs);
    // The new primary starts from the logical time of its last write, and hears no later one.
    filter_messages(FilterAction::kHold, [](const MessageView& message) {
      return message.traffic_class == TrafficClass::kShard;
    });
    crash_server(kShardA);
    require_success({Operation::kRename, {directory, "0"}, {directory, "1"}});
    release_messages();
    require_success(stat);
  }

  // The new primary hears only one payload before the rename, which has `header`.
  void rename_after_failover_and_payload(const PeerHeader& header) {
    // No filter sees the messages between two shards of one server, so the backups get no other.
    BlockingClient client = add_client().make_blocking_client();
    for (const ServerId server : {kShardB, kShardC})
      call_controller(client, SetServerMode{server, ServerMode::kRestarting});
    run_for(3 * kSecond);
    const Handle directory = require_success(make_stat("/a")).handle;
    move_range(fetch_entry_range("/a"), kShardA);
    refresh_hints("/a/0");
    run_for(kRetentionNs);
    filter_messages(FilterAction::kHold, [](const MessageView& message) {
      return get_message_type(message) == MessageType::kShardMessages;
    });
    crash_server(kShardA);
    require_success(stat);
    SimulatedHost& host = get_host(make_server_node(get_cluster_map().shards[kShardA].primary));
    host.post_task(0, [&] {
      host.get_process()->handle_message({make_server_node(kRootShard), Role::kServer},
                                         encode(MessageType::kShardMessages, kShardA, header));
    });
    run_for(kMillisecond);
    require_success({Operation::kRename, {directory, "0"}, {directory, "1"}});
    release_messages();
    move_subtree("/a", kShardC);
    run_for(kRetentionNs * 3 / 4);
    for (const ServerId server : {kShardB, kShardC})
      call_controller(client, SetServerMode{server, ServerMode::kActive});
  }

  const Request stat{Operation::kStat, {require_success(make_create("/a/0")).handle, {}}};
};

TEST_F(HandleLifetimeTest, FollowsOver1024Renames) {
  for (int index = 0; index < 1024; ++index)
    require_success(make_rename(fmt::format("/a/{}", index), fmt::format("/a/{}", index + 1)));
  require_success(stat);
  require_success(make_rename("/a/1024", "/a/last"));
  EXPECT_EQ(get_error(stat), 0);
  EXPECT_LT(count_records(kShardA, Table::kInode), 512);
}

TEST(ForwardingChainTest, HandleFollows8192Records) {
  constexpr int kRenameCount = 8192;
  ClusterOptions options = make_scripted_options();
  options.records_history = false;
  ScriptedCluster cluster(options);
  const Handle handle = cluster.require_success(make_create("/a/0")).handle;
  // Only a sampled ctime makes a rename count, so a chmod replaces each such ctime.
  const auto is_sampled = [](const Attributes& attributes) {
    RenameCounter counter;
    for (int count = 0; count < 3; ++count) counter.record_rename(attributes);
    return counter.record_rename(attributes);
  };
  for (int index = 0; index < kRenameCount; ++index) {
    const std::string path = fmt::format("/a/{}", index);
    while (is_sampled(cluster.fetch_attributes(path)))
      cluster.require_success(make_chmod(path, 0644));
    cluster.require_success(make_rename(path, fmt::format("/a/{}", index + 1)));
  }
  EXPECT_EQ(cluster.get_error({Operation::kStat, {handle, {}}}), 0);
  EXPECT_GE(cluster.get_trace_point_count("namespace.followed_forwarding"), kRenameCount);
}

TEST_F(HandleLifetimeTest, FollowsARenameByANewPrimaryForTheWholeRetention) {
  rename_after_failover();
  run_for(kRetentionNs * 3 / 4);
  EXPECT_EQ(get_error(stat), 0);
}

TEST_F(HandleLifetimeTest, NewPrimaryCarriesInodesOnceItHasHeardAPeer) {
  crash_server(kShardA);
  run_for(3 * kSecond);
  require_success(make_rename("/a/0", "/a/1"));
  require_success(stat);
  EXPECT_GT(get_trace_point_count("namespace.followed_forwarding"), 0);
}

TEST_F(HandleLifetimeTest, FollowsARenameByANewPrimaryAfterAMove) {
  rename_after_failover();
  move_subtree("/a", kShardC);
  run_for(kRetentionNs * 3 / 4);
  EXPECT_EQ(get_error(stat), 0);
}

TEST_F(HandleLifetimeTest, FollowsARenameByANewPrimaryThatHasHeardOnlyForwards) {
  rename_after_failover_and_payload({.sender = kRootShard, .logical_time_ms = 0});
  EXPECT_EQ(get_error(stat), 0);
}

TEST_F(HandleLifetimeTest, FollowsARenameByANewPrimaryThatHasHeardOnlyAnotherNewOne) {
  constexpr uint64_t kOutdatedTimeMs = kRetentionNs / kMillisecond / 4;
  PeerHeader header{.sender = kRootShard, .logical_time_ms = kOutdatedTimeMs};
  header.awaits_logical_time = true;
  rename_after_failover_and_payload(header);
  EXPECT_EQ(get_error(stat), 0);
}

TEST_F(HandleLifetimeTest, CarriesInodesAgainAfterARestartOfAllServers) {
  cycle_all_power();
  run_for(10 * kSecond);
  require_success(make_rename("/a/0", "/a/1"));
  require_success(stat);
  EXPECT_GT(get_trace_point_count("namespace.followed_forwarding"), 0);
}

}  // namespace
}  // namespace canopy::simulation
