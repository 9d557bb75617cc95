// The quota monitor during faults.
#include "client/quota_monitor.h"

#include "client/quota_administration.h"
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

class QuotaMonitorTest : public ScriptedTest {
 protected:
  QuotaMonitorTest() : ScriptedTest(make_mount_test_options()) {}

  void run_monitor(Nanoseconds duration_ns) {
    const Nanoseconds end_ns = client.get_monotonic_ns() + duration_ns;
    while (client.get_monotonic_ns() < end_ns) monitor.run_step();
  }

  SimulatedClient& scanner = add_client();
  BlockingClient client = scanner.make_blocking_client();
  QuotaMonitor monitor{client};
};

TEST_F(QuotaMonitorTest, UnavailableRootsDoNotStopOtherScans) {
  for (int index = 0; index < 300; ++index) {
    const std::string path = fmt::format("/c/{}", index);
    require_success(make_mkdir(path));
    set_quota(client, path, {.inode_limit = 1});
  }
  require_success(make_mkdir("/available"));
  set_quota(client, "/available", {.inode_limit = 1});
  const std::vector<ShardEntry> shards = client.wait_for_cluster_map().shards;
  for (const ServerId server : shards[kShardC].members) {
    if (std::ranges::count(shards[0].members, server) == 0) crash_server(server);
  }
  run_monitor(3 * kSecond);
  require_success(make_create("/available/first"));
  run_monitor(3 * kSecond);
  EXPECT_EQ(get_error(make_create("/available/second")), EDQUOT);
}

TEST_F(QuotaMonitorTest, ThrowsAfterEviction) {
  set_quota(client, "/a", {.inode_limit = 1});
  add_client().make_blocking_client().call_all_shards(EvictClient{scanner.get_node().index});
  EXPECT_THROW(run_monitor(3 * kSecond), UnavailableError);
}

}  // namespace
}  // namespace canopy::simulation
