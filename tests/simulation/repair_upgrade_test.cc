// Repairs while some servers still run release 0.2.
#include "client/admin/repair_freeze.h"
#include "controller/request_planner.h"
#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

using RepairUpgradeTest = OperatorFixture;

TEST_F(RepairUpgradeTest, FreezeRequiresUpgradeOfAllButDrainedServers) {
  start_with_client(4);
  drain_server(*client, 3);
  const ClusterMap map = cluster->get_cluster_map();
  const auto plan_with_old_server = [&](ServerId old_server) {
    const ControllerSettings settings;
    ServerMonitor monitor(settings, cluster->get_host(make_server_node(0)));
    for (ServerId server = 0; server < map.servers.size(); ++server) {
      ServerReport report{.is_registered = true, .has_used_directory = server != old_server};
      for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
        if (map.shards[shard].primary == server)
          report.replicas.push_back({.shard = shard, .is_serving = true});
      }
      monitor.record_report(server, report);
    }
    return plan_freeze({.is_frozen = true, .map_version = map.version}, map, monitor);
  };
  EXPECT_THAT([&] { plan_with_old_server(1); },
              testing::ThrowsMessage<RequestRefusal>(testing::HasSubstr("upgrade server 1")));
  EXPECT_TRUE(plan_with_old_server(3).map.shards.front().is_frozen);
}

TEST_F(RepairUpgradeTest, RebuildBesideOldServersAcceptsDrainedOnesAndFreezesNothing) {
  start_with_client(3);
  const ControllerSettings settings;
  ServerMonitor monitor(settings, cluster->get_host(make_server_node(0)));
  const auto plan_rebuild = [&](ServerId host_count, bool accepts_loss) {
    for (ServerId server = 0; server < 5; ++server) {
      ServerReport report{.incarnation = 1};
      for (ShardId shard = 0; server < host_count && shard < 5; ++shard)
        report.replicas.push_back({.shard = shard, .is_intact = true, .last = {1, 1}});
      monitor.record_report(server, report);
    }
    return plan_map_rebuild({5, {}, accepts_loss}, {}, monitor, kSecond);
  };
  for (const bool accepts_loss : {false, true})
    EXPECT_FALSE(plan_rebuild(3, accepts_loss).map.shards.front().is_frozen);
  EXPECT_THAT([&] { plan_rebuild(1, true); },
              testing::ThrowsMessage<RequestRefusal>(testing::HasSubstr("upgrade server 0")));
}

// A server of 0.2 omits `repair_id` from the map that it publishes.
TEST(RepairFreezeEntryTest, FrozenEntryWithoutRepairIdIsNoTakeover) {
  EXPECT_FALSE(has_freeze_ended({.changed_version = 8, .is_frozen = true}, 7));
  EXPECT_FALSE(has_freeze_ended({.changed_version = 8, .is_frozen = true, .repair_id = 7}, 7));
  EXPECT_FALSE(has_freeze_ended({.changed_version = 7}, 7));
  EXPECT_TRUE(has_freeze_ended({.changed_version = 9, .is_frozen = true, .repair_id = 8}, 7));
  EXPECT_TRUE(has_freeze_ended({.changed_version = 9}, 7));
}

}  // namespace
}  // namespace canopy::simulation
