// One link drops all packets, while both of its ends reach everything else.
#include "simulation/link_checks.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using ::testing::HasSubstr;

constexpr Nanoseconds kMaxCallNs = 300 * kMillisecond;

// The parameter is whether the link drops packets in both directions.
class BrokenLinkTest : public ScriptedTest, public ::testing::WithParamInterface<bool> {
 protected:
  BrokenLinkTest() : ScriptedTest(make_options_with_relays()) {}

  void break_link(NodeId sender, NodeId destination) {
    get_network().block_link(sender, destination);
    if (GetParam()) get_network().block_link(destination, sender);
  }

  void expect_fast_success(const Request& request) {
    const Nanoseconds start_ns = get_now_ns();
    const Response response = wait_for_response(start_request(request));
    EXPECT_EQ(response.error, 0) << checker::format_call({request, response});
    EXPECT_LT(get_now_ns() - start_ns, kMaxCallNs) << checker::format_call({request, response});
  }

  // Uses kShardA and kShardB, and messages in both directions between them.
  void expect_fast_operations(const std::string& name) {
    expect_fast_success(make_create("/a/" + name));
    expect_fast_success(make_rename("/a/" + name, "/b/" + name));
    expect_fast_success(make_link("/b/" + name, "/a/" + name));
    expect_fast_success(make_stat("/a/" + name));
    expect_fast_success(make_request(Operation::kReaddir, "/a"));
    expect_fast_success(make_unlink("/b/" + name));
  }

  void expect_recovery_after_repair() {
    get_network().heal_partitions();
    run_for(2 * kSecond);
    expect_fast_operations("repaired");
    run_for(7 * kSecond);
    const uint64_t relayed_count = get_trace_point_count("server.relay_message");
    expect_fast_operations("direct");
    EXPECT_EQ(get_trace_point_count("server.relay_message"), relayed_count);
    EXPECT_THAT(list_findings(*this, get_subject_client()), IsEmpty());
  }
};

TEST_P(BrokenLinkTest, ServersUseARelay) {
  break_link(make_server_node(kShardA), make_server_node(kShardB));
  run_for(2 * kSecond);
  for (int round = 0; round < 40; ++round) {
    expect_fast_operations(fmt::format("f{}", round));
    run_for(300 * kMillisecond);
  }
  EXPECT_THAT(list_findings(*this, get_client()),
              ElementsAre(HasSubstr("the link between server 1 and server 2 is broken")));
  move_subtree("/a", kShardB);
  expect_fast_operations("moved");
  move_subtree("/a", kShardA);
  EXPECT_EQ(get_cluster_map().shards[kShardA].epoch, 1);
  expect_recovery_after_repair();
}

TEST_P(BrokenLinkTest, ServersReplaceARelayThatFails) {
  break_link(make_server_node(kShardA), make_server_node(kShardB));
  run_for(3 * kSecond);
  const ServerId relay = find_server(kShardA)->get_status().broken_links.at(0).relay;
  break_link(make_server_node(relay), make_server_node(kShardB));
  break_link(make_server_node(kShardA), make_server_node(relay));
  run_for(2 * kSecond);
  EXPECT_NE(find_server(kShardA)->get_status().broken_links.at(0).relay, relay);
}

TEST_P(BrokenLinkTest, IdleClientUsesARelay) {
  expect_fast_operations("before");
  break_link(get_subject_client().get_node(), make_server_node(kShardB));
  run_for(2 * kSecond);
  for (int round = 0; round < 40; ++round) {
    expect_fast_success(make_create(fmt::format("/b/g{}", round)));
    expect_fast_operations(fmt::format("f{}", round));
    run_for(300 * kMillisecond);
  }
  EXPECT_THAT(list_findings(*this, get_client()),
              ElementsAre(HasSubstr("1 client processes reach server 2 only through")));
  EXPECT_THAT(list_findings(*this, get_subject_client()),
              Contains(HasSubstr("this host reaches server 2 only through")));
  const AdminReply reply = get_subject_client().execute_admin_request(
      kShardB, MoveRange{fetch_subtree_range("/b"), kShardC});
  EXPECT_FALSE(std::holds_alternative<AdminError>(reply));
  move_subtree("/b", kShardB);
  expect_recovery_after_repair();
}

// The backup that confirms a read has no connection to the client.
TEST_P(BrokenLinkTest, BackupAnswersRelayedReadThroughTheRelay) {
  require_success(make_create("/b/f"));
  SimulatedClient& client = add_client();
  const std::vector<ServerId> members = get_cluster_map().shards[kShardB].members;
  for (const ServerId member : members) break_link(client.get_node(), make_server_node(member));
  ASSERT_EQ(client.execute_request(make_create("/b/g")).error, 0);
  run_for(2 * kSecond);
  client.execute_admin_request(kShardB, GetShardStatus{});  // Makes the client choose a relay.
  for (int round = 0; round < 40; ++round) {
    const Nanoseconds start_ns = get_now_ns();
    ASSERT_EQ(client.execute_request(make_stat("/b/f")).error, 0);
    ASSERT_LT(get_now_ns() - start_ns, kMaxCallNs) << "round=" << round;
  }
}

