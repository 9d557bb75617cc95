// Recovery after the loss of two disks of a shard, or after a start on old disks.
#include "simulation/operator_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using testing::AnyOf;
using testing::HasSubstr;
using testing::IsEmpty;

class DisasterRecoveryTest : public OperatorFixture {
 protected:
  using DiskCopies = std::vector<SimulatedDisk::Snapshot>;  // Indexed by ServerId.

  // The known bugs leave a cluster that is unavailable or has lost writes.
  void TearDown() override {}

  // Returns an empty string if a controller accepts `request`.
  std::string get_refusal(const ControllerRequest& request) {
    try {
      call_controller(*client, request);
      return {};
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  }

  void restart_all_servers() {
    for (ServerId server = 0; server < options.server_count; ++server)
      cluster->restart_server(server);
    cluster->run_for(5 * kSecond);
  }

  DiskCopies copy_disks() {
    DiskCopies copies;
    for (ServerId server = 0; server < options.server_count; ++server)
      copies.push_back(cluster->get_disk(server).take_snapshot());
    return copies;
  }

  // Leaves all servers stopped.
  void replace_disks(const DiskCopies& copies) {
    for (ServerId server = 0; server < copies.size(); ++server) {
      cluster->crash_server(server);
      cluster->get_disk(server).restore_snapshot(copies[server]);
    }
  }

  // Starts three servers, and returns copies of their disks from before the creation of "/file-0".
  DiskCopies start_and_copy_old_disks() {
    start_with_client(3);
    cluster->run_for(3 * kSecond);
    DiskCopies copies = copy_disks();
    create_files(1);
    cluster->run_for(3 * kSecond);  // Until the controller knows the committed position.
    return copies;
  }
};

TEST_F(DisasterRecoveryTest, RebuildCountsNoReplicaOfFormerMember) {
  options.controller.replacement_delay_ns = kSecond;
  start_with_client(5);
  cluster->require_success(make_create("/early"));
  for (const ServerId server : {0, 2}) {
    cluster->run_for(kSecond);
    cluster->crash_server(server);
    drain_server(*client, server);
    wait_until([&] { return cluster->is_healthy(); });
  }
  ASSERT_THAT(get_entry().members, testing::UnorderedElementsAre(1, 3, 4));
  cluster->run_for(kSecond);
  cluster->crash_server(4);
  cluster->require_success(make_create("/acknowledged"));
  lose_etcd_data();
  for (const ServerId server : {1, 3}) cluster->get_disk(server).wipe();
  restart_all_servers();

  const std::string refusal = get_refusal(RebuildMap{5});
  ASSERT_THAT(refusal, AnyOf(IsEmpty(), HasSubstr("intact replicas")));
  const bool is_write_lost =
      refusal.empty() &&
      cluster->add_client().execute_request(make_stat("/acknowledged")).error == ENOENT;
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_write_lost));
}

TEST_F(DisasterRecoveryTest, SalvageUsesLastReplicaAfterLossOfEtcdData) {
  start_with_client(3);
  create_files(1);
  cluster->run_for(kSecond);
  lose_etcd_data();
  for (const ServerId server : {1, 2}) cluster->get_disk(server).wipe();
  restart_all_servers();

  ASSERT_THAT(get_refusal(RebuildMap{3}), AnyOf(IsEmpty(), HasSubstr("intact replicas but has 1")));
  const std::string refusal = get_refusal(SalvageShards{{}, true});
  ASSERT_THAT(refusal, AnyOf(IsEmpty(), HasSubstr("cluster map")));
  EXPECT_KNOWN_BUG(EXPECT_EQ(refusal, ""));
}

TEST_F(DisasterRecoveryTest, SalvageSucceedsDespiteLostReply) {
  start_with_client(3);
  create_files(1);
  lose_backup_disks();
  bool is_reply_lost = false;
  const FilterId filter =
      cluster->get_network().add_filter(FilterAction::kDrop, [&](const MessageView& message) {
        return get_message_type(message) == MessageType::kControllerReply &&
               get_entry().salvaged_epoch != 0 && !std::exchange(is_reply_lost, true);
      });
  const std::string refusal = get_refusal(SalvageShards{{}, true});
  release_messages(filter);
  ASSERT_TRUE(is_reply_lost);
  ASSERT_THAT(refusal, AnyOf(IsEmpty(), HasSubstr("every shard serves")));
  EXPECT_KNOWN_BUG(EXPECT_EQ(refusal, ""));
}

TEST_F(DisasterRecoveryTest, RefusesRecentDiskCopiesAfterControllerRestart) {
  replace_disks(start_and_copy_old_disks());
  cluster->crash_controller(0);
  cluster->restart_controller(0);
  restart_all_servers();
  const Future<Response> stat = start_request(make_stat("/file-0"));
  const bool is_write_lost = !is_blocked(stat) && stat->value().error == ENOENT;
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_write_lost));
}

TEST_F(DisasterRecoveryTest, AcceptsCurrentDisksAfterRefusingOldOnes) {
  const DiskCopies old_disks = start_and_copy_old_disks();
  const DiskCopies current_disks = copy_disks();
  replace_disks(old_disks);
  restart_all_servers();
  const Future<Response> stat = start_request(make_stat("/file-0"));
  ASSERT_TRUE(is_blocked(stat));

  replace_disks(current_disks);
  restart_all_servers();
  ASSERT_EQ(cluster->wait_for_response(stat).error, 0);
  cluster->run_for(30 * kSecond);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(cluster->is_healthy()));
}

}  // namespace
}  // namespace canopy::simulation
