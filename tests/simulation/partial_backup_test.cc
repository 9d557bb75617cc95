// A backup without some shards must report how it differs from the cluster.
#include "simulation/recovery_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using PartialBackupTest = RecoveryFixture;

TEST_F(PartialBackupTest, ReportsEntriesFromBeforeAMoveToASkippedShard) {
  options.server.shard.migration = {
      .min_deferred_record_count = 1, .deferred_delay_ns = 15 * kSecond, .defers_all_moves = true};
  replace_cluster();
  cluster->require_success(make_mkdir("/d"));
  for (int index = 0; index < 20; ++index) create_file(fmt::format("/d/{}", index));
  cluster->move_subtree("/d", 3);
  cluster->require_success(make_unlink("/d/0"));
  cluster->run_for(kSecond);
  const PartialBackup backup = create_partial_backup(*client, backup_file, {3});
  restore_into_new_cluster();
  const bool has_removed_file = cluster->execute_request(make_stat("/d/0")).error == 0;
  EXPECT_KNOWN_BUG(EXPECT_FALSE(has_removed_file && backup.problems.empty()));
}

}  // namespace
}  // namespace canopy::simulation
