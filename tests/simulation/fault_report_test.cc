// What `canopy status`, `blocked` and `fsck` report about a fault.
#include "client/admin/fsck.h"
#include "client/admin/server_lifecycle.h"
#include "client/admin/status_poll.h"
#include "simulation/link_checks.h"
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

// An etcd at its space quota: reads succeed, and writes fail.
class FullStore final : public ConsensusStore {
 public:
  explicit FullStore(std::unique_ptr<ConsensusStore> store) : store_(std::move(store)) {}

  void read_value(const std::string& key,
                  std::function<void(std::optional<VersionedValue>)> callback) override {
    store_->read_value(key, std::move(callback));
  }
  void compare_and_swap(const std::string& key, int64_t /*expected_revision*/,
                        std::string /*value*/,
                        std::function<void(std::optional<SwapResult>)> callback) override {
    has_failed_write_ = true;
    store_->read_value(key, [callback](const auto& /*value*/) { callback(std::nullopt); });
  }
  bool has_failed_write() const { return has_failed_write_; }

 private:
  std::unique_ptr<ConsensusStore> store_;
  bool has_failed_write_ = false;
};

class FaultReportTest : public ScriptedTest {
 protected:
  std::string fetch_health() {
    const auto [servers, controllers] = client.fetch_process_statuses(kSecond);
    return get_health_name(assess_health(client.wait_for_cluster_map(), servers, controllers));
  }

  void stop_shard_c() {
    for (const ServerId server : {kShardC, kSpareShard})
      get_host(make_server_node(server)).set_paused(true);
  }
  void expect_growing_wait(ShardId shard) {
    const Nanoseconds start_ns = get_now_ns();
    run_for(2 * kSecond);
    while (get_now_ns() - start_ns < 100 * kSecond) {
      SCOPED_TRACE(fmt::format("elapsed_ns={}", get_now_ns() - start_ns));
      auto requests = std::get<std::vector<BlockedRequest>>(
          get_client().execute_admin_request(shard, GetBlockedRequests{}));
      // The client also looks up the placement of a stalled request.
      std::erase_if(requests, [](const auto& request) { return !is_mutation(request.operation); });
      ASSERT_EQ(requests.size(), 1);
      ASSERT_THAT(requests[0].awaited_shards, testing::Contains(kShardC));
      ASSERT_GT(requests[0].wait_ns, get_now_ns() - start_ns - 2 * kSecond);
      run_for(300 * kMillisecond);
    }
  }

  BlockingClient client = add_client().make_blocking_client();
};

TEST_F(FaultReportTest, StatusIsNotHealthyWhileEtcdRefusesWrites) {
  crash_controller(0);
  SimulatedHost& host = get_host(make_controller_node(0));
  FullStore store(get_etcd().connect_host(host));
  host.start_process([&] {
    return std::make_unique<Controller>(get_options().controller, host, host.get_network(), store);
  });
  require_success(make_create("/file"));  // The controller records its position within a minute.
  EXPECT_TRUE(run_until([&] { return store.has_failed_write(); }, 120 * kSecond));
  run_for(10 * kSecond);
  const std::string health = fetch_health();
  host.crash_process(CrashKind::kKill);
  EXPECT_NE(health, "healthy");
}

TEST_F(FaultReportTest, StatusIsNotHealthyAfterInterruptedRestart) {
  // The first step of `canopy server restart`.
  call_controller(client, SetServerMode{kShardA, ServerMode::kRestarting});
  const auto is_primary = [&] { return get_cluster_map().shards[kShardA].primary == kShardA; };
  ASSERT_TRUE(run_until([&] { return !is_primary(); }));
  run_for(BlockingClient::kProgressTimeoutNs + 10 * kSecond);
  const std::string health = fetch_health();
  EXPECT_TRUE(is_primary() || health != "healthy");
  undrain_server(client, kShardA);
  EXPECT_EQ(fetch_health(), "healthy");
}

TEST_F(FaultReportTest, BlockedRequestNamesOnlyUnreachableShard) {
  filter_shard_messages(FilterAction::kDrop, kRootShard, kShardA);
  start_request(make_chmod("/a", 0700));
  wait_for_trace_point("grant.revocation_timeout");
  // Gives kShardB a grant of "/a", which it would release at once.
  ASSERT_EQ(get_error(make_rename("/b/absent", "/a/../b/other")), ENOENT);
  const auto requests = std::get<std::vector<BlockedRequest>>(
      get_client().execute_admin_request(kRootShard, GetBlockedRequests{}));
  ASSERT_EQ(requests.size(), 1);
  ASSERT_EQ(requests[0].cause, WaitCause::kGrantRelease);
  ASSERT_THAT(requests[0].awaited_shards, testing::Contains(kShardA));
  EXPECT_THAT(requests[0].awaited_shards, ElementsAre(kShardA));
}

