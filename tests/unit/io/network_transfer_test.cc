#include <algorithm>
#include <random>

#include "unit/io/network_fixture.h"

namespace canopy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr NodeId kPeer = make_server_node(1);

TEST_F(NetworkTest, EchoesMessagesOfAllSizesInOrder) {
  server_->message_handler = [&](std::string_view message) {
    server_->network.send(server_->last_sender.node, TrafficClass::kClient, message);
  };
  const auto client = make_node(get_keys(Role::kAdministrator));
  std::mt19937 random(1);
  std::vector<std::string> messages = {"", std::string(kMaxClientMessageSize, 'x')};
  for (int index = 0; index < 2000; ++index) {
    std::string& message = messages.emplace_back(random() % (1 << random() % 18), '\0');
    std::generate(message.begin(), message.end(), std::ref(random));
  }
  for (const auto& message : messages)
    client->network.send(kServer, TrafficClass::kClient, message);

  ASSERT_TRUE(run_until(*client, [&] { return client->messages.size() == messages.size(); }));
  EXPECT_TRUE(client->messages == messages);
  EXPECT_EQ(server_->last_sender.node, client->id);
  EXPECT_EQ(server_->last_sender.role, Role::kAdministrator);
  EXPECT_EQ(client->network.get_queued_bytes(kServer, TrafficClass::kClient), 0);
}

TEST_F(NetworkTest, DeliversLargestServerMessage) {
  const auto peer = make_node(get_keys(Role::kServer), kPeer);
  const std::string message(kMaxServerMessageSize, 'b');
  peer->network.send(kServer, TrafficClass::kBulk, message);
  EXPECT_GE(peer->network.get_queued_bytes(kServer, TrafficClass::kBulk), message.size());
  ASSERT_TRUE(run_until(*peer, [&] { return !server_->messages.empty(); }));
  EXPECT_TRUE(server_->messages[0] == message);
}

TEST_F(NetworkTest, DeliversMessageToSelfInLaterTurn) {
  server_->network.send(kServer, TrafficClass::kShard, "local");
  EXPECT_THAT(server_->messages, IsEmpty());
  server_->run_turn();
  EXPECT_THAT(server_->messages, ElementsAre("local"));
}

TEST_F(NetworkTest, ResolvesHostName) {
  const auto client = make_node(get_keys(Role::kClient));
  client->network.set_address(kServer,
                              "localhost" + server_address_.substr(server_address_.find(':')));
  expect_delivery(*client);
}

TEST_F(NetworkTest, DeliversLastMessageBeforeDisconnect) {
  auto client = connect_node(Role::kClient);
  const NodeId id = client->id;
  client->network.send(kServer, TrafficClass::kClient, "last");
  client->run_turn();
  client.reset();
  ASSERT_TRUE(run_nodes_until({server_.get()}, [&] { return !server_->disconnects.empty(); }));
  EXPECT_THAT(server_->messages, ElementsAre("last"));
  server_->network.send(id, TrafficClass::kClient, "dropped");
  EXPECT_EQ(server_->network.get_queued_bytes(id, TrafficClass::kClient), 0);
}

TEST_F(NetworkTest, ReportsClosedAndRefusedConnectionsThenReconnects) {
  const auto client = connect_node(Role::kClient);
  server_.reset();
  ASSERT_TRUE(run_nodes_until({client.get()}, [&] { return client->disconnects.size() == 1; }));
  client->network.send(kServer, TrafficClass::kClient, "lost");
  ASSERT_TRUE(run_nodes_until({client.get()}, [&] { return client->disconnects.size() == 2; }));
  EXPECT_THAT(client->disconnects, ElementsAre(HasSubstr("closed"), HasSubstr("refused")));

  restart_server({});
  client->network.set_address(kServer, server_address_);
  expect_delivery(*client);
}

TEST_F(NetworkTest, LeavesUnresponsiveProcessWhenAddressChanges) {
  const auto client = connect_node(Role::kClient);
  const auto unresponsive_server = std::move(server_);
  restart_server({});
  client->network.set_address(kServer, server_address_);
  expect_delivery(*client);
  EXPECT_THAT(client->disconnects, ElementsAre(HasSubstr("address changed")));
}

