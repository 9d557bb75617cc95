// Old copies of all disks of a shard, and full disks.
#include "simulation/replication_fixture.h"

namespace canopy::simulation {
namespace {

using testing::HasSubstr;

class DiskFaultTest : public ReplicationFixture {
 protected:
  using Disks = std::vector<SimulatedDisk::Image>;

  Disks copy_disks() {
    Disks disks;
    for (const ServerId server : {0, 1, 2}) disks.push_back(cluster->get_disk(server).copy_image());
    return disks;
  }

  void write_to_all_shards() {
    create_files(1);
    cluster->get_client().make_blocking_client().call_all_shards(SetBalancerPaused{true});
  }

  void restart_servers(const Disks& disks) {
    for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
    for (const ServerId server : {0, 1, 2}) restart_with_disk(server, disks[server]);
  }

  void expect_refusal_until_disks_are_current(const Disks& old_disks, bool restarts_controller) {
    if (restarts_controller) cluster->crash_controller(0);
    const Disks current_disks = copy_disks();
    restart_servers(old_disks);
    cluster->restart_controller(0);
    const auto read = start_request(make_stat("/file-0"));
    EXPECT_TRUE(is_blocked(read));
    EXPECT_THAT(get_status(get_entry().primary).problem, HasSubstr("are old copies"));
    restart_servers(current_disks);
    EXPECT_EQ(cluster->wait_for_response(read).error, 0);
  }
};

TEST_F(DiskFaultTest, RefusesDisksOfAnEarlierEpoch) {
  start_cluster();
  const Disks old_disks = copy_disks();
  restart_servers(old_disks);
  write_to_all_shards();
  cluster->run_for(20 * kMillisecond);
  expect_refusal_until_disks_are_current(old_disks, /*restarts_controller=*/true);
}

TEST_F(DiskFaultTest, RefusesDisksThatLackCommitWhichControllerHasHeardOf) {
  start_cluster();
  const Disks old_disks = copy_disks();
  write_to_all_shards();
  cluster->run_for(kSecond);
  expect_refusal_until_disks_are_current(old_disks, /*restarts_controller=*/false);
}

TEST_F(DiskFaultTest, RefusesDisksThatLackCommitOfPeriodicRecord) {
  options.controller.commit_record_interval_ns = 3 * kSecond;
  start_cluster();
  const Disks old_disks = copy_disks();
  write_to_all_shards();
  cluster->run_for(4 * kSecond);
  expect_refusal_until_disks_are_current(old_disks, /*restarts_controller=*/true);
}

TEST_F(DiskFaultTest, StandbyRecordsCommitsOnlyWhileActiveControllerIsDown) {
  options.controller_count = 2;
  options.controller.commit_record_interval_ns = 3 * kSecond;
  start_cluster();
  cluster->run_for(kSecond);
  const uint64_t takeover_count = count_trace_points("controller.take_over");
  for (const Nanoseconds pause_ns : {100 * kMillisecond, 7 * kSecond}) {
    start_writers(1, pause_ns);
    cluster->run_for(15 * kSecond);
    stop_writers();
  }
  EXPECT_EQ(count_trace_points("controller.take_over"), takeover_count);

  cluster->crash_controller(cluster->get_cluster_map().active_controller);
  create_files(1);
  const uint64_t committed_index = get_status(0).committed_index;
  cluster->run_for(7 * kSecond);
  EXPECT_GE(get_entry().committed_index, committed_index);
}

TEST_F(DiskFaultTest, RestartsOfControllerDoNotPostponeCommitRecord) {
  options.controller.commit_record_interval_ns = 3 * kSecond;
  start_cluster();
  cluster->run_for(kSecond);
  create_files(1);
  const uint64_t committed_index = get_status(0).committed_index;
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    cluster->crash_controller(0);
    cluster->restart_controller(0);
    cluster->run_for(2900 * kMillisecond);
  }
  EXPECT_GE(get_entry().committed_index, committed_index);
}

TEST_F(DiskFaultTest, RefusesTwoOldDisksBesideAnEmptyOne) {
  start_cluster();
  Disks old_disks = copy_disks();
  old_disks[1].clear();
  write_to_all_shards();
  cluster->run_for(kSecond);
  expect_refusal_until_disks_are_current(old_disks, /*restarts_controller=*/false);
}

TEST_F(DiskFaultTest, RefusesChangesAndServesReadsWhileMajorityHasNoSpace) {
  start_cluster();
  create_files(3);
  const auto remove_file = [&](const char* path) {
    cluster->run_for(kSecond);
    return cluster->get_client()
        .make_blocking_client()
        .execute_request(make_request(Operation::kUnlink, path))
        .error;
  };
  cluster->set_disk_full(0, true);
  cluster->run_for(kSecond);
  cluster->require_success(make_request(Operation::kUnlink, "/file-0"));
  for (const ServerId server : {1, 2}) {
    cluster->set_disk_full(server, true);
    EXPECT_EQ(remove_file("/file-1"), ENOSPC);
    cluster->require_success(make_stat("/file-1"));
  }
  for (const ServerId server : {0, 1, 2}) cluster->set_disk_full(server, false);
  cluster->run_for(kSecond);
  create_files(1);
}

TEST_F(DiskFaultTest, ResumesWriteThatFoundAllLogsFull) {
  start_cluster();
  const uint64_t incarnation = cluster->get_cluster_map().servers[0].incarnation;
  for (const ServerId server : {0, 1, 2}) cluster->get_disk(server).set_full(true);
  Future<Response> write;
  for (int index = 0; write == nullptr || write->has_value(); ++index) {
    ASSERT_LT(index, 1000);
    write = start_request(make_create(fmt::format("/{}", index)));
    std::ignore = cluster->run_until([&] { return write->has_value(); }, 3 * kSecond);
  }
  for (const ServerId server : {0, 1, 2}) cluster->get_disk(server).set_full(false);
  EXPECT_EQ(cluster->wait_for_response(write).error, 0);
  EXPECT_EQ(cluster->get_cluster_map().servers[0].incarnation, incarnation);
}

}  // namespace
}  // namespace canopy::simulation
