#include "client/admin/backup.h"
#include "client/admin/tree_checker.h"
#include "client/admin/tree_repair.h"
#include "client/quota_administration.h"
#include "client/quota_monitor.h"
#include "model/mount_messages.h"
#include "simulation/fault_injector.h"
#include "simulation/scripted_fixture.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

void run_quota_monitor(BlockingClient& client, Nanoseconds duration_ns = 3 * kSecond) {
  QuotaMonitor monitor(client);
  const Nanoseconds end_ns = client.get_monotonic_ns() + duration_ns;
  while (client.get_monotonic_ns() < end_ns) monitor.run_step();
}

class QuotaTest : public ScriptedTest {
 protected:
  QuotaTest() : ScriptedTest(make_options()) {
    for (const char* path : {"/a/x", "/a/x/y", "/b/p", "/b/p/q"}) require_success(make_mkdir(path));
    require_success(make_create("/a/x/y/file"));
    require_success(make_create("/c/outside"));
    split_directory("/a/x/y", {kShardC, kSpareShard});
  }

  static ClusterOptions make_options() {
    ClusterOptions options = make_scripted_options();
    options.records_history = false;  // The checker does not model quotas.
    return options;
  }

  BlockingClient client = add_client().make_blocking_client();
};

TEST_F(QuotaTest, RefusesNewNamesAtLimit) {
  Request relative_create = make_create("new");
  relative_create.location.base = require_success(make_stat("/a/x/y")).handle;
  set_quota(client, "/a", {.inode_limit = 3});
  set_quota(client, "/a/x", {.inode_limit = 100});
  for (const Request& request :
       {relative_create, make_create("/a/new"), make_mkdir("/a/x/new"),
        make_symlink("target", "/a/x/y/new"), make_link("/c/outside", "/a/x/new"),
        make_rename("/c/outside", "/a/x/y/new"), make_rename("/b/p", "/a/p"),
        make_rename("/a/x/y/file", "/b/p", kExchange)}) {
    EXPECT_EQ(get_error(request), EDQUOT) << request.location.path;
  }
  require_success(make_rename("/a/x/y/file", "/a/file"));
  require_success(make_rename("/a/file", "/c/file"));
  run_quota_monitor(client);
  require_success(relative_create);
  run_quota_monitor(client);
  EXPECT_EQ(get_error(make_create("/a/new")), EDQUOT);
  for (const char* path : {"/a", "/a/x"}) remove_quota(client, path);
  require_success(make_create("/a/new"));
  EXPECT_EQ(fetch_attributes("/a/x/y").quota_flags, 0);
}

TEST_F(QuotaTest, FollowsRenamedDirectories) {
  set_quota(client, "/a/x", {.inode_limit = 2});
  require_success(make_rename("/a/x/y", "/c/y"));
  require_success(make_create("/c/y/new"));
  run_quota_monitor(client);
  require_success(make_rename("/b/p", "/a/x/p"));
  require_success(make_rename("/a/x", "/b/renamed"));
  run_quota_monitor(client);
  EXPECT_EQ(get_error(make_create("/b/renamed/p/q/new")), EDQUOT);
  EXPECT_THAT(list_quotas(client), ElementsAre(testing::Field(&QuotaStatus::path, "/b/renamed")));
}

TEST_F(QuotaTest, UnregistersRemovedRoot) {
  set_quota(client, "/b/p/q", {.inode_limit = 0});
  require_success(make_rmdir("/b/p/q"));
  EXPECT_THAT(list_quotas(client), IsEmpty());
  run_quota_monitor(client);
  EXPECT_EQ(require_success(make_quota_query({{}, "/"}, ListQuotas{})).value,
            encode(QuotaRegistry{}));
}

TEST_F(QuotaTest, RefusesOtherUsersAndOutdatedReports) {
  set_quota(client, "/", {.inode_limit = 1});
  const Handle root = require_success(make_stat("/")).handle;
  for (const MountCall& call :
       std::vector<MountCall>{SetQuota{}, RemoveQuota{}, ReportUsage{}, InheritQuotaFlag{}})
    EXPECT_EQ(get_error(drop_privileges(make_mount_request(root, call))), EPERM);
  EXPECT_EQ(get_error(make_mount_request(root, ReportUsage{})), ECANCELED);
  EXPECT_EQ(get_error(make_create("/b/p/q/new")), EDQUOT);
}

TEST_F(QuotaTest, FsckFindsAndRepairsLostRegistry) {
  set_quota(client, "/a", {.inode_limit = 3});
  const TemporaryDirectory scratch;
  const auto file = scratch.get_path() / "backup";
  create_backup(client, file);
  const auto scan_without_registry = [&](NamespaceVisitor visit) {
    verify_backup(file, [&](Table table, std::string_view key, std::string_view value) {
      if (table != Table::kDirectoryTime && key != make_quota_registry_key())
        visit(table, key, value);
    });
  };
  TreeChecker checker;
  scan_without_registry(std::bind_front(&TreeChecker::add_record, &checker));
  EXPECT_THAT(checker.find_problems(),
              ElementsAre(testing::Field(&FsckProblem::kind, ProblemKind::kUnregisteredQuota)));
  const TreeRepair repair = plan_tree_repair(scan_without_registry);
  EXPECT_EQ(
      decode_payload_record<QuotaRegistry>(repair.writes.at(make_quota_registry_key())).size(), 1);
}

// Backs the cluster up to `file`, with /top at its limit.
void fill_quota_during_faults(uint64_t seed, const std::filesystem::path& file) {
  SimulatedCluster cluster({.seed = seed, .records_history = false});
  BlockingClient client = cluster.add_client().make_blocking_client();
  std::string path = "/top";
  cluster.require_success(make_mkdir(path));
  FaultInjector faults(cluster, seed);
  for (uint32_t round = 0; round < 4; ++round) {
    faults.start_round(2 * kSecond);
    set_quota(client, "/top", {.inode_limit = 8});
    cluster.start_move(get_prefix_range(cluster.fetch_placement(path)), (seed + round) % 3);
    for (const Request& request :
         {make_mkdir("/x"), make_mkdir("/x/y"), make_rename("/x", path + "/x")})
      cluster.require_success(request);
    path += "/x/y";
    run_quota_monitor(client, 2 * kSecond);
  }
  faults.stop_faults();
  verify_cluster(cluster);
  run_quota_monitor(client);
  EXPECT_EQ(list_quotas(client).at(0).measurement.usage, (Usage{8, 8, 0}));
  EXPECT_EQ(cluster.execute_request(make_create(path + "/new")).error, EDQUOT);
  create_backup(client, file);
}

TEST(RandomQuotaTest, ConvergesAfterFaultsMovesAndRestore) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    const TemporaryDirectory scratch;
    fill_quota_during_faults(seed, scratch.get_path() / "backup");
    SimulatedCluster cluster({.records_history = false});
    BlockingClient client = cluster.add_client().make_blocking_client();
    restore_backup(client, scratch.get_path() / "backup");
    EXPECT_EQ(cluster.execute_request(make_create("/top/x/new")).error, EDQUOT);
    cluster.require_success(make_rename("/top/x/y", "/y"));
    run_quota_monitor(client);
    cluster.require_success(make_create("/top/x/new"));
  }
}

}  // namespace
}  // namespace canopy::simulation
