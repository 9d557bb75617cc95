// Failure detection, the fence, restarts and controller takeover.
#include "replication/control_messages.h"
#include "simulation/replication_fixture.h"

namespace canopy::simulation {
namespace {

using testing::HasSubstr;

class FailoverTest : public ReplicationFixture {
 protected:
  // Leaves server 0 paused and unaware that it was deposed, and "/a" created in the later epoch.
  // Returns a client that reaches only server 0.
  SimulatedClient& make_stale_primary() {
    SimulatedClient& client = cluster->add_client();
    do {
      client.execute_request(make_stat("/a"));
    } while (
        !client.get_host().get_network().is_connected(make_server_node(0), TrafficClass::kClient));
    for (const NodeId node : {make_server_node(1), make_server_node(2), make_controller_node(0)}) {
      cluster->get_network().block_link(node, client.get_node());
    }
    cluster->get_network().block_link(make_controller_node(0), make_server_node(0));
    stale_filter = hold_messages([](const MessageView& message) {
      // Otherwise server 0 would be the client's relay to the new primary.
      if (message.traffic_class == TrafficClass::kForward &&
          get_message_type(message) == MessageType::kRelayed) {
        return true;
      }
      if (message.destination != make_server_node(0)) return false;
      if (get_message_type(message) == MessageType::kClusterMapUpdate) return true;
      Decoder decoder(message.bytes);
      return decoder.read<MessageType>() == MessageType::kReplication &&
             decoder.read<ShardId>() == 0 && decoder.read<Epoch>() > 1;
    });
    // A quick failover leaves server 0 no timer whose log entry would block its reads anyway.
    set_paused(0, true);
    for (const ServerId backup : {1, 2}) {
      cluster->get_host(make_server_node(backup)).get_network().reset_connections([](NodeId node) {
        return node == make_server_node(0);
      });
    }
    wait_until([&] { return get_entry().epoch == 2; });
    cluster->run_for(5 * kMillisecond);
    cluster->require_success(make_create("/a"));
    return client;
  }

  void end_stale_primary() {
    set_paused(0, false);
    release_messages(stale_filter);
    heal_partitions();
  }

  // Afterwards "/a" is acknowledged, and exists only on the disks of servers 0 and 1, both down.
  void commit_without_server_2_and_crash() {
    const FilterId filter = drop_entries_to(2);
    cluster->require_success(make_create("/a"));
    cluster->crash_server(0);
    cluster->crash_server(1);
    cluster->run_for(kSecond);
    release_messages(filter);
  }

  void crash_all_servers() {
    for (ServerId server = 0; server < options.server_count; ++server)
      cluster->crash_server(server);
  }
  void restart_all_servers() {
    for (ServerId server = 0; server < options.server_count; ++server) {
      cluster->restart_server(server);
    }
  }

