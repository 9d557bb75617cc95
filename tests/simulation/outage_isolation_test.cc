// An unavailable shard must block only the operations that need it.
#include "client/request_tracker.h"
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

// Without a controller, the shards of `servers` do not fail over.
void start_outage(SimulatedCluster& cluster, const std::vector<ServerId>& servers,
                  Nanoseconds duration_ns = 10 * kSecond, CrashKind kind = CrashKind::kKill) {
  cluster.crash_controller(0);
  for (const ServerId server : servers) cluster.crash_server(server, kind);
  if (duration_ns > 0) cluster.run_for(duration_ns);
}

bool is_answered(SimulatedCluster& cluster, const Future<Response>& call) {
  return cluster.run_until([&] { return call->has_value(); }, 3 * kSecond);
}

class OutageIsolationTest : public ScriptedTest {
 protected:
  OutageIsolationTest()
      : ScriptedTest([] {
          ClusterOptions options = make_scripted_options();
          options.records_history = false;
          return options;
        }()) {}

  // Returns a client that predicts the placement of the previous "/c", whose shard is down.
  SimulatedClient& reuse_name_and_start_outage(Nanoseconds duration_ns = 10 * kSecond,
                                               CrashKind kind = CrashKind::kKill) {
    require_success(make_rename("/c", "/previous"));
    require_success(make_mkdir("/c"));
    require_success(make_create("/c/file"));
    EXPECT_THAT(fetch_owners(fetch_subtree_range("/c")), ElementsAre(kRootShard));
    SimulatedClient& client = add_client();
    EXPECT_EQ(client.execute_request(make_stat("/a")).error, 0);
    start_outage(*this, {kShardC}, duration_ns, kind);
    return client;
  }

  // The rename follows the crash of its destination shard by `delay_ns`.
  bool is_source_listed_after_early_rename(CrashKind kind, Nanoseconds delay_ns = kMillisecond) {
    require_success(make_create("/a/file"));
    require_success(make_rename("/a/file", "/c/file"));
    require_success(make_rename("/c/file", "/a/file"));
    cache_all_paths();
    start_outage(*this, {kShardC}, delay_ns, kind);
    EXPECT_TRUE(is_blocked(start_request(make_rename("/a/file", "/c/file"))));
    return is_answered(*this, start_request(make_request(Operation::kReaddir, "/a")));
  }
};

TEST_F(OutageIsolationTest, RenameToTheShardDoesNotBlockItsSourceDirectory) {
  require_success(make_create("/a/file"));
  cache_all_paths();
  start_outage(*this, {kShardC});
  const Request listing = make_request(Operation::kReaddir, "/a");
  require_success(listing);
  const Future<Response> rename = start_request(make_rename("/a/file", "/c/file"));
  ASSERT_TRUE(is_blocked(rename));
  EXPECT_TRUE(is_answered(*this, start_request(listing)));
  restart_controller(0);
  EXPECT_EQ(wait_for_error(rename), 0);
}

TEST_F(OutageIsolationTest, RenameToAnIdleShardWhoseDisksHangDoesNotBlockItsSourceDirectory) {
  require_success(make_create("/a/file"));
  cache_all_paths();
  const ClusterMap map = get_cluster_map();
  std::vector<ServerId> stalled_servers = map.shards[kShardC].members;
  std::erase_if(stalled_servers, [&](ServerId server) {
    return std::ranges::count(map.shards[kShardA].members, server) > 0;
  });
  ASSERT_EQ(stalled_servers.size(), 2);
  for (const ServerId server : stalled_servers) set_disk_stalled(server, true);
  run_for(10 * kSecond);
  EXPECT_TRUE(is_blocked(start_request(make_rename("/a/file", "/c/file"))));
  EXPECT_TRUE(is_answered(*this, start_request(make_request(Operation::kReaddir, "/a"))));
  for (const ServerId server : stalled_servers) set_disk_stalled(server, false);
}

TEST_F(OutageIsolationTest, RenameAtTheStartOfTheOutageDoesNotBlockItsSourceDirectory) {
  EXPECT_TRUE(is_source_listed_after_early_rename(CrashKind::kKill, 0));
}

TEST_F(OutageIsolationTest, RenameJustAfterACrashDoesNotBlockItsSourceDirectory) {
  EXPECT_TRUE(is_source_listed_after_early_rename(CrashKind::kKill));
}

TEST_F(OutageIsolationTest, RenameJustAfterAPowerLossDoesNotBlockItsSourceDirectory) {
  const bool is_listed = is_source_listed_after_early_rename(CrashKind::kPowerLoss);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(is_listed));
}

