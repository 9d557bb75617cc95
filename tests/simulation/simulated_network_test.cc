// The simulated network must fail in the ways that TCP does, and in no other.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/simulated_host.h"

namespace canopy::simulation {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr NodeId kSender{NodeKind::kClient, 0};
constexpr NodeId kReceiver = make_server_node(0);

class RecordingProcess : public Process {
 public:
  explicit RecordingProcess(std::vector<std::string>& inputs) : inputs_(inputs) {}
  void handle_message(const Peer&, std::string_view message) override {
    inputs_.emplace_back(message);
  }
  void handle_disconnect(NodeId, std::string_view cause) override { inputs_.emplace_back(cause); }
  Nanoseconds finish_turn() override { return INT64_MAX; }

 private:
  std::vector<std::string>& inputs_;
};

struct SimulatedNetworkTest : ::testing::Test {
  SimulatedNetworkTest() {
    sender.start_process([&] { return std::make_unique<RecordingProcess>(sender_inputs); });
    sender.get_network().set_addresses(NodeKind::kServer, 1);
    start_receiver();
  }
  void start_receiver() {
    receiver.start_process([&] { return std::make_unique<RecordingProcess>(receiver_inputs); });
  }
  void send_message(const std::string& message) {
    sender.post_task(
        0, [=, this] { sender.get_network().send(kReceiver, TrafficClass::kClient, message); });
  }
  void run_for(Nanoseconds duration_ns) {
    const Nanoseconds limit_ns = scheduler.get_now_ns() + duration_ns;
    while (scheduler.run_next_event(limit_ns)) {
    }
  }
  void send_and_wait(const std::string& message) {
    send_message(message);
    run_for(kSecond);
  }

  std::vector<std::string> sender_inputs;
  std::vector<std::string> receiver_inputs;
  Scheduler scheduler;
  NetworkFabric fabric{scheduler, 1, {.spike_permille = 300, .socket_buffer_size = 100}};
  SimulatedHost sender{scheduler, fabric, {kSender, Role::kClient}};
  SimulatedHost receiver{
      scheduler, fabric, {kReceiver, Role::kServer}, {.message_ns = kMillisecond}};
};

TEST_F(SimulatedNetworkTest, DeliversInOrderAndChargesCpuTime) {
  std::vector<std::string> expected;
  for (int index = 0; index < 100; ++index) {
    send_message(expected.emplace_back(std::to_string(index)));
  }
  run_for(kSecond);
  EXPECT_EQ(receiver_inputs, expected);
  EXPECT_EQ(receiver.get_busy_ns() / kMillisecond, 100);
}

TEST_F(SimulatedNetworkTest, KillResetsConnectionsAndRefusesNewOnes) {
  send_and_wait("first");
  receiver.crash_process(CrashKind::kKill);
  run_for(kSecond);
  send_and_wait("second");
  EXPECT_THAT(sender_inputs, ElementsAre("Connection reset by peer", "Connection refused"));
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilTheHostRestarts) {
  send_and_wait("first");
  receiver.crash_process(CrashKind::kPowerLoss);
  send_and_wait("lost");
  EXPECT_THAT(sender_inputs, IsEmpty());
  start_receiver();
  run_for(kSecond);
  send_and_wait("third");
  EXPECT_THAT(sender_inputs, ElementsAre("Connection reset by peer"));
  EXPECT_THAT(receiver_inputs, ElementsAre("first", "third"));
}

TEST_F(SimulatedNetworkTest, ShortPartitionDelaysAndLongPartitionTimesOut) {
  send_and_wait("first");
  fabric.block_link(kSender, kReceiver);
  send_and_wait("delayed");
  EXPECT_THAT(receiver_inputs, ElementsAre("first"));
  fabric.heal_partitions();
  run_for(10 * kSecond);
  EXPECT_THAT(receiver_inputs, ElementsAre("first", "delayed"));
  EXPECT_THAT(sender_inputs, IsEmpty());

  fabric.block_link(kSender, kReceiver);
  send_message("undeliverable");
  run_for(10 * kSecond);
  EXPECT_THAT(sender_inputs, ElementsAre("Connection timed out"));
}

TEST_F(SimulatedNetworkTest, PausedClientsSeeBackpressure) {
  send_and_wait("first");
  receiver.get_network().set_clients_paused(true);
  send_and_wait(std::string(130, 'x'));
  EXPECT_EQ(receiver_inputs.size(), 1);
  EXPECT_EQ(sender.get_network().get_queued_bytes(kReceiver, TrafficClass::kClient), 30);
  receiver.post_task(0, [&] { receiver.get_network().set_clients_paused(false); });
  run_for(kSecond);
  EXPECT_EQ(receiver_inputs.size(), 2);
  EXPECT_EQ(sender.get_network().get_queued_bytes(kReceiver, TrafficClass::kClient), 0);
}

TEST_F(SimulatedNetworkTest, HeldMessageBlocksItsConnection) {
  const FilterId filter = fabric.add_filter(
      FilterAction::kHold, [](const MessageView& message) { return message.bytes == "held"; });
  send_and_wait("held");
  send_and_wait("behind");
  EXPECT_THAT(receiver_inputs, IsEmpty());
  fabric.remove_filter(filter);
  run_for(kSecond);
  EXPECT_THAT(receiver_inputs, ElementsAre("held", "behind"));
}

}  // namespace
}  // namespace canopy::simulation
