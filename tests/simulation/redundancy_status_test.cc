// `canopy status` and `canopy server restart` while a shard has too few working replicas.
#include "client/admin/cluster_health.h"
#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

class RedundancyStatusTest : public OperatorFixture {
 protected:
  std::string describe_health() {
    const auto findings =
        assess_health(cluster->get_cluster_map(), client->fetch_server_statuses(kSecond), {});
    std::string text = get_health_name(findings);
    for (const HealthFinding& finding : findings) text += "\n" + finding.cause;
    return text;
  }

  void expect_restart_refusal(ServerId server, const std::string& cause) {
    EXPECT_THAT([&] { restart_server(*client, server, [] { throw std::logic_error("stopped"); }); },
                testing::ThrowsMessage<UnavailableError>(HasSubstr(cause)));
  }
};

TEST_F(RedundancyStatusTest, ReportsHungDiskOfBackup) {
  start_with_client(4);
  cluster->run_for(2 * kSecond);
  cluster->set_disk_stalled(2, true);
  create_files(1);
  cluster->run_for(7 * kSecond);
  EXPECT_THAT(describe_health(),
              AllOf(StartsWith("degraded"), HasSubstr("server 2 reports for shard 0: the disk")));
  expect_restart_refusal(1, "completes no sync");
  cluster->set_disk_stalled(2, false);
  wait_until_restored();
}

TEST_F(RedundancyStatusTest, ReportsShardWhoseOnlyBackupSyncsNothing) {
  start_with_client(4);
  cluster->crash_server(1);
  cluster->run_for(2 * kSecond);
  cluster->set_disk_stalled(2, true);
  const auto write = start_request(make_create("/a"));
  cluster->run_for(7 * kSecond);
  EXPECT_THAT(describe_health(), HasSubstr("shard 0 does not serve: no majority syncs"));
  cluster->set_disk_stalled(2, false);
  cluster->restart_server(1);
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  wait_until_restored();
  EXPECT_EQ(describe_health(), "healthy");
}

TEST_F(RedundancyStatusTest, ReportsShardWithTwoMembers) {
  start_with_client(3);
  lose_etcd_data();
  for (const ServerId server : {0, 1}) cluster->restart_server(server);
  cluster->run_for(4 * kSecond);
  call_controller(*client, RebuildMap{3, {2}});
  wait_until([&] { return cluster->is_healthy(); });
  EXPECT_THAT(describe_health(),
              AllOf(StartsWith("degraded"), HasSubstr("shard 0 has only 2 of 3 replicas")));
  expect_restart_refusal(1, "only 2 of 3 replicas");
  restart_with_disk(2, {});
  undrain_server(*client, 2);
  EXPECT_EQ(describe_health(), "healthy");
}

TEST_F(RedundancyStatusTest, ClusterOfTwoServersIsHealthy) {
  start_with_client(2);
  EXPECT_EQ(describe_health(), "healthy");
}

}  // namespace
}  // namespace canopy::simulation