TEST_F(OutageIsolationTest, NewDirectoryDoesNotNeedTheShardOfItsNamesPreviousDirectory) {
  SimulatedClient& client = reuse_name_and_start_outage();
  const Future<Response> stat = client.start_request(make_stat("/c/file"));
  const Future<Response> create = client.start_request(make_create("/c/early"));
  run_for(20 * kSecond);
  EXPECT_TRUE(stat->has_value());
  EXPECT_TRUE(is_answered(*this, client.start_request(make_create("/c/late"))));
  EXPECT_TRUE(create->has_value());
}

TEST_F(OutageIsolationTest, ResetBetweenServersDoesNotDelayFirstWrites) {
  // Otherwise the resets at both backups can cause a failover, which ends the refusals by itself.
  for (uint32_t index = 0; index < get_options().controller_count; ++index) crash_controller(index);
  for (const ServerId server : {kRootShard, kShardB, kShardC, kSpareShard})
    filter_shard_messages(FilterAction::kDrop, server, kShardA);
  for (int index = 0; index < 20; ++index) add_client().start_request(make_stat("/a/absent"));
  run_for(20 * kMillisecond);
  release_messages();
  run_for(5 * kSecond);
  for (int index = 0; index < 40; ++index) {
    SimulatedClient& client = add_client();
    ASSERT_EQ(client.execute_request(make_stat("/")).error, 0);
    const Nanoseconds start_ns = get_now_ns();
    ASSERT_EQ(client.execute_request(make_create(fmt::format("/a/{}", index))).error, 0);
    EXPECT_LT(get_now_ns() - start_ns, 100 * kMillisecond) << "index=" << index;
  }
  EXPECT_GT(get_trace_point_count("transaction.refused_forwarding"), 0);
  EXPECT_LT(get_trace_point_count("transaction.refused_forwarding"), get_server_count());
}

TEST_F(OutageIsolationTest, CreateBelowAReusedNameSurvivesAnUnnoticedPowerLoss) {
  SimulatedClient& client = reuse_name_and_start_outage(kMillisecond, CrashKind::kPowerLoss);
  const Future<Response> create = client.start_request(make_create("/c/early"));
  run_for(20 * kSecond);
  EXPECT_KNOWN_BUG(EXPECT_TRUE(create->has_value()));
}

TEST_F(OutageIsolationTest, ReadBelowAReusedNameLooksUpItsPlacement) {
  const Future<Response> stat = reuse_name_and_start_outage().start_request(make_stat("/c/file"));
  ASSERT_TRUE(run_until([&] { return stat->has_value(); }, 20 * kSecond));
  EXPECT_EQ(wait_for_error(stat), 0);
}

TEST_F(OutageIsolationTest, ReadWithAbsentParentsBelowAReusedNameLooksUpItsPlacement) {
  const Future<Response> stat =
      reuse_name_and_start_outage().start_request(make_stat("/c/absent/absent/file"));
  ASSERT_TRUE(run_until([&] { return stat->has_value(); }, 20 * kSecond));
  EXPECT_EQ(wait_for_error(stat), ENOENT);
}

TEST_F(OutageIsolationTest, ReadsOnAllRequestStreamsBelowAReusedNameLookUpTheirPlacement) {
  SimulatedClient& client = reuse_name_and_start_outage();
  Future<Response> stat;
  for (size_t index = 0; index < RequestTracker::kMaxRequestStreamCount; ++index)
    stat = client.start_request(make_stat("/c/file"));
  ASSERT_TRUE(run_until([&] { return stat->has_value(); }, 20 * kSecond));
  EXPECT_EQ(wait_for_error(stat), 0);
}

TEST_F(OutageIsolationTest, WaitingListingsDoNotBlockOtherReadsOfTheirProcess) {
  constexpr int kDirectoryCount = 70;
  require_success(make_create("/a/file"));
  for (int index = 0; index < kDirectoryCount; ++index) {
    require_success(make_mkdir(fmt::format("/a/{}", index)));
    split_directory(fmt::format("/a/{}", index), {kShardA, kShardC});
  }
  require_success(make_mkdir("/a/healthy"));
  split_directory("/a/healthy", {kShardA, kShardB});
  const Request listing = make_request(Operation::kReaddir, "/a/healthy");
  require_success(listing);
  refresh_hints("/a/file");
  start_outage(*this, {kShardC});
  const Request read = make_request(Operation::kListXattr, "/a/file");
  ASSERT_TRUE(is_answered(*this, start_request(read)));
  for (int index = 0; index < kDirectoryCount; ++index)
    start_request(make_request(Operation::kReaddir, fmt::format("/a/{}", index)));
  run_for(100 * kMillisecond);
  EXPECT_TRUE(is_answered(*this, start_request(read)));
  EXPECT_TRUE(is_answered(*this, start_request(listing)));
  const auto requests = std::get<std::vector<BlockedRequest>>(
      get_client().execute_admin_request(kShardA, GetBlockedRequests{}));
  ASSERT_THAT(requests, testing::Not(IsEmpty()));
  for (const BlockedRequest& request : requests)
    EXPECT_THAT(request.awaited_shards, ElementsAre(kShardC));
}

