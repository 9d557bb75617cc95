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

TEST_F(RedundancyStatusTest, ReportsRunningBackupThatLacksCommits) {
  start_with_client(3);
  const FilterId filter = drop_entries_to(2, FilterAction::kDiscard);
  create_files(1);
  cluster->run_for(2 * kSecond);
  EXPECT_THAT(describe_health(),
              AllOf(StartsWith("degraded"), HasSubstr("server 2 is catching up on shard 0")));
  expect_restart_refusal(1, "server 2 is catching up");
  EXPECT_THAT([&] { restart_server(*client, 2, [] { throw std::logic_error("stopped"); }); },
              testing::Throws<std::logic_error>());
  release_messages(filter);
  cluster->run_for(2 * kSecond);
  EXPECT_EQ(describe_health(), "healthy");
}

TEST_F(RedundancyStatusTest, ReportsStateTransferToBackupThatHasNotRestarted) {
  options.server.replication.retained_log_bytes = 1024;
  options.server.replication.slice_bytes = 1024;
  start_with_client(3);
  const FilterId entry_filter = drop_entries_to(2, FilterAction::kDiscard);
  const FilterId chunk_filter =
      cluster->get_network().add_filter(FilterAction::kDiscard, [](const MessageView& message) {
        const auto chunk = decode_replication_message<StateTransferChunk>(message);
        return chunk && chunk->sequence > 0;
      });
  create_files(200);
  release_messages(entry_filter);
  cluster->run_for(2 * kSecond);
  ASSERT_GT(count_trace_points("replication.begin_state_transfer"), 0);
  EXPECT_EQ(get_status(2).state, ReplicaState::kCatchingUp);
  EXPECT_THAT(describe_health(), HasSubstr("server 2 is catching up on shard 0"));
  call_controller(*client, SetServerMode{0, ServerMode::kRestarting});
  cluster->run_for(2 * kSecond);
  EXPECT_EQ(get_entry().primary, 0) << "a handover would restart the transfer";
  release_messages(chunk_filter);
  undrain_server(*client, 0);
}

TEST_F(RedundancyStatusTest, StaysHealthyUnderLoad) {
  start_with_client(3);
  start_writers(16, /*pause_ns=*/0);
  for (int sample = 0; sample < 20; ++sample) {
    cluster->run_for(70 * kMillisecond);
    EXPECT_EQ(describe_health(), "healthy");
  }
}

TEST_F(RedundancyStatusTest, ReportsDrainThatCannotFinish) {
  start_with_client(4);
  for (const ServerId server : {0, 1, 2}) cluster->set_memory_percent(server, 91);
  cluster->run_for(kSecond);
  EXPECT_THAT([&] { drain_server(*client, 3); },
              testing::ThrowsMessage<UnavailableError>(HasSubstr("90%")));
  EXPECT_THAT(describe_health(), HasSubstr("server 3 is draining, but still a member of shard"));
  for (const ServerId server : {0, 1, 2}) cluster->set_memory_percent(server, 0);
  drain_server(*client, 3);
  cluster->run_for(kSecond);
  EXPECT_EQ(describe_health(), "healthy");
}

TEST_F(RedundancyStatusTest, ReportsControllerThatHearsNoServer) {
  options.controller_count = 3;
  start_with_client(3);
  for (const ServerId server : {0, 1, 2}) block_reports(server);
  cluster->run_for(5 * kSecond);
  const auto [servers, controllers] = client->fetch_process_statuses(kSecond);
  const auto findings = assess_health(cluster->get_cluster_map(), servers, controllers);
  EXPECT_STREQ(get_health_name(findings), "degraded");
  EXPECT_THAT(findings, testing::Contains(testing::Field(&HealthFinding::cause,
                                                         HasSubstr("it hears no server"))));
  heal_partitions();
}

TEST_F(RedundancyStatusTest, ClusterOfTwoServersIsHealthy) {
  start_with_client(2);
  EXPECT_EQ(describe_health(), "healthy");
}

}  // namespace
}  // namespace canopy::simulation
