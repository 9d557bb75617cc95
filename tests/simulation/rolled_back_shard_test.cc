// A shard that has served from old disks, because one of its replicas kept running and lagged.
#include "client/admin/cluster_health.h"
#include "client/admin/fsck.h"
#include "client/admin/repair.h"
#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Shard 3 is on servers 3 to 5, and shard 0 on the others.
class RolledBackShardTest : public OperatorFixture {
 protected:
  RolledBackShardTest() {
    options.records_history = false;  // A loss of acknowledged writes is not linearizable.
    start_with_client(6);
    for (const char* path : {"/a", "/b", "/c", "/d"}) {
      cluster->require_success(make_mkdir(path));
      cluster->require_success(make_create(fmt::format("{}/file", path)));
    }
    for (const char* path : {"/c", "/d"}) cluster->move_subtree(path, 3);
    cluster->run_for(3 * kSecond);
  }

  // Server 5 keeps running, but misses the entries of `write`, and servers 3 and 4 then restart on
  // copies from before it. No controller learns of those commits.
  void roll_back_shard_3(const std::function<void()>& write) {
    const std::vector old_disks = {cluster->get_disk(3).copy_image(),
                                   cluster->get_disk(4).copy_image()};
    cluster->crash_controller(0);
    block_link(3, 5);
    write();
    cluster->run_for(kSecond);
    for (const ServerId server : {3, 4}) cluster->crash_server(server, CrashKind::kPowerLoss);
    cluster->get_host(make_server_node(5)).get_network().reset_connections([](NodeId) {
      return true;
    });
    heal_partitions();
    for (const ServerId server : {3, 4}) restart_with_disk(server, old_disks[server - 3]);
    cluster->restart_controller(0);
    wait_until_restored();
  }

  // Expects that `status` names shard 3.
  void salvage_after_conflict() {
    cluster->run_for(5 * kSecond);
    const auto findings =
        assess_health(cluster->get_cluster_map(), client->fetch_server_statuses(kSecond));
    ASSERT_EQ(findings.size(), 1);
    EXPECT_THAT(findings[0].cause, HasSubstr("shard 3 does not serve: its state contradicts"));
    EXPECT_THAT(call_controller(*client, SalvageShards{{}, true}),
                ElementsAre(HasSubstr("shard 3 continues")));
    repair_cluster(*client);
    EXPECT_THAT(run_fsck(*client).problems, IsEmpty());
  }
};

TEST_F(RolledBackShardTest, SenderStopsAndRepairDeliversItsHandoff) {
  const KeyRange range = cluster->fetch_subtree_range("/d");
  roll_back_shard_3([&] { cluster->move_subtree("/c", 0); });
  cluster->require_success(make_create("/d/new"));
  cluster->start_move(range, 0);
  salvage_after_conflict();
  EXPECT_THAT(cluster->list_directory("/d"), ElementsAre("file", "new"));
  EXPECT_THAT(cluster->list_directory("/c"), ElementsAre("file"));
}

TEST_F(RolledBackShardTest, ReceiverStopsAndRepairDeliversTheNextHandoff) {
  const KeyRange range = cluster->fetch_subtree_range("/b");
  roll_back_shard_3([&] { cluster->move_subtree("/a", 3); });
  cluster->start_move(range, 3);
  salvage_after_conflict();
  EXPECT_THAT(cluster->list_directory("/b"), ElementsAre("file"));
}

}  // namespace
}  // namespace canopy::simulation