  FilterId stale_filter = 0;
};

TEST_F(FailoverTest, ReplacesKilledPrimaryWithoutTimeoutAndHandsShardBack) {
  start_cluster();
  start_writers(2);
  cluster->crash_server(0);
  cluster->run_for(100 * kMillisecond);
  EXPECT_LT(stop_writers(), 50 * kMillisecond);
  EXPECT_NE(get_entry().primary, 0);

  start_writers(2);
  cluster->restart_server(0);
  wait_until_restored();
  EXPECT_LT(stop_writers(), 20 * kMillisecond);
  EXPECT_EQ(get_entry().epoch, 3);
}

TEST_F(FailoverTest, ReplacesSilentPrimary) {
  start_cluster();
  start_writers(2);
  set_paused(0, true);
  cluster->run_for(100 * kMillisecond);
  EXPECT_LT(stop_writers(), 500 * kMillisecond);
  set_paused(0, false);
  wait_until_restored();
}

TEST_F(FailoverTest, ReplacesPrimaryThatSendsButCannotReceive) {
  start_cluster();
  block_link(1, 0);
  block_link(2, 0);
  EXPECT_LT(measure_latency_ns(make_create("/a")), 1500 * kMillisecond);
  heal_partitions();
}

TEST_F(FailoverTest, ReplacesPrimaryWhoseDiskHangs) {
  start_cluster();
  cluster->set_disk_stalled(0, true);
  create_files(5);
  cluster->run_for(10 * kSecond);
  EXPECT_EQ(get_entry().epoch, 2);
  cluster->set_disk_stalled(0, false);
  wait_until_restored();
}

TEST_F(FailoverTest, KeepsPrimariesThroughCommonPauseDiskStallAndOneBrokenLink) {
  start_cluster();
  start_writers(1, 50 * kMillisecond);
  for (ServerId server = 0; server < 3; ++server) set_paused(server, true);
  cluster->run_for(1500 * kMillisecond);
  for (const ServerId server : {2, 1, 0}) {
    set_paused(server, false);
    cluster->run_for(50 * kMillisecond);
  }
  for (const bool is_stalled : {true, false}) {
    for (ServerId server = 0; server < 3; ++server) cluster->set_disk_stalled(server, is_stalled);
    cluster->run_for(3 * kSecond);
  }
  block_link(0, 1);
  cluster->run_for(3 * kSecond);
  heal_partitions();
  for (const ShardEntry& entry : cluster->get_cluster_map().shards) EXPECT_EQ(entry.epoch, 1);
}

TEST_F(FailoverTest, KeepsSilentPrimaryThatNoReplicaCanReplace) {
  start_cluster();
  cluster->crash_server(2);
  set_paused(0, true);
  cluster->run_for(3 * kSecond);
  set_paused(0, false);
  create_files(1);
  EXPECT_EQ(get_entry().epoch, 1);
  cluster->restart_server(2);
}

TEST_F(FailoverTest, DeposedPrimaryUndoesUncommittedEntriesWithoutStateTransfer) {
  start_cluster();
  create_files(5);
  SimulatedClient& client = cluster->add_client();
  const uint64_t entry_count = get_status(0).entry_count;
  const auto write = client.start_request(make_create("/a"));
  wait_until([&] { return get_status(0).entry_count > entry_count; });
  cluster->isolate_node(make_server_node(0));
  client.get_host().set_paused(true);
  create_files(1);
  heal_partitions();
  wait_until_restored();
  EXPECT_EQ(cluster->execute_request(make_stat("/a")).error, ENOENT);
  client.get_host().set_paused(false);
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  EXPECT_GT(count_trace_points("replication.undo_entries"), 0);
  EXPECT_GT(count_trace_points("replication.truncate_log"), 0);
  EXPECT_EQ(count_trace_points("replication.begin_state_transfer"), 0);
}

TEST_F(FailoverTest, PrimaryThatIsDeposedWithinTurnUndoesThatTurn) {
  start_cluster();
  SimulatedClient& client = make_stale_primary();
  std::string request;
  const FilterId filter = hold_messages([&](const MessageView& message) {
    const bool is_request = get_message_type(message) == MessageType::kClientRequest;
    if (is_request) request = message.bytes;
    return is_request;
  });
  const auto write = client.start_request(make_create("/b"));
  wait_until([&] { return !request.empty(); });
  const uint64_t entry_count = get_status(0).entry_count;

  SimulatedHost& host = cluster->get_host(make_server_node(0));
  host.post_task(0, [&] {
    Process& server = *host.get_process();
    // A shard runs requests before the end of a turn only when its batch is full.
    for (int copy = 0; copy < 1000 && get_status(0).entry_count == entry_count; ++copy) {
      server.handle_message({client.get_node(), Role::kAdministrator}, request);
    }
    EXPECT_EQ(get_status(0).entry_count, entry_count + 1);
    server.handle_message({make_controller_node(0), Role::kServer},
                          encode(MessageType::kControl, ControllerMessage(make_map_update(
                                                            cluster->get_cluster_map(), 0))));
    EXPECT_EQ(get_status(0).entry_count, entry_count);
  });
  set_paused(0, false);
  wait_until([&] { return get_status(0).epoch == 2; });

  release_messages(filter);
  end_stale_primary();
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
}

// Server 0 restarts without 30 entries, and is the only candidate that the controller can reach.
class LaggingCandidateTest : public FailoverTest {
 protected:
  // Calls `on_restart` before the restarted server runs.
  void restart_with_lagging_candidate(const std::function<void()>& on_restart = [] {}) {
    start_cluster();
    for (const ServerId backup : {1, 2}) block_reports(backup);
    cluster->run_for(3 * kSecond);
    cluster->set_disk_stalled(0, true);
    create_files(30);
    restart_with_disk(0, cluster->get_disk(0).copy_image());
    on_restart();
    cluster->run_for(100 * kMillisecond);
    heal_partitions();
    EXPECT_EQ(cluster->list_directory("/").size(), 30);
  }
};

TEST_F(LaggingCandidateTest, AdoptsMoreRecentLog) {
  restart_with_lagging_candidate();
  EXPECT_GT(count_trace_points("replication.adopt_log"), 0);
  EXPECT_EQ(get_entry().epoch, 2);
}

TEST_F(LaggingCandidateTest, ReceivesOneExcerptFromEachMemberOverASlowLink) {
  uint64_t excerpt_count = 0;
  FilterId counter = 0;
  restart_with_lagging_candidate([&] {
    const FilterId delay = hold_messages([](const MessageView& message) {
      return decode_replication_message<FenceReply>(message).has_value();
    });
    cluster->run_for(350 * kMillisecond);
    release_messages(delay);
    counter = hold_messages([&](const MessageView& message) {
      const auto reply = decode_replication_message<FenceReply>(message);
      excerpt_count += reply && reply->excerpt;
      return false;
    });
  });
  release_messages(counter);
  EXPECT_GT(count_trace_points("replication.answer_fence"), 4);
  EXPECT_EQ(excerpt_count, 2);
}

TEST_F(LaggingCandidateTest, YieldsIfDifferenceExceedsWindow) {
  options.server.replication.window_bytes = 1000;
  options.server.replication.handover_delay_ns = 10 * kSecond;
  restart_with_lagging_candidate();
  EXPECT_NE(get_entry().primary, 0);
}

TEST_F(FailoverTest, DeposedPrimaryAnswersNoRead) {
  start_cluster();
  const auto read = make_stale_primary().start_request(make_stat("/a"));
  set_paused(0, false);
  EXPECT_TRUE(is_blocked(read));
  EXPECT_EQ(get_status(0).epoch, 1);
  end_stale_primary();
  EXPECT_EQ(cluster->wait_for_response(read).error, 0);
}

TEST_F(FailoverTest, RestartedBackupConfirmsNothingBeforeItHasReadTheEpoch) {
  start_cluster();
  const SimulatedDisk::Image old_disk = cluster->get_disk(2).copy_image();
  const auto read = make_stale_primary().start_request(make_stat("/a"));
  set_etcd_down(true);
  block_link(1, 2);
  restart_with_disk(2, old_disk);
  set_paused(0, false);
  EXPECT_TRUE(is_blocked(read));
  EXPECT_GT(count_trace_points("replication.ignore_before_registration"), 0);
  EXPECT_THAT(cluster->find_server(2)->get_status().problem, HasSubstr("check that etcd"));

  set_etcd_down(false);
  EXPECT_TRUE(is_blocked(read));
  end_stale_primary();
  EXPECT_EQ(cluster->wait_for_response(read).error, 0);
}

// In its old epoch, the primary would give another entry the position of the one that it lost.
TEST_F(FailoverTest, RestartedPrimaryNeedsNewEpoch) {
  options.server_count = 2;
  start_cluster();
  create_files(1);
  cluster->set_disk_stalled(0, true);
  const auto write = start_request(make_create("/a"));
  cluster->run_for(10 * kMillisecond);
  cluster->crash_controller(0);
  restart_with_disk(0, cluster->get_disk(0).copy_image());
  EXPECT_TRUE(is_blocked(write));
  cluster->restart_controller(0);
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  EXPECT_GT(get_status(0).epoch, 1);
}

TEST_F(FailoverTest, RestartedReplicaCountsTowardNoFenceOfTwo) {
  start_cluster();
  const SimulatedDisk::Image old_disk = cluster->get_disk(0).copy_image();
  commit_without_server_2_and_crash();
  restart_with_disk(0, old_disk);
  const auto read = start_request(make_stat("/a"));
  EXPECT_TRUE(is_blocked(read));
  EXPECT_THAT(get_status(get_entry().primary).problem, HasSubstr("start or reconnect server 1"));
  cluster->restart_server(1);
  EXPECT_EQ(cluster->wait_for_response(read).error, 0);
}

// Server 1 acknowledged two entries that are not committed yet, and then lost them.
TEST_F(FailoverTest, RestartedReplicaCatchesUpToLastAppendedEntry) {
  options.server.replication.window_bytes = 1;
  start_cluster();
  create_files(1);
  cluster->run_for(50 * kMillisecond);
  cluster->set_disk_stalled(0, true);
  cluster->set_disk_stalled(2, true);
  const SimulatedDisk::Image old_disk = cluster->get_disk(1).copy_image();
  for (const char* path : {"/a", "/b"}) {
    start_request(make_create(path));
    cluster->run_for(10 * kMillisecond);
  }
  const ReplicaStatus primary = get_status(0);
  ASSERT_GE(primary.applied_index, primary.committed_index + 2);
  const FilterId filter = hold_messages([&](const MessageView& message) {
    const auto append = decode_replication_message<Append>(message);
    return append && append->excerpt.get_last_index() >= primary.applied_index &&
           !append->excerpt.entries.empty();
  });
  restart_with_disk(1, old_disk);
  cluster->run_for(kSecond);
  EXPECT_EQ(get_status(1).committed_index, primary.committed_index);
  EXPECT_EQ(get_status(1).state, ReplicaState::kCatchingUp);

  release_messages(filter);
  wait_until([&] { return get_status(1).state == ReplicaState::kBackup; });
  cluster->set_disk_stalled(0, false);
  cluster->set_disk_stalled(2, false);
  cluster->run_for(kSecond);
}

TEST_F(FailoverTest, StaysDownWithOneIntactDisk) {
  start_cluster();
  commit_without_server_2_and_crash();
  const SimulatedDisk::Image original_disk = cluster->get_disk(1).copy_image();
  restart_with_disk(0, {});
  restart_with_disk(1, {});
  const auto read = start_request(make_stat("/a"));
  EXPECT_TRUE(is_blocked(read));
  EXPECT_THAT(get_status(get_entry().primary).problem,
              HasSubstr("the data of server 0 and server 1 is empty or damaged"));
  restart_with_disk(1, original_disk);
  EXPECT_EQ(cluster->wait_for_response(read).error, 0);
}

TEST_F(FailoverTest, SurvivesCrashOfNewPrimaryAtEachStep) {
  start_cluster();
  start_writers(2, 50 * kMillisecond);
  for (const char* step :
       {"replication.begin_fence", "replication.answer_fence", "replication.append_marker",
        "replication.sync_marker", "replication.begin_serving"}) {
    cluster->crash_server(0);
    const std::optional<NodeId> node = cluster->run_until_trace_point(step);
    ASSERT_TRUE(node) << step;
    cluster->crash_server(node->index);
    restart_all_servers();
    wait_until_restored();
  }
}

TEST_F(FailoverTest, StandbyControllerTakesOver) {
  options.controller_count = 3;
  start_cluster();
  start_writers(2);
  cluster->crash_controller(0);
  cluster->get_host(make_controller_node(1)).set_paused(true);
  cluster->crash_server(0);
  cluster->run_for(100 * kMillisecond);
  EXPECT_LT(stop_writers(), 150 * kMillisecond);
  EXPECT_EQ(cluster->get_cluster_map().active_controller, 2);

  // Its reports still suspect the primary of epoch 1.
  cluster->get_host(make_controller_node(1)).set_paused(false);
  cluster->run_for(kSecond);
  EXPECT_EQ(get_entry().epoch, 2);
  cluster->restart_server(0);
}

TEST_F(FailoverTest, StandbyControllerDistributesMapOfCrashedWriter) {
  options.controller_count = 3;
  start_cluster();
  create_files(1);
  cluster->crash_server(0);
  wait_until([&] { return get_entry().epoch == 2; });
  cluster->crash_controller(0);
  EXPECT_LT(measure_latency_ns(make_create("/a")), 150 * kMillisecond);
  EXPECT_EQ(get_entry().epoch, 2);
  cluster->restart_server(0);
}

class ClusterRestartTest : public FailoverTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(ClusterRestartTest, RecoversFromCheckpointsAndLogs) {
  options.server_count = GetParam();
  options.server.log.checkpoint_log_bytes = 1;
  options.server.log.checkpoint_slice_bytes = 100;
  options.server.log.segment_bytes = 16 << 10;
  start_cluster();
  start_writers(3);
  cluster->run_for(300 * kMillisecond);
  EXPECT_GT(count_trace_points("replication.commit_checkpoint"), 0);
  crash_all_servers();
  cluster->crash_controller(0);
  if (options.server_count > 1) cluster->get_disk(0).wipe();
  restart_all_servers();
  cluster->restart_controller(0);
  wait_until_restored();
}

INSTANTIATE_TEST_SUITE_P(ServerCount, ClusterRestartTest, testing::Values(1, 2, 3, 5));

}  // namespace
}  // namespace canopy::simulation
