#include <random>

#include "network_fixture.h"
#include "support/fake_host.h"

namespace canopy {
namespace {

// A loop that is polled has no idle time, so every turn with enough input uses the threads.
class ReceiverPoolTest : public NetworkTest {
 protected:
  void SetUp() override {
    if (!host_.can_be_idle()) GTEST_SKIP() << "needs two cores";
    server_ =
        std::make_unique<NetworkNode>(get_keys(Role::kServer), kServer,
                                      NetworkLimits{.sender_thread_count = 3}, host_.get_path());
    server_address_ = server_->listen_on_loopback();
    for (auto& client : clients_) client = connect_node(Role::kClient);
    server_->message_handler = [this](std::string_view message) {
      received_[server_->last_sender.node].emplace_back(message);
    };
  }

  void send_request(NetworkNode& client, const std::string& message) {
    client.network.send(kServer, TrafficClass::kClient, message);
    client.run_turn();
    expected_[client.id].push_back(message);
  }
  [[nodiscard]] bool wait_for_requests() {
    std::vector<NetworkNode*> nodes = {server_.get()};
    for (const auto& client : clients_) {
      if (client) nodes.push_back(client.get());
    }
    return run_nodes_until(nodes, [&] { return received_ == expected_; });
  }

  const FakeHost host_{1};
  std::array<std::unique_ptr<NetworkNode>, 40> clients_;
  std::map<NodeId, std::vector<std::string>> expected_;
  std::map<NodeId, std::vector<std::string>> received_;
};

TEST_F(ReceiverPoolTest, KeepsOrderWhenBackgroundAndDirectReceivesAlternate) {
  std::mt19937 random(1);
  for (int turn = 0; turn < 100; ++turn) {
    for (size_t count = random() % 100; count > 0; --count) {
      const size_t size = random() % (1 << random() % 16);
      send_request(*clients_[random() % clients_.size()],
                   std::string(size, static_cast<char>(random())));
    }
    server_->run_turn();
  }
  EXPECT_TRUE(wait_for_requests());
  EXPECT_TRUE(
      run_nodes_until({server_.get()}, [] { return count_threads("network-receive") > 0; }));
}

TEST_F(ReceiverPoolTest, DeliversLastRequestsOfClosedConnections) {
  for (const auto& client : clients_) send_request(*client, "last");
  for (size_t index = 0; index < clients_.size(); index += 2) clients_[index].reset();
  EXPECT_TRUE(wait_for_requests());
  EXPECT_TRUE(run_nodes_until({server_.get()},
                              [&] { return server_->disconnects.size() == clients_.size() / 2; }));
}

TEST_F(ReceiverPoolTest, HandlerMayDisconnectTheOtherClientsOfItsBatch) {
  for (const auto& client : clients_) send_request(*client, "request");
  size_t message_count = 0;
  server_->message_handler = [&](std::string_view /*message*/) {
    ++message_count;
    for (const auto& client : clients_) server_->network.disconnect_client(client->id, "evicted");
  };
  EXPECT_TRUE(run_nodes_until({server_.get()},
                              [&] { return server_->disconnects.size() >= clients_.size(); }));
  EXPECT_EQ(message_count, 1);
  EXPECT_EQ(server_->disconnects.size(), clients_.size());
}

}  // namespace
}  // namespace canopy