// The client's first choice is the server that follows the destination.
TEST_P(BrokenLinkTest, RelayOfAClientUsesItsOwnRelay) {
  expect_fast_operations("before");
  break_link(get_subject_client().get_node(), make_server_node(kShardB));
  break_link(make_server_node(kShardB + 1), make_server_node(kShardB));
  const Future<Response> first = start_request(make_create("/b/f"));
  run_for(2 * kSecond);
  const Future<Response> second = start_request(make_create("/b/g"));
  run_for(kMaxCallNs);
  EXPECT_TRUE(second->has_value());
  get_network().heal_partitions();
  EXPECT_EQ(wait_for_error(first), 0);
  EXPECT_EQ(wait_for_error(second), 0);
}

// The client sends nothing to the server that decides the rename.
TEST_P(BrokenLinkTest, ServerRelaysRepliesThatItsClientDoesNotAcknowledge) {
  expect_fast_operations("before");
  break_link(make_server_node(kShardB), get_subject_client().get_node());
  run_for(2 * kSecond);
  expect_fast_operations("f");
  EXPECT_GT(get_trace_point_count("server.detect_lost_replies"), 0);
}

TEST_P(BrokenLinkTest, RelayKeepsTheRoleOfAClient) {
  SimulatedClient& client = add_client(Role::kClient);
  require_success(make_mkdir("/b/private", 0700));
  ASSERT_EQ(client.execute_request(make_create("/b/f")).error, 0);
  break_link(client.get_node(), make_server_node(kShardB));
  const AdminReply reply = client.execute_admin_request(kShardB, GetShardStatus{});
  EXPECT_THAT(std::get<AdminError>(reply).message, HasSubstr("needs an administrator key"));
  EXPECT_EQ(client.execute_request(make_create("/b/private/f")).error, EACCES);
  EXPECT_GE(get_trace_point_count("server.handle_relayed_request"), 2);
}

TEST_P(BrokenLinkTest, PausedServerGetsNoRelayedRequests) {
  expect_fast_operations("before");
  get_host(make_server_node(kShardB)).set_paused(true);
  const Future<Response> create = start_request(make_create("/b/f"));
  run_for(250 * kMillisecond);
  get_host(make_server_node(kShardB)).set_paused(false);
  EXPECT_EQ(wait_for_error(create), 0);
  EXPECT_EQ(get_trace_point_count("server.handle_relayed_request"), 0);
}

TEST(LinkMonitorTest, UseOfAWorkingLinkCausesNoPing) {
  ClusterOptions options = make_options_with_relays();
  options.server_count = 100;  // The idle pings of a server then reach each link every 1.25 s.
  ScriptedCluster cluster(options);
  cluster.require_success(make_create("/a/f"));
  cluster.run_for(3 * kSecond);
  size_t ping_count = 0;
  cluster.filter_messages(FilterAction::kDrop, [&](const MessageView& message) {
    const auto [first, second] = std::minmax(message.sender, message.destination);
    ping_count += first == make_server_node(kShardA) && second == make_server_node(kShardB) &&
                  get_message_type(message) == MessageType::kLinkPing;
    return false;
  });
  for (int round = 0; round < 25; ++round) {
    cluster.require_success(make_rename("/a/f", "/b/f"));
    cluster.require_success(make_rename("/b/f", "/a/f"));
    cluster.run_for(90 * kMillisecond);
  }
  EXPECT_LE(ping_count, 4);  // Two idle pings and their answers.
}

TEST(LinkMonitorTest, LimitsRelayedPingsWhileEveryLinkIsSlow) {
  constexpr ServerId kServerCount = 32;
  constexpr int64_t kDurationSeconds = 4;
  constexpr int64_t kMaxRetryRate = 40;
  SimulatedCluster cluster({.server_count = kServerCount});
  cluster.run_for(2 * kSecond);
  for (ServerId server = 0; server < kServerCount; ++server)
    cluster.get_host(make_server_node(server)).get_network().set_extra_delay(120 * kMillisecond);
  cluster.run_for(kDurationSeconds * kSecond);
  const uint64_t relayed_count = cluster.get_trace_point_count("server.relay_message");
  EXPECT_GT(relayed_count, 0);
  // A relay passes on a ping and its answer.
  EXPECT_LE(relayed_count, 2 * kMaxRetryRate * kServerCount * kDurationSeconds);
}

INSTANTIATE_TEST_SUITE_P(Directions, BrokenLinkTest, ::testing::Bool());

}  // namespace
}  // namespace canopy::simulation
