// A command, or an abandoned attempt of one, must not undo a later command.
#include "client/admin/repair.h"
#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

class DelayedCommandTest : public OperatorFixture {
 protected:
  DelayedCommandTest() {
    options.controller_count = 2;
    start_with_client(4);
    create_files(1);
  }

  // Holds the requests to the first controller that gets one, so that the other one executes them.
  FilterId hold_first_attempt() {
    return hold_messages(
        [controller = std::optional<NodeId>()](const MessageView& message) mutable {
          if (get_message_type(message) != MessageType::kControllerRequest) return false;
          if (!controller) controller = message.destination;
          return message.destination == controller;
        });
  }

  void deliver_attempt(FilterId filter) {
    release_messages(filter);
    cluster->run_for(kSecond);
  }

  bool is_drained(ServerId server) const {
    return cluster->get_cluster_map().servers[server].is_drained();
  }

  void restart_process(ServerId server) {
    cluster->crash_server(server);
    cluster->restart_server(server);
  }
};

TEST_F(DelayedCommandTest, FreezeHasNoEffectAfterItsRepair) {
  const FilterId filter = hold_first_attempt();
  repair_cluster(*client);
  cluster->require_success(make_stat("/file-0"));
  cluster->run_for(kSecond);
  deliver_attempt(filter);
  EXPECT_FALSE(get_entry().is_frozen);
}

TEST_F(DelayedCommandTest, SalvageAcceptsNoLaterLoss) {
  lose_backup_disks();
  const FilterId filter = hold_first_attempt();
  call_controller(*client, SalvageShards{{}, true});
  repair_cluster(*client);
  wait_until_restored();
  lose_backup_disks();
  deliver_attempt(filter);
  ASSERT_FALSE(get_entry().is_frozen);
  call_controller(*client, SalvageShards{{}, true});
  repair_cluster(*client);
}

TEST_F(DelayedCommandTest, DrainHasNoEffectAfterUndrain) {
  const FilterId filter = hold_first_attempt();
  drain_server(*client, 3);
  undrain_server(*client, 3);
  deliver_attempt(filter);
  EXPECT_FALSE(is_drained(3));
}

TEST_F(DelayedCommandTest, UndrainHasNoEffectAfterDrain) {
  const FilterId filter = hold_first_attempt();
  undrain_server(*client, 3);
  drain_server(*client, 3);
  deliver_attempt(filter);
  EXPECT_TRUE(is_drained(3));
}

TEST_F(DelayedCommandTest, ClientWithoutSubscriptionGetsMapFromController) {
  const FilterId filter = hold_messages([](const MessageView& message) {
    return message.sender.kind == NodeKind::kServer &&
           message.destination.kind == NodeKind::kClient;
  });
  BlockingClient other_client = cluster->add_client().make_blocking_client();
  for (BlockingClient* caller : {&other_client, &*client}) {
    call_controller(*caller, SetServerMode{3, ServerMode::kDrained});
    EXPECT_TRUE(is_drained(3));
    call_controller(*caller, SetServerMode{3, ServerMode::kActive});
  }
  release_messages(filter);
}

TEST_F(DelayedCommandTest, RestartSkipsDrainedServer) {
  drain_server(*client, 3);
  int restart_count = 0;
  restart_server(*client, 3, [&] {
    ++restart_count;
    restart_process(3);
  });
  EXPECT_EQ(restart_count, 0);
  EXPECT_TRUE(is_drained(3));
}

TEST_F(DelayedCommandTest, RestartEndsIfServerIsDrainedMeanwhile) {
  restart_server(*client, 3, [&] {
    drain_server(*client, 3);
    restart_process(3);
  });
  EXPECT_TRUE(is_drained(3));
}

TEST_F(DelayedCommandTest, FailedRestartKeepsDrain) {
  const auto drain_and_fail = [&] {
    drain_server(*client, 3);
    throw std::logic_error("the restart command failed");
  };
  EXPECT_THROW(restart_server(*client, 3, drain_and_fail), std::logic_error);
  EXPECT_TRUE(is_drained(3));
}

}  // namespace
}  // namespace canopy::simulation
