// A restore or a salvage must not repeat an inode number, whose object may still exist.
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

TEST_F(RecoveryInodeNumberTest, SecondRestoreStartsAboveTheFirstIfTheClockWentBack) {
  create_backup(*client, backup_file);
  const uint64_t first_number = restore_and_create_file();
  wall_offset_ns = -kSecond;
  const uint64_t second_number = restore_and_create_file();
  EXPECT_KNOWN_BUG(EXPECT_GT(second_number, first_number));
}

TEST_F(RecoveryInodeNumberTest, SecondRestoreStartsAboveAFirstThatOutranTheClock) {
  create_backup(*client, backup_file);
  // Stands for 65,536 creates per second during the hour until the second restore.
  const uint64_t count = (restore_and_create_file() >> kInodeShardBits) + uint64_t{65'536} * 3600;
  client->call_all_shards<RestoreState>(RaiseInodeCounter{count});
  const uint64_t last_number = create_file("/b/last");
  const uint64_t second_number = restore_and_create_file();
  EXPECT_KNOWN_BUG(EXPECT_GT(second_number, last_number));
}

TEST_F(RecoveryInodeNumberTest, RestoreOfOlderBackupStartsAboveThatOfNewerOne) {
  const std::filesystem::path older_file = backup_file;
  create_backup(*client, older_file);
  restore_into_new_cluster();
  create_backup(*client, backup_file += "-2");
  const uint64_t first_number = restore_and_create_file();
  backup_file = older_file;
  const uint64_t second_number = restore_and_create_file();
  EXPECT_KNOWN_BUG(EXPECT_GT(second_number, first_number));
}

TEST_F(RecoveryInodeNumberTest, SettlementSkipsSurplusObjectsIfTheClockWentBack) {
  create_backup(*client, backup_file);
  const uint64_t first_number = restore_and_create_file();
  write_file("/b/new", "private");
  wall_offset_ns = -kSecond;
  restore_into_new_cluster();
  EXPECT_EQ(check_objects(/*settles_sizes=*/true).problems.size(), 1);
  cluster->run_for(kSecond);
  for (ServerId server = 0; server < options.server_count; ++server) cluster->crash_server(server);
  for (ServerId server = 0; server < options.server_count; ++server)
    cluster->restart_server(server);
  EXPECT_GT(create_file("/b/new"), first_number);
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
