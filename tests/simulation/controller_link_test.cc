// Controllers that do not hear a running server. Machine N runs server N and controller N.
#include "simulation/link_checks.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using ::testing::Contains;

ClusterOptions make_options() {
  ClusterOptions options = make_options_with_relays();
  options.controller_count = 3;
  return options;
}

class ControllerLinkTest : public ScriptedTest {
 protected:
  ControllerLinkTest() : ScriptedTest(make_options()) {}

  void break_link(NodeId first, NodeId second) {
    get_network().block_link(first, second);
    get_network().block_link(second, first);
  }
  void break_machine_link(uint32_t first, uint32_t second) {
    break_link(make_server_node(first), make_server_node(second));
    break_link(make_controller_node(first), make_server_node(second));
    break_link(make_server_node(first), make_controller_node(second));
  }
  void keep_only_controller(uint32_t kept) {
    for (uint32_t index = 0; index < 3; ++index) {
      if (index != kept) crash_controller(index);
    }
  }
  uint64_t count_versions_during(Nanoseconds duration_ns) {
    const uint64_t version = get_cluster_map().version;
    run_for(duration_ns);
    return get_cluster_map().version - version;
  }
};

TEST_F(ControllerLinkTest, BrokenLinkBesideTheActiveControllerChangesNothing) {
  const uint32_t active = get_cluster_map().active_controller;
  const ServerId peer = active == kShardA ? kShardB : kShardA;
  const std::vector<std::string> directories = {"", "/a", "/b"};
  const ClusterMap initial_map = get_cluster_map();
  break_machine_link(active, peer);
  run_for(5 * kSecond);
  for (int round = 0; round < 20; ++round) {
    const std::string near_path = fmt::format("{}/f{}", directories[active], round);
    const std::string far_path = fmt::format("{}/f{}", directories[peer], round);
    const Nanoseconds start_ns = get_now_ns();
    require_success(make_create(near_path));
    require_success(make_rename(near_path, far_path));
    require_success(make_rename(far_path, near_path));
    ASSERT_LT(get_now_ns() - start_ns, 300 * kMillisecond) << "round=" << round;
    run_for(4 * kSecond);
  }
  const ClusterMap map = get_cluster_map();
  EXPECT_EQ(map.servers, initial_map.servers);
  for (ShardId shard = 0; shard < map.shards.size(); ++shard)
    EXPECT_EQ(map.shards[shard].changed_version, initial_map.shards[shard].changed_version);
  EXPECT_THAT(list_findings(*this, get_client()),
              Contains(fmt::format("controller {} hears server {} only through other servers",
                                   active, peer)));
  get_network().heal_partitions();
  run_for(5 * kSecond);
  EXPECT_THAT(list_findings(*this, get_client()), IsEmpty());
}

TEST_F(ControllerLinkTest, IsolatedControllerMarksNoServerAsDown) {
  const ClusterMap initial_map = get_cluster_map();
  isolate_node(make_controller_node(initial_map.active_controller));
  run_for(40 * kSecond);
  EXPECT_EQ(get_cluster_map().servers, initial_map.servers);
}

TEST_F(ControllerLinkTest, ConnectionResetMarksNoServerAsDown) {
  const ClusterMap initial_map = get_cluster_map();
  get_host(make_server_node(kShardA)).get_network().reset_connections([](NodeId node) {
    return node.kind == NodeKind::kController;
  });
  run_for(5 * kSecond);
  EXPECT_EQ(get_cluster_map().servers, initial_map.servers);
}

TEST_F(ControllerLinkTest, KilledServerIsMarkedAsDownWithoutATimeout) {
  crash_server(kShardA);
  run_for(50 * kMillisecond);
  EXPECT_FALSE(get_cluster_map().servers[kShardA].is_up);
}

TEST_F(ControllerLinkTest, ServerBehindABrokenLinkIsReplacedAfterItsPowerLoss) {
  keep_only_controller(0);
  break_machine_link(0, kShardA);
  run_for(5 * kSecond);
  crash_server(kShardA, CrashKind::kPowerLoss);
  run_for(45 * kSecond);
  for (const ShardEntry& entry : get_cluster_map().shards)
    EXPECT_THAT(entry.members, testing::Not(Contains(kShardA)));
}

// The failover needs the suspicions of both backups.
TEST_F(ControllerLinkTest, OnlyControllerPerformsAFailoverWithARelayedReport) {
  keep_only_controller(0);
  break_link(make_controller_node(0), make_server_node(kShardB));
  run_for(5 * kSecond);
  crash_server(kShardA);
  run_for(50 * kMillisecond);
  EXPECT_NE(get_cluster_map().shards[kShardA].primary, kShardA);
  EXPECT_EQ(get_error(make_create("/a/f")), 0);
}

// Only controller 1 hears the server, so the witnesses of the others confirm their view.
TEST_F(ControllerLinkTest, ControllersThatDisagreeDoNotUndoEachOtherContinuously) {
  for (const NodeId node : list_nodes()) {
    if (node != make_controller_node(1)) break_link(node, make_server_node(kSpareShard));
  }
  run_for(60 * kSecond);
  EXPECT_LT(count_versions_during(60 * kSecond), 30);
  EXPECT_EQ(get_error(make_create("/a/f")), 0);
}

}  // namespace
}  // namespace canopy::simulation
