// Commits, output commit, catch-up, backpressure and access checks.
#include "simulation/replication_fixture.h"

namespace canopy::simulation {
namespace {

using testing::HasSubstr;

class ReplicationTest : public ReplicationFixture {};

TEST_F(ReplicationTest, CommitsOnAnyTwoDisks) {
  start_cluster();
  create_files(1);
  for (ServerId server = 0; server < 3; ++server) {
    cluster->set_disk_stalled(server, true);
    EXPECT_LT(measure_latency_ns(make_create(fmt::format("/{}", server))), 10 * kMillisecond);
    cluster->set_disk_stalled(server, false);
    cluster->run_for(100 * kMillisecond);
  }
}

TEST_F(ReplicationTest, HoldsWriteAndDependentReadUntilSecondSync) {
  start_cluster();
  create_files(1);
  cluster->set_disk_stalled(1, true);
  cluster->set_disk_stalled(2, true);
  const auto write = start_request(make_create("/a"));
  EXPECT_TRUE(is_blocked(write));
  const auto read = start_request(make_stat("/a"));
  EXPECT_TRUE(is_blocked(read));

  cluster->set_disk_stalled(2, false);
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  EXPECT_EQ(cluster->wait_for_response(read).error, 0);
  cluster->set_disk_stalled(1, false);
}

TEST_F(ReplicationTest, ConfirmsReadWithOneBackupAndNoDisk) {
  start_cluster();
  cluster->require_success(make_create("/a"));
  cluster->run_for(10 * kMillisecond);
  for (ServerId server = 0; server < 3; ++server) cluster->set_disk_stalled(server, true);
  const uint64_t broadcast_count = count_trace_points("replication.broadcast_confirmation");
  EXPECT_LT(measure_latency_ns(make_stat("/a")), kMillisecond);
  EXPECT_EQ(count_trace_points("replication.broadcast_confirmation"), broadcast_count);
  for (ServerId server = 0; server < 3; ++server) cluster->set_disk_stalled(server, false);
}

TEST_F(ReplicationTest, MovesReadConfirmationAwayFromSilentBackup) {
  start_cluster();
  cluster->require_success(make_create("/a"));
  for (const ServerId backup : {1, 2, 1}) {
    set_paused(backup, true);
    EXPECT_LT(measure_latency_ns(make_stat("/a")), 5 * kMillisecond);
    EXPECT_LT(measure_latency_ns(make_stat("/a")), kMillisecond);
    set_paused(backup, false);
  }
}

TEST_F(ReplicationTest, PacesAppendsOnlyWhileOneIsUnacknowledged) {
  options.network.minimum_delay_ns = options.network.maximum_delay_ns = 4 * kMillisecond;
  start_cluster();
  for (ServerId server = 0; server < 3; ++server) cluster->get_disk(server).set_latency(0, 0);
  create_files(50);
  EXPECT_LT(measure_latency_ns(make_create("/a")), 16 * kMillisecond + 500 * kMicrosecond);

  const uint64_t entry_count = count_trace_points("replication.append_entry");
  const uint64_t append_count = count_trace_points("replication.receive_entries");
  std::vector<Future<Response>> writes;
  for (int index = 0; index < 400; ++index) {
    writes.push_back(start_request(make_create(fmt::format("/b{}", index))));
    cluster->run_for(200 * kMicrosecond);
  }
  const Nanoseconds start_ns = cluster->get_now_ns();
  for (const auto& write : writes) EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  EXPECT_LT(cluster->get_now_ns() - start_ns, 18 * kMillisecond);  // No heartbeat is awaited.
  EXPECT_GE(count_trace_points("replication.append_entry") - entry_count, 400);
  EXPECT_LT(count_trace_points("replication.receive_entries") - append_count, 2 * 100);
}

TEST_F(ReplicationTest, ResendsLostEntries) {
  start_cluster();
  create_files(1);
  cluster->crash_server(2);
  const FilterId filter = drop_entries_to(1);
  const auto write = start_request(make_create("/a"));
  ASSERT_TRUE(cluster->run_until_trace_point("replication.detect_gap"));
  release_messages(filter);
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  EXPECT_EQ(get_entry().epoch, 1);
  cluster->restart_server(2);
}

TEST_F(ReplicationTest, CatchesUpFromRetainedLog) {
  start_cluster();
  create_files(10);
  cluster->crash_server(2);
  create_files(50);
  cluster->restart_server(2);
  wait_until_restored();
  EXPECT_EQ(count_trace_points("replication.begin_state_transfer"), 0);
}

TEST_F(ReplicationTest, RetainsLogInProportionToState) {
  options.server.replication.retained_log_bytes = 1000;
  options.server.replication.retention_step_entry_count = 10;
  start_cluster();
  create_files(300);
  cluster->crash_server(2);
  create_files(50);
  cluster->restart_server(2);
  wait_until_restored();
  EXPECT_EQ(count_trace_points("replication.begin_state_transfer"), 0);
}

TEST_F(ReplicationTest, BoundsMemoryForSilentBackupAndSendsStateTransferLater) {
  options.server.replication.window_bytes = 2000;
  options.server.replication.retained_log_bytes = 8000;
  options.network.socket_buffer_size = 1000;
  start_cluster();
  set_paused(2, true);
  create_files(300);
  EXPECT_LT(cluster->get_host(make_server_node(0))
                .get_network()
                .get_queued_bytes(make_server_node(2), TrafficClass::kReplication),
            2 * options.server.replication.window_bytes);
  set_paused(2, false);
  EXPECT_TRUE(cluster->run_until_trace_point("replication.install_transferred_state"));
}

TEST_F(ReplicationTest, SendsStateTransferWithoutStallingWriters) {
  options.server.replication.slice_bytes = 100;
  options.server.replication.window_bytes = 4000;
  start_cluster();
  create_files(300);
  start_writers(4, 0);
  restart_with_disk(2, {});
  wait_until([&] { return cluster->is_healthy(); });
  EXPECT_LT(stop_writers(), 20 * kMillisecond);
  EXPECT_GT(count_trace_points("replication.send_state_transfer_slice"), 50);
}

// The primary's state includes an entry that cannot commit before the state transfer is installed.
TEST_F(ReplicationTest, SendsStateTransferToBackupThatTheMajorityNeeds) {
  start_cluster();
  create_files(20);
  cluster->run_for(kSecond);
  cluster->crash_server(1);
  cluster->crash_server(2);
  const auto write = start_request(make_create("/a"));
  EXPECT_TRUE(is_blocked(write));
  EXPECT_THAT(get_status(0).problem, HasSubstr("start or reconnect server 1 or server 2"));

  restart_with_disk(2, {});
  wait_until([&] {
    const auto status = cluster->find_replica_status(2, 0);
    return status && status->applied_index > 0;
  });
  EXPECT_EQ(get_status(2).entry_count, get_status(0).entry_count - 1);
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  cluster->restart_server(1);
}

TEST_F(ReplicationTest, ResumesStateTransferAfterConnectionReset) {
  options.server.replication.slice_bytes = 100;
  start_cluster();
  create_files(100);
  bool is_dropped = false;
  std::set<uint64_t> transfers;
  const FilterId filter =
      cluster->get_network().add_filter(FilterAction::kDrop, [&](const MessageView& message) {
        const auto chunk = decode_replication_message<StateTransferChunk>(message);
        if (chunk) transfers.insert(chunk->transfer);
        return chunk && chunk->sequence == 10 && !std::exchange(is_dropped, true);
      });
  restart_with_disk(2, {});
  wait_until_restored();
  release_messages(filter);
  EXPECT_TRUE(is_dropped);
  EXPECT_EQ(transfers.size(), 1);
}

TEST_F(ReplicationTest, RestartsStateTransferThatOvertookEntriesOfItsSession) {
  options.server.replication.slice_bytes = 100;
  start_cluster();
  create_files(100);
  ReplicationSessionId session = 0;
  const FilterId filter = hold_messages([&](const MessageView& message) {
    const auto chunk = decode_replication_message<StateTransferChunk>(message);
    if (chunk) session = chunk->session;
    return chunk && chunk->sequence == 10;
  });
  restart_with_disk(2, {});
  cluster->run_for(200 * kMillisecond);
  ASSERT_NE(session, 0);
  SimulatedHost& host = cluster->get_host(make_server_node(2));
  host.post_task(0, [&] {
    host.get_process()->handle_message({make_server_node(0), Role::kServer},
                                       encode(MessageType::kReplication, 0, get_entry().epoch,
                                              ReplicationMessage(Append{.session = session})));
  });
  cluster->run_for(kMillisecond);
  release_messages(filter);
  wait_until_restored();
}

TEST_F(ReplicationTest, SurvivesCrashOfStateTransferReceiverAtEachStep) {
  options.server.replication.slice_bytes = 100;
  start_cluster();
  create_files(50);
  for (const char* step :
       {"replication.receive_state_transfer_chunk", "replication.install_transferred_state",
        "replication.become_eligible"}) {
    restart_with_disk(2, {});
    ASSERT_EQ(cluster->run_until_trace_point(step), make_server_node(2));
    cluster->crash_server(2);
    cluster->restart_server(2);
    wait_until_restored();
  }
}

TEST_F(ReplicationTest, PausesClientsWhileCommitsAreBehind) {
  options.server.max_pending_bytes = 2000;
  start_cluster();
  create_files(1);
  cluster->set_disk_stalled(1, true);
  cluster->set_disk_stalled(2, true);
  std::vector<Future<Response>> writes;
  for (int index = 0; index < 100; ++index) {
    writes.push_back(start_request(make_create(fmt::format("/{}", index))));
    cluster->run_for(kMillisecond);
  }
  EXPECT_EQ(count_trace_points("server.pause_clients"), 1);
  EXPECT_LT(get_status(0).entry_count, 20);

  const uint64_t refusal_count = count_trace_points("server.refuse_input");
  cluster->set_disk_stalled(1, false);
  cluster->set_disk_stalled(2, false);
  for (const auto& write : writes) EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  EXPECT_EQ(count_trace_points("server.refuse_input"), refusal_count);
}

TEST_F(ReplicationTest, ServesAndMigratesWithoutEtcdAndControllers) {
  start_cluster();
  set_etcd_down(true);
  cluster->crash_controller(0);
  cluster->run_for(10 * kSecond);
  cluster->require_success(make_mkdir("/d"));
  cluster->move_subtree("/d", 1);
  EXPECT_EQ(cluster->add_client().execute_request(make_create("/d/a")).error, 0);
}

TEST_F(ReplicationTest, RejectsServerMessagesFromClientAndAdministratorKeys) {
  start_cluster();
  for (const NodeId node : {make_server_node(0), make_controller_node(0)}) {
    Process& process = *cluster->get_host(node).get_process();
    for (const Role role : {Role::kClient, Role::kAdministrator}) {
      for (const MessageType type : {MessageType::kReplication, MessageType::kControl,
                                     MessageType::kShardMessages, MessageType::kRelayedReply}) {
        const Peer sender{cluster->get_client().get_node(), role};
        EXPECT_THAT([&] { process.handle_message(sender, encode(type, 0, 0)); },
                    testing::ThrowsMessage<DecodeError>(HasSubstr("does not accept message type")));
      }
    }
  }
}

TEST_F(ReplicationTest, AnswersAdministrationByClientKeyWithError) {
  start_cluster();
  create_files(1);
  constexpr uint64_t kCallId = 1'000'000;
  std::vector<AdminError> errors;
  const FilterId filter = hold_messages([&](const MessageView& message) {
    Decoder decoder(message.bytes);
    if (decoder.read<MessageType>() == MessageType::kAdminReply &&
        decoder.read_varint() == kCallId) {
      errors.push_back(std::get<AdminError>(decoder.read<AdminReply>()));
    }
    return false;
  });
  SimulatedHost& host = cluster->get_host(make_server_node(0));
  host.post_task(0, [&] {
    const Peer sender{cluster->get_client().get_node(), Role::kClient};
    host.get_process()->handle_message(
        sender, encode(MessageType::kAdminRequest, 0, kCallId, AdminRequest{GetShardStatus{}}));
    host.get_process()->handle_message(sender, encode(MessageType::kServerStatusRequest, kCallId));
  });
  cluster->run_for(kSecond);
  release_messages(filter);
  ASSERT_EQ(errors.size(), 2);
  for (const AdminError& error : errors) {
    EXPECT_FALSE(error.is_retryable);
    EXPECT_THAT(error.message, HasSubstr("needs an administrator key"));
  }
}

}  // namespace
}  // namespace canopy::simulation
