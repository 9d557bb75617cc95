#include <random>

#include "network_fixture.h"

namespace canopy {
namespace {

// A loop that is polled has no idle time, so every turn with enough output uses the threads.
class SenderPoolTest : public NetworkTest {
 protected:
  SenderPoolTest() { restart_server({.sender_thread_count = 3}); }

  void send_reply(const NetworkNode& client, std::string_view message) {
    server_->network.send(client.id, TrafficClass::kClient, message);
  }

  const std::string large_message_ = std::string(200'000, 'r');
};

TEST_F(SenderPoolTest, StartsThreadsOnlyForTurnWithMuchOutput) {
  const auto client = connect_node(Role::kClient);
  send_reply(*client, "reply");
  ASSERT_TRUE(run_until(*client, [&] { return client->messages.size() == 1; }));
  EXPECT_EQ(count_threads("network-send"), 0);

  send_reply(*client, large_message_);
  ASSERT_TRUE(run_until(*client, [&] { return client->messages.size() == 2; }));
  EXPECT_GT(count_threads("network-send"), 0);
}

TEST_F(SenderPoolTest, KeepsOrderWhenBackgroundAndDirectSendsAlternate) {
  std::vector<std::unique_ptr<NetworkNode>> clients(20);
  for (auto& client : clients) client = connect_node(Role::kClient);
  std::vector<std::vector<std::string>> expected(clients.size());
  std::mt19937 random(1);
  for (int turn = 0; turn < 500; ++turn) {
    for (size_t count = random() % (1 << random() % 7); count > 0; --count) {
      const size_t index = random() % clients.size();
      const size_t size = random() % (1 << random() % 17);
      send_reply(*clients[index], expected[index].emplace_back(size, static_cast<char>(random())));
    }
    server_->run_turn();
  }
  for (size_t index = 0; index < clients.size(); ++index) {
    NetworkNode& client = *clients[index];
    ASSERT_TRUE(
        run_until(client, [&] { return client.messages.size() == expected[index].size(); }));
    EXPECT_TRUE(client.messages == expected[index]);
  }
}

TEST_F(SenderPoolTest, ResumesOutputAndInputAfterFullSocket) {
  const auto client = connect_node(Role::kClient);
  size_t reply_count = 0;
  for (; server_->network.get_queued_bytes(client->id, TrafficClass::kClient) < 16 << 20;
       ++reply_count) {
    send_reply(*client, large_message_);
    server_->run_turn();
  }
  expect_delivery(*client);
  EXPECT_TRUE(run_until(*client, [&] { return client->messages.size() == reply_count; }));
}

TEST_F(SenderPoolTest, ClosesConnectionDuringBackgroundSend) {
  for (int round = 0; round < 20; ++round) {
    auto client = connect_node(Role::kClient);
    send_reply(*client, large_message_);
    server_->run_turn();
    if (round % 2 == 0) server_->network.disconnect_client(client->id, "evicted");
    client.reset();
    ASSERT_TRUE(run_nodes_until({server_.get()}, [&] { return !server_->disconnects.empty(); }));
    server_->disconnects.clear();
  }
  expect_delivery(*connect_node(Role::kClient));
}

}  // namespace
}  // namespace canopy
