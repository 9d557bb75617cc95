// The snapshots of a restored or salvaged cluster have the files' current contents, or are refused.
#include "client/snapshots.h"
#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// The parameter selects a salvage instead of a restore.
class RecoverySnapshotTest : public RecoveryFixture, public testing::WithParamInterface<bool> {
 protected:
  RecoverySnapshotTest() {
    create_file("/b/file");
    write_file("/b/file", "old");
  }

  void save_state() {
    if (GetParam()) {
      copies = copy_disks();
    } else {
      create_backup(*client, backup_file);
    }
  }
  void recover_state() { GetParam() ? salvage_after_loss() : restore_into_new_cluster(); }
  void salvage_after_loss() {
    create_file("/lost");
    salvage_from_disks(copies);
  }
  std::string read_text(const std::string& path) {
    const auto mount = start_mount();
    const auto file = require_value(mount->open_file(make_stat(path)));
    std::string text(64, '\0');
    text.resize(require_value(file->read_bytes(*mount, text, 0)));
    EXPECT_EQ(mount->files.close_file(*mount, file).error, 0);
    EXPECT_EQ(mount->session.close_session(*mount).error, 0);
    return text;
  }
  void expect_refused_snapshot() {
    EXPECT_THAT([&] { create_snapshot(*client, "refused"); },
                testing::ThrowsMessage<SnapshotError>(HasSubstr("--settle")));
  }

  DiskCopies copies;
};

TEST_P(RecoverySnapshotTest, TakesNoSnapshotBeforeTheSettlement) {
  create_snapshot(*client, "old");
  save_state();
  write_file("/b/file", "new contents");
  recover_state();
  expect_refused_snapshot();
  set_snapshot_schedule(*client, {.interval_seconds = 3600, .keep_count = 2});
  check_objects(/*settles_sizes=*/false);
  cluster->run_for(2 * kSecond);
  const SnapshotCatalog catalog = fetch_snapshot_catalog(*client);
  EXPECT_THAT(catalog.snapshots, IsEmpty());
  ASSERT_FALSE(catalog.failures.empty());
  EXPECT_THAT(catalog.failures.back().cause, HasSubstr("--settle"));

  EXPECT_THAT(check_objects(/*settles_sizes=*/true).problems, IsEmpty());
  cluster->run_for(2 * kSecond);
  const std::vector<Snapshot> snapshots = fetch_snapshot_catalog(*client).snapshots;
  ASSERT_EQ(snapshots.size(), 1);
  EXPECT_EQ(read_text("/.snapshots/" + snapshots.front().name + "/b/file"), "new contents");
}

TEST_P(RecoverySnapshotTest, SettlementRemovesTheCopiesOfLostSnapshots) {
  save_state();
  const fuse::ObjectName name =
      fuse::get_object_name(cluster->require_success(make_stat("/b/file")).attributes);
  const fuse::SnapshotCopyId id{.content_version = 9};
  ASSERT_EQ(data.create_snapshot_copy(name, id, [](int) { return Status{}; }).error, 0);
  check_objects(/*settles_sizes=*/true);
  ASSERT_EQ(data.open_snapshot_copy(name, id).get_status().error, 0);
  recover_state();
  check_objects(/*settles_sizes=*/true);
  EXPECT_EQ(data.open_snapshot_copy(name, id).get_status().error, ENOENT);
}

TEST_P(RecoverySnapshotTest, SettlementThatBeganBeforeAnotherSalvageAllowsNoSnapshot) {
  save_state();
  recover_state();
  const UnsettledRecovery recovery = fetch_snapshot_catalog(*client).recovery.value();
  copies = copy_disks();
  salvage_after_loss();
  finish_recovery(*client, recovery);
  expect_refused_snapshot();
}

using KeptSnapshotTest = RecoverySnapshotTest;

TEST_F(KeptSnapshotTest, SnapshotThatASalvageKeepsHasItsContentsAndCopies) {
  create_snapshot(*client, "kept");
  const fuse::ObjectName name =
      fuse::get_object_name(cluster->require_success(make_stat("/b/file")).attributes);
  const fuse::SnapshotCopyId id{.content_version = 9};
  ASSERT_EQ(data.create_snapshot_copy(name, id, [](int) { return Status{}; }).error, 0);
  copies = copy_disks({3, 4, 5});
  write_file("/b/file", "new contents");
  salvage_from_disks(copies);
  EXPECT_EQ(read_text("/.snapshots/kept/b/file"), "old");
  EXPECT_THAT(check_objects(/*settles_sizes=*/true).problems, IsEmpty());
  EXPECT_EQ(data.open_snapshot_copy(name, id).get_status().error, 0);
  write_file("/b/file", "later contents");
  EXPECT_EQ(read_text("/.snapshots/kept/b/file"), "old");
}

TEST_F(KeptSnapshotTest, SalvageOfAllShardsRevivesNoDeletedSnapshot) {
  create_snapshot(*client, "deleted");
  copies = copy_disks();
  delete_snapshot(*client, "deleted");
  cluster->run_for(10 * kSecond);
  write_file("/b/file", "new");
  salvage_after_loss();
  EXPECT_THAT(fetch_snapshot_catalog(*client).snapshots, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(RestoreAndSalvage, RecoverySnapshotTest, testing::Bool());

}  // namespace
}  // namespace canopy::simulation
