// A restore or a salvage avoids the inode numbers of lost files, and gives no file their objects.
#include "model/inode_number.h"
#include "simulation/recovery_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class RecoveryInodeNumberTest : public RecoveryFixture {
 protected:
  // The difference of two inode numbers between which a shard can allocate a million others.
  static constexpr uint64_t kMinDistance = uint64_t{1'000'000} << 16;

  uint64_t restore_and_create_file() {
    restore_into_new_cluster();
    return create_file("/b/new");
  }
  // Restores the backup, in which the number of the file at `path` is then used again.
  void expect_new_object_after_reuse(const std::string& path) {
    write_file(path, "private");
    const uint64_t lost_number = cluster->require_success(make_stat(path)).attributes.inode_number;
    ASSERT_LT(restore_and_create_file(), lost_number);
    client->call_all_shards<RestoreState>(RaiseInodeCounter{(lost_number >> kInodeShardBits) - 1});
    ASSERT_EQ(create_file("/b/reused"), lost_number);
    EXPECT_EQ(check_objects(/*settles_sizes=*/true).problems.size(), 1);
    write_file("/b/reused", "x");
    const auto mount = start_mount();
    std::array<char, 16> buffer{};
    const auto file = require_value(mount->open_file(make_stat("/b/reused")));
    EXPECT_EQ(require_value(file->read_bytes(*mount, buffer, 0)), 1);
  }
};

TEST_F(RecoveryInodeNumberTest, SecondRestoreOfOneBackupStartsAboveTheFirst) {
  create_backup(*client, backup_file);
  const uint64_t first_number = restore_and_create_file();
  EXPECT_GT(restore_and_create_file(), first_number + kMinDistance);
}

TEST_F(RecoveryInodeNumberTest, RestoresDifferIfTheBackupIsOfARecentlyRestoredCluster) {
  create_backup(*client, backup_file);
  restore_into_new_cluster();
  create_backup(*client, backup_file += "-2");
  const uint64_t first_number = restore_and_create_file();
  EXPECT_GT(restore_and_create_file(), first_number + kMinDistance);
}

TEST_F(RecoveryInodeNumberTest, NewFileHasItsOwnObjectIfTheClockWentBack) {
  create_backup(*client, backup_file);
  restore_and_create_file();
  wall_offset_ns = -kSecond;
  expect_new_object_after_reuse("/b/new");
}

TEST_F(RecoveryInodeNumberTest, NewFileHasItsOwnObjectIfTheFirstRestoreOutranTheClock) {
  create_backup(*client, backup_file);
  // Stands for 65,536 creates per second during the hour until the second restore.
  const uint64_t count = (restore_and_create_file() >> kInodeShardBits) + uint64_t{65'536} * 3600;
  client->call_all_shards<RestoreState>(RaiseInodeCounter{count});
  create_file("/b/last");
  expect_new_object_after_reuse("/b/last");
}

TEST_F(RecoveryInodeNumberTest, NewFileHasItsOwnObjectAfterARestoreOfAnOlderBackup) {
  const std::filesystem::path older_file = backup_file;
  create_backup(*client, older_file);
  restore_into_new_cluster();
  create_backup(*client, backup_file += "-2");
  restore_and_create_file();
  backup_file = older_file;
  expect_new_object_after_reuse("/b/new");
}

TEST_F(RecoveryInodeNumberTest, SettlementSkipsSurplusObjectsIfTheClockWentBack) {
  create_backup(*client, backup_file);
  const uint64_t first_number = restore_and_create_file();
  require_value(data.create_object({first_number}, 7));  // Without a salt, as before release 0.4.
  wall_offset_ns = -kSecond;
  restore_into_new_cluster();
  EXPECT_EQ(check_objects(/*settles_sizes=*/true).problems.size(), 1);
  cluster->run_for(kSecond);
  for (ServerId server = 0; server < options.server_count; ++server) cluster->crash_server(server);
  for (ServerId server = 0; server < options.server_count; ++server)
    cluster->restart_server(server);
  EXPECT_GT(create_file("/b/new"), first_number);
}

TEST_F(RecoveryInodeNumberTest, SettlementSkipsTheNumbersOfLostFilesWithSaltedObjects) {
  create_backup(*client, backup_file);
  const uint64_t lost_number = restore_and_create_file();
  write_file("/b/new", "lost");
  wall_offset_ns = -kSecond;
  restore_into_new_cluster();
  EXPECT_EQ(check_objects(/*settles_sizes=*/true).problems.size(), 1);
  EXPECT_GT(create_file("/b/new"), lost_number);
}

TEST_F(RecoveryInodeNumberTest, SettlementSkipsTheNumberOfALostFileWithoutAnObject) {
  create_backup(*client, backup_file);
  const uint64_t lost_number = restore_and_create_file();
  wall_offset_ns = -kSecond;
  restore_into_new_cluster();
  ASSERT_TRUE(check_objects(/*settles_sizes=*/true).problems.empty());
  const uint64_t number = create_file("/b/new");
  EXPECT_KNOWN_BUG(EXPECT_GT(number, lost_number));
}

TEST_F(RecoveryInodeNumberTest, SalvageStartsAboveLostRepairAndLostSalvage) {
  const DiskCopies copies = copy_disks();
  for (int index = 0; index < 3; ++index) run_repair();
  uint64_t lost_number = create_file("/b/new");
  for (int index = 0; index < 2; ++index) {
    salvage_from_disks(copies);
    const uint64_t number = create_file("/b/new");
    EXPECT_GT(number, std::exchange(lost_number, number));
  }
}

TEST_F(RecoveryInodeNumberTest, SalvageSupersedesTheHintsOfALostRepair) {
  const DiskCopies copies = copy_disks();
  for (int index = 0; index < 3; ++index) run_repair();
  const auto fetch_generation = [&] {
    return client->call_all_shards(GetShardStatus{}).at(3).owned_rows.at(0).ownership.generation;
  };
  const uint64_t lost_generation = fetch_generation();
  salvage_from_disks(copies);
  EXPECT_GT(fetch_generation(), lost_generation);
}

}  // namespace
}  // namespace canopy::simulation
