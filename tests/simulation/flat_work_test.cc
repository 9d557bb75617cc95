// The connections and messages of one server in a cluster that is too large for a full mesh.
#include "model/link_messages.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr uint32_t kServerCount = 200;

size_t count_connected_peers(SimulatedCluster& cluster, ServerId server) {
  const SimulatedNetwork& network = cluster.get_host(make_server_node(server)).get_network();
  size_t peer_count = 0;
  for (ServerId peer = 0; peer < kServerCount; ++peer)
    peer_count += network.is_connected(make_server_node(peer), TrafficClass::kForward);
  return peer_count;
}

TEST(FlatWorkTest, FailureOfTheNeighborThatPassedOnARequestDelaysItBriefly) {
  constexpr ShardId kEntryShard = 0;
  constexpr ShardId kOwner = 110;
  ClusterOptions options{.server_count = 130, .records_history = false};
  options.server.balancer.is_enabled = false;
  SimulatedCluster cluster(options);
  cluster.require_success(make_mkdir("/moved"));
  cluster.run_for(2500 * kMillisecond);
  SimulatedClient& client = cluster.add_client();
  ASSERT_EQ(client.execute_request(make_create("/moved/first")).error, 0);
  cluster.move_subtree("/moved", kOwner);
  std::optional<ServerId> neighbor;
  cluster.get_network().add_filter(FilterAction::kHold, [&](const MessageView& message) {
    if (!neighbor && message.sender == make_server_node(kEntryShard) &&
        message.traffic_class == TrafficClass::kForward)
      neighbor = message.destination.index;
    return neighbor && message.destination == make_server_node(*neighbor);
  });
  SimulatedHost& host = client.get_host();
  host.post_task(0, [&] {
    host.get_network().open_connection(make_server_node(kEntryShard), TrafficClass::kClient);
  });
  cluster.run_for(10 * kMillisecond);
  const Future<Response> create = client.start_request(make_create("/moved/second"));
  ASSERT_TRUE(cluster.run_until([&] { return neighbor.has_value(); }, kSecond));
  ASSERT_NE(*neighbor, kOwner);
  cluster.crash_server(*neighbor);
  ASSERT_TRUE(cluster.run_until([&] { return create->has_value(); }, 150 * kMillisecond));
  EXPECT_EQ(create->value().error, 0);
}

TEST(FlatWorkTest, BrokenLinkBehindANeighborDelaysACallBriefly) {
  ClusterOptions options{.server_count = 130, .records_history = false};
  options.server.balancer.is_enabled = false;
  SimulatedCluster cluster(options);
  cluster.require_success(make_mkdir("/moved"));
  cluster.run_for(2500 * kMillisecond);
  const SimulatedNetwork& network = cluster.get_host(make_server_node(0)).get_network();
  ShardId owner = 70;
  while (network.is_connected(make_server_node(owner), TrafficClass::kShard)) ++owner;
  cluster.move_subtree("/moved", owner);
  cluster.require_success(make_create("/moved/file"));  // The owner gets a grant of the root.
  cluster.run_for(kSecond);
  std::optional<NodeId> neighbor;
  cluster.get_network().add_filter(FilterAction::kDiscard, [&](const MessageView& message) {
    if (message.destination != make_server_node(owner) ||
        get_message_type(message) != MessageType::kRelayed)
      return false;
    Decoder decoder(message.bytes);
    decoder.read<MessageType>();
    if (decoder.read<RelayedMessage>().origin != make_server_node(0)) return false;
    if (!neighbor) neighbor = message.sender;
    return message.sender == *neighbor;
  });
  const Future<Response> chmod = cluster.get_client().start_request(make_chmod("/", 0750));
  EXPECT_TRUE(cluster.run_until([&] { return chmod->has_value(); }, kSecond));
  EXPECT_TRUE(neighbor);
}

TEST(FlatWorkTest, FailoverStormStopsFailoversFromServersThatStillReport) {
  SimulatedCluster cluster({.server_count = 45, .records_history = false});
  const auto count_failovers = [&] {
    uint64_t count = 0;
    for (const ShardEntry& entry : cluster.get_cluster_map().shards) count += entry.failover_count;
    return count;
  };
  const auto pause_every_third_server = [&](ServerId first) {
    for (const bool is_paused : {true, false}) {
      for (ServerId server = first; server < 45; server += 3)
        cluster.get_host(make_server_node(server)).set_paused(is_paused);
      cluster.run_for(500 * kMillisecond);
    }
  };
  cluster.run_for(kSecond);
  pause_every_third_server(0);
  ASSERT_EQ(count_failovers(), 15);
  pause_every_third_server(1);
  EXPECT_EQ(count_failovers(), 15);
  cluster.crash_server(1);
  cluster.run_for(50 * kMillisecond);
  EXPECT_GT(count_failovers(), 15);
}

TEST(FlatWorkTest, ServersConnectToTheirNeighborsFirstAndCollectRoutineHints) {
  SimulatedCluster cluster({.server_count = kServerCount, .records_history = false});
  std::set<NodeId> broadcasters;
  cluster.set_trace_point_listener([&](NodeId node, std::string_view name) {
    if (name == "hints.broadcast") broadcasters.insert(node);
  });
  cluster.require_success(make_mkdir("/read"));
  cluster.require_success(make_mkdir("/written"));
  const auto get_file_path = [](int index) {
    return fmt::format("/read/{}/{}", index % 50, index / 50 % 60);
  };
  for (int index = 0; index < 50; ++index)
    cluster.require_success(make_mkdir(fmt::format("/read/{}", index)));
  for (int index = 0; index < 3000; ++index)
    cluster.get_client().start_request(make_create(get_file_path(index)));
  cluster.run_for(4 * kSecond);
  constexpr ServerId kServer = 7;
  const SimulatedNetwork& network = cluster.get_host(make_server_node(kServer)).get_network();
  for (ServerId peer = kServer + 1; peer <= kServer + 32; ++peer)
    EXPECT_TRUE(network.is_connected(make_server_node(peer), TrafficClass::kForward)) << peer;
  EXPECT_LT(count_connected_peers(cluster, kServer), kServerCount / 4);

  const auto run_load = [&](int count, Nanoseconds interval_ns,
                            const std::function<Request(int)>& make_request) {
    for (int index = 0; index < count; ++index) {
      cluster.get_client().submit_request(
          make_request(index), [](const Response& response) { EXPECT_EQ(response.error, 0); },
          index % 500);
      cluster.run_for(interval_ns);
    }
    cluster.run_for(100 * kMillisecond);
  };
  run_load(6000, 250 * kMicrosecond, [&](int index) { return make_stat(get_file_path(index)); });
  EXPECT_GT(cluster.get_trace_point_count("balancer.split_by_heat"), 0);
  EXPECT_GT(cluster.get_trace_point_count("hints.sent_to_collector"), 0);
  EXPECT_EQ(broadcasters, std::set<NodeId>{make_server_node(kServerCount - 1)});

  cluster.run_for(kSecond);
  std::set<NodeId> informed_servers;
  cluster.get_network().add_filter(FilterAction::kDrop, [&](const MessageView& message) {
    if (get_message_type(message) == MessageType::kPushedHints)
      informed_servers.insert(message.sender);
    return false;
  });
  run_load(1000, 50 * kMicrosecond,
           [](int index) { return make_create(fmt::format("/written/{}", index)); });
  EXPECT_GT(broadcasters.size(), 1);
  EXPECT_FALSE(informed_servers.empty());
}

}  // namespace
}  // namespace canopy::simulation
