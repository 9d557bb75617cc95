// The freeze of a repair against other repairs, the loss of etcd's data, and unfinished restores.
#include "client/admin/backup.h"
#include "client/admin/fsck.h"
#include "client/admin/repair.h"
#include "replication/membership.h"
#include "simulation/link_checks.h"
#include "simulation/operator_fixture.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::ThrowsMessage;

struct Interruption {};

class RepairFreezeTest : public OperatorFixture {
 protected:
  RepairFreezeTest() {
    options.records_history = false;
    start_with_client(3);
    create_files(1);
  }

  // Calls `action` inside the next command of `caller`, when that reports its step `step_number`.
  static void run_at_step(BlockingClient& caller, int step_number, std::function<void()> action) {
    caller.set_progress_observer([=, action = std::move(action)](std::string_view step) mutable {
      if (step.starts_with("repairing") && --step_number == 0) action();
    });
  }

  int count_repair_steps() {
    int step_count = 0;
    client->set_progress_observer(
        [&](std::string_view step) { step_count += step.starts_with("repairing"); });
    repair_cluster(*client);
    client->set_progress_observer(nullptr);
    return step_count;
  }

  void run_interrupted_repair() {
    BlockingClient other_client = cluster->add_client().make_blocking_client();
    run_at_step(other_client, 1, [] { throw Interruption(); });
    EXPECT_THROW(repair_cluster(other_client), Interruption);
  }

  void rebuild_map() {
    wait_until_restored();
    lose_etcd_data();
    for (const ServerId server : {0, 1, 2}) cluster->restart_server(server);
    call_controller(*client, RebuildMap{3});
  }

  void expect_freeze_until_repair() {
    const auto read = start_request(make_stat("/file-0"));
    ASSERT_TRUE(is_blocked(read));
    EXPECT_THAT(cluster->get_cluster_map().shards,
                testing::Each(testing::Field(&ShardEntry::is_frozen, true)));
    repair_cluster(*client);
    EXPECT_EQ(cluster->wait_for_response(read).error, 0);
  }
};

// The steps of `canopy fsck --repair`.
TEST_F(RepairFreezeTest, RepairOfHealthyClusterFailsNoRequestInFlight) {
  start_writers(8, /*pause_ns=*/0);
  if (needs_repair(*client)) repair_cluster(*client);
  stop_writers();
}

TEST_F(RepairFreezeTest, InterruptedRepairNeedsAnother) {
  run_interrupted_repair();
  EXPECT_TRUE(needs_repair(*client));
  repair_cluster(*client);
  cluster->run_for(kSecond);
  EXPECT_FALSE(needs_repair(*client));
}

TEST_F(RepairFreezeTest, SupersededRepairDoesNotThaw) {
  run_at_step(*client, count_repair_steps(), [&] { run_interrupted_repair(); });
  ASSERT_THAT([&] { repair_cluster(*client); },
              ThrowsMessage<std::runtime_error>(HasSubstr("has taken over")));
  expect_freeze_until_repair();
}

TEST_F(RepairFreezeTest, SupersededRepairFailsAfterSuccessorHasFinished) {
  BlockingClient other_client = cluster->add_client().make_blocking_client();
  run_at_step(*client, 1, [&] { repair_cluster(other_client); });
  EXPECT_THAT([&] { repair_cluster(*client); },
              ThrowsMessage<std::runtime_error>(HasSubstr("has taken over")));
}

// A paused relay or controller can deliver an attempt long after its retransmission.
TEST_F(RepairFreezeTest, DelayedRequestsOfEarlierRepairHaveNoEffect) {
  std::optional<AdminRequest> first_request;
  ControllerRequest thaw;
  const FilterId filter = hold_messages([&](const MessageView& message) {
    Decoder decoder(message.bytes);
    const auto type = decoder.read<MessageType>();
    if (type == MessageType::kControllerRequest) {
      decoder.read_varint();
      thaw = decoder.read<ControllerRequest>();
    } else if (type == MessageType::kAdminRequest && !first_request) {
      decoder.read<ShardId>();
      decoder.read_varint();
      first_request = decoder.read<AdminRequest>();
    }
    return false;
  });
  repair_cluster(*client);
  release_messages(filter);
  ASSERT_EQ(std::get<RepairShard>(first_request.value()).sequence, 0);

  run_at_step(*client, 1, [&] {
    cluster->get_client().submit_admin_request(0, *first_request, [](const AdminReply&) {});
    cluster->get_client().send_controller_request(thaw);
    cluster->run_for(kSecond);
    EXPECT_TRUE(get_entry().is_frozen);
  });
  EXPECT_THAT(repair_cluster(*client), IsEmpty());
}

TEST_F(RepairFreezeTest, FreezeOfSalvageOutlastsRebuild) {
  lose_backup_disks();
  call_controller(*client, SalvageShards{{}, true});
  rebuild_map();
  rebuild_map();
  expect_freeze_until_repair();
}

