// A second copy of an administrator's call to a shard must not undo a later command.
#include "shard/admin_call_history.h"
#include "simulation/replication_fixture.h"

namespace canopy::simulation {
namespace {

class DelayedAdminCallTest : public ReplicationFixture {
 protected:
  DelayedAdminCallTest() { start_cluster(); }

  // Returns the message.
  std::string execute_call(const AdminRequest& request) {
    std::string bytes;
    const FilterId filter = hold_messages([&](const MessageView& message) {
      if (get_message_type(message) == MessageType::kAdminRequest) bytes = message.bytes;
      return false;
    });
    EXPECT_FALSE(std::holds_alternative<AdminError>(
        cluster->get_client().execute_admin_request(0, request)));
    release_messages(filter);
    return bytes;
  }

  void deliver_copy(const std::string& message) {
    SimulatedHost& host = cluster->get_client().get_host();
    host.post_task(0, [&] {
      host.get_network().send(make_server_node(get_entry().primary), TrafficClass::kClient,
                              message);
    });
    cluster->run_for(100 * kMillisecond);
  }

  const Pin pin{get_prefix_range(""), "/"};
};

TEST_F(DelayedAdminCallTest, PinHasNoEffectAfterUnpinAndFailover) {
  const std::string message = execute_call(SetPin{pin, true});
  execute_call(SetPin{pin, false});
  cluster->crash_server(0);
  cluster->restart_server(0);
  cluster->run_for(3 * kSecond);
  deliver_copy(message);
  EXPECT_THAT(cluster->fetch_shard_status(0).pins, testing::IsEmpty());
}

TEST_F(DelayedAdminCallTest, PauseHasNoEffectAfterResume) {
  const std::string message = execute_call(SetBalancerPaused{true});
  execute_call(SetBalancerPaused{false});
  deliver_copy(message);
  EXPECT_FALSE(cluster->fetch_shard_status(0).is_balancer_paused);
}

TEST_F(DelayedAdminCallTest, FenceHasNoEffectAfterAbortOfRestore) {
  const RestoreState fenced{RestorePhase::kFenced, 5};
  const std::string message = execute_call(SwapRestoreState{{}, fenced});
  execute_call(SwapRestoreState{fenced, {}});
  deliver_copy(message);
  EXPECT_EQ(cluster->execute_request(make_stat("/")).error, 0);
}

TEST_F(DelayedAdminCallTest, CancellationStopsNoLaterMove) {
  options.server.shard.migration = {.handoff_record_count = 1, .handoff_window_bytes = 1};
  start_cluster();
  create_files(20);
  const std::string message = execute_call(CancelMoves{pin.range});
  const FilterId filter = hold_messages([](const MessageView& view) {
    return get_message_type(view) == MessageType::kShardMessages ||
           get_message_type(view) == MessageType::kRelayed;
  });
  execute_call(MoveRange{pin.range, 1});
  deliver_copy(message);
  EXPECT_EQ(cluster->fetch_shard_status(0).exports.size(), 1);
  release_messages(filter);
}

TEST(AdminCallHistoryTest, KeepsOnlyTheLastCalls) {
  StateStore state;
  LoggedStore store(state);
  const NodeId client{NodeKind::kClient, 7};
  AdminCallHistory history(store);
  for (uint64_t call_id = 0; call_id <= AdminCallHistory::kCapacity; ++call_id)
    ASSERT_TRUE(history.add_call(client, call_id));
  EXPECT_EQ(state.get_record_count(Table::kAdministration), AdminCallHistory::kCapacity);
  EXPECT_FALSE(history.add_call(client, 1));
  EXPECT_TRUE(history.add_call(client, 0));
}

}  // namespace
}  // namespace canopy::simulation