TEST_F(FaultReportTest, BlockedChmodNamesTheUnavailableShardThroughout) {
  stop_shard_c();
  start_request(make_chmod("/c", 0700));
  expect_growing_wait(kRootShard);
}

// After 30 s, kShardA replaces a paused member in a new epoch.
TEST_F(FaultReportTest, BlockedRenameHasAGrowingWaitAcrossEpochs) {
  require_success(make_create("/a/file"));
  cache_all_paths();
  stop_shard_c();
  start_request(make_rename("/a/file", "/c/file"));
  expect_growing_wait(kShardA);
  EXPECT_GT(get_cluster_map().shards[kShardA].epoch, 1);
}

// The poll waits for a silent server, and the handover happens meanwhile.
TEST_F(FaultReportTest, HandoverDuringAPollIsNoOutage) {
  client.wait_for_cluster_map();
  get_host(make_server_node(kSpareShard)).set_paused(true);
  run_for(3 * kSecond);
  get_scheduler().schedule_after(100 * kMillisecond, [&] {
    get_client().send_controller_request(SetServerMode{kRootShard, ServerMode::kRestarting});
  });
  const auto [servers, controllers] = fetch_settled_statuses(client, kSecond);
  const ClusterMap& map = client.wait_for_cluster_map();
  ASSERT_NE(map.shards[kRootShard].primary, kRootShard);
  EXPECT_STREQ(get_health_name(assess_health(map, servers, controllers)), "degraded");
  undrain_server(client, kRootShard);
}

TEST_F(FaultReportTest, PauseOfThePollingProcessIsNoOutage) {
  SimulatedClient& poller = add_client();
  BlockingClient polling_client = poller.make_blocking_client();
  polling_client.wait_for_cluster_map();
  get_host(make_server_node(kShardA)).set_paused(true);
  get_scheduler().schedule_after(10 * kMillisecond, [&] { poller.get_host().set_paused(true); });
  get_scheduler().schedule_after(2 * kSecond,
                                 [&] { get_host(make_server_node(kShardA)).set_paused(false); });
  get_scheduler().schedule_after(10 * kSecond, [&] { poller.get_host().set_paused(false); });
  const auto [servers, controllers] = fetch_settled_statuses(polling_client, kSecond);
  EXPECT_THAT(assess_health(polling_client.wait_for_cluster_map(), servers, controllers),
              IsEmpty());
}

TEST_F(FaultReportTest, ControllerThatWasPausedDuringARequestIsNotBlocked) {
  client.wait_for_cluster_map();
  SimulatedHost& host = get_host(make_controller_node(0));
  const EtcdSettings initial_settings = get_etcd().get_settings();
  get_etcd().get_settings() = {.minimum_delay_ns = 100 * kMillisecond,
                               .maximum_delay_ns = 100 * kMillisecond,
                               .failure_percent = 100};
  client.get_core().fetch_process_status(make_controller_node(0), kSecond,
                                         [](const auto& /*status*/) {}, {});
  run_for(10 * kMillisecond);
  host.set_paused(true);
  run_for(10 * kSecond);
  get_etcd().get_settings() = initial_settings;
  get_scheduler().schedule_after(10 * kMillisecond, [&] { host.set_paused(false); });
  const std::optional<ServerStatus> status =
      client.fetch_process_statuses(kSecond).controllers.at(0);
  EXPECT_EQ(status ? status->problem : "no answer", "");
}

TEST_F(FaultReportTest, FsckReportsTransactionThatWaitsForOverAMinute) {
  require_success(make_mkdir("/b/source"));
  move_subtree("/b/source", kShardC);
  require_success(make_create("/b/source/file"));  // Gives kShardC a grant of "/b/source".
  cache_all_paths();
  filter_shard_messages(FilterAction::kDrop, kShardB, kShardC);
  const Future<Response> rename = start_request(make_rename("/b/source", "/a/destination"));
  run_for(100 * kSecond);
  const FsckReport report = run_fsck(client);
  ASSERT_TRUE(is_blocked(rename));
  ASSERT_GT(count_records(kShardB, Table::kParked), 0);
  EXPECT_THAT(report.warnings, ElementsAre(testing::HasSubstr("has waited for")));
}

}  // namespace
}  // namespace canopy::simulation