// Starts a burst after `inject_fault`. Returns the number of its creates that have not succeeded
// 20 s later.
int count_blocked_creates(const std::function<void(SimulatedCluster&)>& inject_fault) {
  SimulatedCluster cluster({.server_count = 9, .records_history = false});
  cluster.require_success(make_mkdir("/job"));
  cluster.run_for(2 * kSecond);
  inject_fault(cluster);
  cluster.require_success(make_create("/job/first"));
  constexpr int kCreateCount = 200;
  int success_count = 0;
  for (int index = 0; index < kCreateCount; ++index) {
    cluster.get_client().submit_request(
        make_create(fmt::format("/job/{}", index)),
        [&](const Response& response) { success_count += response.error == 0; }, index);
    cluster.run_for(20 * kMicrosecond);
  }
  cluster.run_for(20 * kSecond);
  EXPECT_GT(cluster.get_trace_point_count("balancer.split_by_burst"), 0);
  return kCreateCount - success_count;
}

// The burst starts `delay_ns` after three shards have failed. A split takes six of the eight peers.
int count_blocked_creates(Nanoseconds delay_ns, CrashKind kind = CrashKind::kKill) {
  return count_blocked_creates([&](SimulatedCluster& cluster) {
    start_outage(cluster, {2, 5, 8}, delay_ns, kind);
  });
}

// The burst starts `delay_ns` after the disks of all servers without a replica of shard 0 hang.
int count_creates_blocked_by_disks(Nanoseconds delay_ns) {
  return count_blocked_creates([&](SimulatedCluster& cluster) {
    const std::vector<ServerId> members = cluster.get_cluster_map().shards[0].members;
    for (ServerId server = 0; server < cluster.get_server_count(); ++server)
      cluster.set_disk_stalled(server, std::ranges::count(members, server) == 0);
    cluster.run_for(delay_ns);
  });
}

TEST(BurstDuringOutageTest, ExportsNothingToAShardWhoseCommitsHaveStalled) {
  // An idle shard logs its clocks every 30 s.
  EXPECT_EQ(count_creates_blocked_by_disks(35 * kSecond), 0);
}

TEST(BurstDuringOutageTest, ExportsNothingToAnIdleShardWhoseDisksHang) {
  const int blocked_count = count_creates_blocked_by_disks(10 * kSecond);
  EXPECT_KNOWN_BUG(EXPECT_EQ(blocked_count, 0));
}

TEST(BurstDuringOutageTest, ExportsNothingToASilentShard) {
  EXPECT_EQ(count_blocked_creates(10 * kSecond), 0);
  EXPECT_EQ(count_blocked_creates(10 * kSecond, CrashKind::kPowerLoss), 0);
}

TEST(BurstDuringOutageTest, ExportsNothingToAShardThatHasJustFailed) {
  EXPECT_EQ(count_blocked_creates(10 * kMillisecond), 0);
}

TEST(BurstDuringOutageTest, ExportsNothingToAShardThatHasJustLostPower) {
  const int blocked_count = count_blocked_creates(10 * kMillisecond, CrashKind::kPowerLoss);
  EXPECT_KNOWN_BUG(EXPECT_EQ(blocked_count, 0));
}

TEST_F(OutageIsolationTest, ReadThroughASymlinkLeavesNoDependencyOnItsShard) {
  require_success(make_create("/a/file"));
  require_success(make_link("/a/file", "/a/link"));
  require_success(make_symlink("/a/file", "/c/input"));
  require_success(make_request(Operation::kStat, "/c/input", kFollowSymlink));
  run_for(kSecond);
  start_outage(*this, {kShardC});
  EXPECT_TRUE(is_answered(*this, start_request(make_unlink("/a/file"))));
}

TEST_F(OutageIsolationTest, LargeRequestsToTheShardDoNotBlockOthersOfTheirProcess) {
  require_success(make_create("/a/file"));
  for (const char* path : {"/a/file", "/c/absent"}) refresh_hints(path);
  start_outage(*this, {kShardC});
  for (int index = 0; index < 600; ++index) start_request(make_set_xattr("/c/absent", 60'000));
  EXPECT_TRUE(is_answered(*this, start_request(make_set_xattr("/a/file", 60'000))));
}

}  // namespace
}  // namespace canopy::simulation