TEST_F(RepairFreezeTest, RepairThatStartsDuringRebuildAssumesSalvage) {
  lose_backup_disks();
  call_controller(*client, SalvageShards{{}, true});
  rebuild_map();
  // The controller gets the request in one turn with the reports of the unfinished repair.
  SimulatedHost& controller = cluster->get_host(make_controller_node(0));
  controller.set_paused(true);
  cluster->run_for(kSecond / 2);
  ASSERT_FALSE(get_entry().is_frozen);
  cluster->get_client().send_controller_request(
      SetFrozen{true, cluster->get_cluster_map().version});
  cluster->run_for(10 * kMillisecond);
  controller.set_paused(false);
  wait_until([&] { return get_entry().is_frozen; });
  EXPECT_TRUE(has_unrepaired_salvage(cluster->get_cluster_map()));
  repair_cluster(*client);
}

TEST_F(RepairFreezeTest, FreezeOfInterruptedRepairOutlastsRebuild) {
  run_interrupted_repair();
  rebuild_map();
  expect_freeze_until_repair();
  rebuild_map();
  create_files(1);
}

TEST_F(RepairFreezeTest, FailoverAndNewShardBeforeThawNeedNoSecondRepair) {
  run_at_step(*client, count_repair_steps(), [&] {
    const FilterId filter = hold_messages([](const MessageView& message) {
      return get_message_type(message) == MessageType::kControllerRequest;
    });
    cluster->get_scheduler().schedule_after(kSecond, [this] {
      cluster->crash_server(0);
      cluster->restart_server(0);
      cluster->add_server();
    });
    cluster->get_scheduler().schedule_after(4 * kSecond, [=, this] { release_messages(filter); });
  });
  repair_cluster(*client);
  cluster->run_for(2 * kSecond);
  EXPECT_FALSE(get_entry().is_frozen);
}

class UnfinishedRestoreTest : public OperatorFixture {
 protected:
  // Leaves a new cluster with all records of the backup but the name of a renamed directory.
  UnfinishedRestoreTest() {
    options.records_history = false;
    start_with_client(3);
    cluster->require_success(make_mkdir("/staging"));
    cluster->require_success(make_create("/staging/file"));
    cluster->require_success(make_rename("/staging", "/run"));
    const KeyRange missing_range = cluster->fetch_entry_range("/run");
    const uint64_t backup_id = create_backup(*client, file).backup_id;

    start_with_client(3);
    client->call_all_shards<RestoreState>(
        SwapRestoreState{{}, {RestorePhase::kLoading, backup_id}});
    MutationBatch batch;
    read_backup_file(file, [&](Table table, std::string_view key, std::string_view value) {
      if (!missing_range.contains_key(key)) batch.add_put(table, key, value);
    });
    client->call_shards({{0, RestoreRecords{backup_id, batch.take_bytes()}}});
  }

  static void expect_refusal(const std::function<void()>& command) {
    EXPECT_THAT(command, ThrowsMessage<UnavailableError>(HasSubstr("backup abort-restore")));
  }

  void expect_resume_to_equal_backup() {
    restore_backup(*client, file);
    EXPECT_THAT(cluster->list_directory("/"), ElementsAre("run"));
    EXPECT_THAT(cluster->list_directory("/run"), ElementsAre("file"));
  }

  TemporaryDirectory directory;
  std::filesystem::path file = directory.get_path() / "backup";
};

TEST_F(UnfinishedRestoreTest, StatusNamesRestore) {
  EXPECT_THAT(list_findings(*cluster, cluster->get_client()), Contains(HasSubstr("restore")));
  expect_resume_to_equal_backup();
  EXPECT_THAT(list_findings(*cluster, cluster->get_client()), IsEmpty());
}

TEST_F(UnfinishedRestoreTest, BackupAndFsckRefuse) {
  for (int attempt = 0; attempt < 3; ++attempt) {
    expect_refusal([&] { create_backup(*client, directory.get_path() / "partial"); });
    expect_refusal([&] { run_fsck(*client); });
  }
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "partial"));
  expect_resume_to_equal_backup();
  EXPECT_EQ(count_trace_points("cut.expired"), 0);
}

TEST_F(UnfinishedRestoreTest, RepairRefusesBeforeFreeze) {
  expect_refusal([&] { repair_cluster(*client); });
  EXPECT_EQ(count_trace_points("repair.applied"), 0);
  expect_resume_to_equal_backup();
}

TEST_F(UnfinishedRestoreTest, SalvageLeavesTreeToRestore) {
  lose_backup_disks();
  call_controller(*client, SalvageShards{{}, true});
  expect_refusal([&] { repair_cluster(*client); });
  expect_resume_to_equal_backup();
}

}  // namespace
}  // namespace canopy::simulation
