// The trash of a restored cluster.
#include "client/trash.h"
#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

using RecoveryTrashTest = RecoveryFixture;

TEST_F(RecoveryTrashTest, RestoreKeepsTheDelayAfterAStepOfTheClock) {
  constexpr Nanoseconds kSweepIntervalNs = NamespaceSettings().forwarding_retention_ns / 4;
  constexpr Nanoseconds kClockStepNs = 8 * kSecond * kSecondsPerDay;
  const auto get_context = [&] {
    return TrashContext{*client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  };
  set_trash_policy(get_context(), "/b", 7 * kSecondsPerDay);
  shift_wall_clocks(-kClockStepNs);
  cluster->run_for(10 * kSecond);
  create_file("/b/file");
  cluster->require_success(make_unlink("/b/file"));
  shift_wall_clocks(kClockStepNs);
  cluster->run_for(2 * kSweepIntervalNs);
  ASSERT_EQ(list_trash(get_context(), "/", {}).size(), 1);

  create_backup(*client, backup_file);
  restore_into_new_cluster();
  cluster->run_for(kSecond);
  for (ServerId server = 0; server < options.server_count; ++server) cluster->crash_server(server);
  for (ServerId server = 0; server < options.server_count; ++server)
    cluster->restart_server(server);
  cluster->run_for(2 * kSweepIntervalNs);
  EXPECT_EQ(list_trash(get_context(), "/", {}).size(), 1);
}

}  // namespace
}  // namespace canopy::simulation