// The order of turns varies, so each side's Hello arrives before or after the other's is sent.
TEST_F(NetworkTest, LosesNothingWhenBothSidesConnectAtOnce) {
  std::mt19937 random(2);
  for (ServerId index = 1; index <= 300; ++index) {
    const auto peer = make_node(get_keys(Role::kServer), make_server_node(index));
    server_->network.set_address(peer->id, peer->listen_on_loopback());
    const auto send_both_ways = [&](std::string_view message) {
      peer->network.send(kServer, TrafficClass::kShard, message);
      server_->network.send(peer->id, TrafficClass::kShard, message);
      while (peer->disconnects.empty() && (peer->messages.empty() || server_->messages.empty())) {
        (random() % 2 == 0 ? peer : server_)->run_turn();
        if (random() % 4 == 0) poll(nullptr, 0, 1);
      }
      ASSERT_THAT(peer->disconnects, IsEmpty());
      ASSERT_THAT(std::exchange(peer->messages, {}), ElementsAre(message));
      ASSERT_THAT(std::exchange(server_->messages, {}), ElementsAre(message));
    };
    ASSERT_NO_FATAL_FAILURE(send_both_ways("first"));
    ASSERT_NO_FATAL_FAILURE(send_both_ways("second"));
  }
}

// A small queue limit makes each side reset the connection often, while data is in flight.
TEST_F(NetworkTest, NeverReordersOrDuplicatesAcrossReconnects) {
  const NetworkLimits limits{.server_queue_bytes = 300'000};
  restart_server(limits);
  const auto peer = make_node(get_keys(Role::kServer), kPeer, limits);
  server_->network.set_address(kPeer, peer->listen_on_loopback());
  const std::array nodes = {server_.get(), peer.get()};
  std::array<std::vector<uint64_t>, 2> received;
  for (size_t side = 0; side < 2; ++side) {
    nodes[side]->message_handler = [&, side](std::string_view message) {
      received[side].push_back(Decoder(message).read_varint());
    };
  }
  std::mt19937 random(3);
  uint64_t sequence = 0;
  while (peer->disconnects.size() < 60 || received[0].size() < 500 || received[1].size() < 500) {
    const size_t side = random() % 2;
    const NodeId destination = nodes[1 - side]->id;
    TlsNetwork& network = nodes[side]->network;
    const bool is_burst = network.is_connected(destination, TrafficClass::kShard);
    const std::string padding(is_burst ? 1000 : 0, ' ');
    for (size_t count = is_burst ? random() % 330 : 1; count > 0; --count) {
      network.send(destination, TrafficClass::kShard, encode(++sequence, padding));
    }
    nodes[side]->run_turn();
    if (!is_burst) poll(nullptr, 0, 1);
  }
  for (const auto& numbers : received) {
    EXPECT_EQ(std::adjacent_find(numbers.begin(), numbers.end(), std::greater_equal()),
              numbers.end());
  }
}

TEST_F(NetworkTest, RestartedPeerReplacesItsConnection) {
  const auto old_peer = connect_node(Role::kServer, kPeer, TrafficClass::kShard);
  const auto new_peer = connect_node(Role::kServer, kPeer, TrafficClass::kShard);
  EXPECT_THAT(server_->disconnects, ElementsAre(HasSubstr("reconnected")));
  old_peer->network.send(kServer, TrafficClass::kShard, "stale");
  old_peer->run_turn();
  expect_delivery(*new_peer, TrafficClass::kShard);
}

TEST_F(NetworkTest, PausesClientsButNotServers) {
  const auto client = connect_node(Role::kClient);
  const auto peer = connect_node(Role::kServer, kPeer, TrafficClass::kShard);
  server_->network.set_clients_paused(true);
  client->network.send(kServer, TrafficClass::kClient, "held");
  client->run_turn();
  expect_delivery(*peer, TrafficClass::kShard);
  EXPECT_FALSE(server_->run_turn());

  server_->network.set_clients_paused(false);
  ASSERT_TRUE(run_until(*client, [&] { return server_->messages.size() == 2; }));
  EXPECT_EQ(server_->messages[1], "held");
}

TEST_F(NetworkTest, ReadsServersFirstAndClientsInRoundRobinOrder) {
  const auto pipelining_client = connect_node(Role::kClient);
  const auto other_client = connect_node(Role::kClient);
  const auto peer = connect_node(Role::kServer, kPeer, TrafficClass::kReplication);
  for (int index = 0; index < 1000; ++index) {
    pipelining_client->network.send(kServer, TrafficClass::kClient, std::string(1000, 'p'));
  }
  other_client->network.send(kServer, TrafficClass::kClient, "other");
  peer->network.send(kServer, TrafficClass::kReplication, "peer");
  for (auto* node : {pipelining_client.get(), other_client.get(), peer.get()}) node->run_turn();

  const auto& messages = server_->messages;
  ASSERT_TRUE(run_until(*pipelining_client, [&] { return messages.size() == 1002; }));
  EXPECT_EQ(messages[0], "peer");
  EXPECT_LT(std::find(messages.begin(), messages.end(), "other") - messages.begin(), 20);
}

TEST_F(NetworkTest, ReadsShardMessageBeforeEarlierForwardedRequests) {
  const auto forwarder = connect_node(Role::kServer, make_server_node(2), TrafficClass::kForward);
  const auto peer = connect_node(Role::kServer, kPeer, TrafficClass::kShard);
  forwarder->network.send(kServer, TrafficClass::kForward, "request");
  peer->network.send(kServer, TrafficClass::kShard, "offer reply");
  for (auto* node : {forwarder.get(), peer.get()}) node->run_turn();
  ASSERT_TRUE(run_until(*peer, [&] { return server_->messages.size() == 2; }));
  EXPECT_THAT(server_->messages, ElementsAre("offer reply", "request"));
}

TEST_F(NetworkTest, ReplicationInputDefersRequestsForOneTurn) {
  const auto client = connect_node(Role::kClient);
  const auto peer = connect_node(Role::kServer, kPeer, TrafficClass::kReplication);
  server_->run_turn();
  client->network.send(kServer, TrafficClass::kClient, "request");
  client->run_turn();
  const auto send_append = [&](std::string_view message) {
    peer->network.send(kServer, TrafficClass::kReplication, message);
    peer->run_turn();
  };

  send_append("first");
  EXPECT_TRUE(server_->run_turn());
  EXPECT_THAT(server_->messages, testing::ElementsAre("first"));
  send_append("second");
  server_->run_turn();
  EXPECT_THAT(server_->messages, testing::ElementsAre("first", "second", "request"));
}

TEST_F(NetworkTest, HoldsRequestsOfClientUntilItReadsItsReplies) {
  const auto client = connect_node(Role::kClient);
  const auto other_client = connect_node(Role::kClient);
  server_->network.send(client->id, TrafficClass::kClient, std::string(60 << 20, 'r'));
  client->network.send(kServer, TrafficClass::kClient, "held");
  client->run_turn();
  expect_delivery(*other_client);

  ASSERT_TRUE(run_until(*client, [&] { return server_->messages.size() == 2; }));
  EXPECT_EQ(server_->messages[1], "held");
}

TEST_F(NetworkTest, DropsClientThatExceedsQueueLimit) {
  restart_server({.client_queue_bytes = 2 << 20});
  const auto client = connect_node(Role::kClient);
  while (server_->disconnects.empty()) {
    server_->network.send(client->id, TrafficClass::kClient, std::string(100'000, 'r'));
    ASSERT_LT(server_->network.get_queued_bytes(client->id, TrafficClass::kClient), 3 << 20);
    server_->run_turn();
  }
  EXPECT_THAT(server_->disconnects, ElementsAre(HasSubstr("not reading")));
}

TEST_F(NetworkTest, ClientClosesIdleConnectionsBeyondRetainedCount) {
  const auto client =
      make_node(get_keys(Role::kClient), make_client_node(),
                {.retained_connection_count = 2, .idle_timeout_ns = 100 * kMillisecond});
  std::vector<std::unique_ptr<NetworkNode>> idle_servers;
  std::vector<NetworkNode*> nodes = {client.get(), server_.get()};
  for (ServerId server = 1; server <= 4; ++server) {
    NetworkNode& node =
        *idle_servers.emplace_back(make_node(get_keys(Role::kServer), make_server_node(server)));
    nodes.push_back(&node);
    client->network.set_address(node.id, node.listen_on_loopback());
    client->network.open_connection(node.id, TrafficClass::kClient);
  }
  const auto run_with_traffic = [&](const std::function<bool()>& is_done) {
    return run_nodes_until(nodes, [&] {
      client->network.send(kServer, TrafficClass::kClient, "request");
      return is_done();
    });
  };
  ASSERT_TRUE(run_with_traffic([&] { return client->disconnects.size() == 3; }));
  const Clock& clock = client->loop.get_clock();
  const Nanoseconds end_ns = clock.get_monotonic_ns() + 300 * kMillisecond;
  ASSERT_TRUE(run_with_traffic([&] { return clock.get_monotonic_ns() > end_ns; }));
  EXPECT_THAT(client->disconnects,
              testing::AllOf(testing::SizeIs(3), testing::Each(testing::HasSubstr("idle"))));
  EXPECT_THAT(server_->disconnects, testing::IsEmpty());
}

}  // namespace
}  // namespace canopy
