// The quota monitor during faults.
#include "client/quota_monitor.h"

#include "client/quota_administration.h"
#include "simulation/mount_fixture.h"
#include "support/known_bug.h"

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

TEST_F(QuotaMonitorTest, OutageDoesNotLengthenThePause) {
  set_quota(client, "/c", {.inode_limit = 1});
  run_monitor(2 * kSecond);
  for (ServerId server = 0; server < get_server_count(); ++server) crash_server(server);
  run_monitor(16 * kSecond);
  for (ServerId server = 0; server < get_server_count(); ++server) restart_server(server);
  run_monitor(15 * kSecond);
  require_success(make_create("/c/first"));
  run_monitor(3 * kSecond);
  EXPECT_EQ(get_error(make_create("/c/second")), EDQUOT);
}

TEST_F(QuotaMonitorTest, LimitAppliesInTreeThatIsRenamedInDuringTheScan) {
  set_quota(client, "/a", {.inode_limit = 1});
  int tree_count = 0;
  for (;; ++tree_count) {
    ASSERT_LT(tree_count, 100);
    const std::string source = fmt::format("/b/{}", tree_count);
    for (const char* suffix : {"", "/inner"}) require_success(make_mkdir(source + suffix));
    if (get_error(make_rename(source, fmt::format("/a/{}", tree_count))) == EDQUOT) break;
    monitor.run_step();
  }
  const std::string path = fmt::format("/a/{}/inner", tree_count - 1);
  EXPECT_KNOWN_BUG(EXPECT_EQ(get_error(make_create(path + "/before_next_scan")), EDQUOT));
  run_monitor(QuotaMonitor::kMinPauseNs / 2);
  EXPECT_EQ(get_error(make_create(path + "/after_next_scan")), EDQUOT);
}

TEST_F(QuotaMonitorTest, SetCoversTreeThatIsRenamedInDuringItsScan) {
  for (const char* path : {"/a/old", "/b/tree", "/b/tree/inner"}) require_success(make_mkdir(path));
  int step_count = 0;
  client.set_progress_observer([&](std::string_view) {
    if (++step_count == 2) require_success(make_rename("/b/tree", "/a/tree"));
  });
  set_quota(client, "/a", {.inode_limit = 1});
  EXPECT_EQ(get_error(make_create("/a/tree/inner/file")), EDQUOT);
}

TEST_F(QuotaMonitorTest, ListNamesDirectoryThatRelease01Renamed) {
  for (const char* path : {"/a/old", "/a/old/project"}) require_success(make_mkdir(path));
  const std::string key = make_inode_key(make_entry_key(fetch_placement("/a"), "old"),
                                         fetch_attributes("/a/old").inode_number);
  require_success(make_rename("/a/old", "/a/new"));
  wait_until_quiescent(*this);
  for (ServerId server = 0; server < get_server_count(); ++server) {
    auto* state = const_cast<StateStore*>(find_server(server)->find_replica_state(kShardA));
    if (state == nullptr) continue;
    auto inode = std::get<Inode>(decode_record(state->find_value(Table::kInode, key).value()));
    inode.links = {};
    state->put_record(Table::kInode, key, encode_record(inode));
  }
  set_quota(client, "/a/new/project", {.inode_limit = 1});
  EXPECT_EQ(list_quotas(client).at(0).path, "/a/new/project");
  require_success(make_rename("/a/new", "/a/newer"));  // Gives it the link that fsck requires.
}

TEST_F(QuotaMonitorTest, ThrowsAfterEviction) {
  set_quota(client, "/a", {.inode_limit = 1});
  add_client().make_blocking_client().call_all_shards(EvictClient{scanner.get_node().index});
  EXPECT_THROW(run_monitor(3 * kSecond), UnavailableError);
}

}  // namespace
}  // namespace canopy::simulation
