// Shards that wait after a restart, although a majority of their members runs on current disks.
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class RestartAvailabilityTest : public ScriptedTest {
 protected:
  // Whether `request` succeeds within 30 s. Then starts all servers, and requires its success.
  bool succeeds_before_repair(const Request& request) {
    const Future<Response> response = start_request(request);
    const bool is_answered = run_until([&] { return response->has_value(); }, 30 * kSecond);
    for (ServerId server = 0; server < get_server_count(); ++server) restart_server(server);
    EXPECT_EQ(wait_for_error(response), 0);
    return is_answered;
  }
};

// Servers 3 and 4 are a majority of kShardC, and no members of kRootShard.
TEST_F(RestartAvailabilityTest, CompleteShardServesAfterAColdStartWithoutTwoMembersOfAnother) {
  run_for(3 * kSecond);
  for (ServerId server = 0; server < get_server_count(); ++server)
    crash_server(server, CrashKind::kPowerLoss);
  for (const ServerId server : {0, 1, 2}) restart_server(server);
  const bool is_served = succeeds_before_repair(make_create("/file"));
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_served));
}

TEST_F(RestartAvailabilityTest, ShardServesIfItsPrimaryCrashesWhileABackupRestarts) {
  run_for(3 * kSecond);
  for (const ServerId server : {0, 1}) crash_server(server);
  restart_server(1);
  const bool is_served = succeeds_before_repair(make_create("/file"));
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_served));
}

}  // namespace
}  // namespace canopy::simulation
