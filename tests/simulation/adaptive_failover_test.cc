// Failover before the failure timeout, and handover from slow servers.
#include "simulation/link_checks.h"
#include "simulation/replication_fixture.h"
#include "simulation/server_faults.h"

namespace canopy::simulation {
namespace {

using ::testing::Combine;
using ::testing::HasSubstr;
using ::testing::Values;

class AdaptiveFailoverTest : public ReplicationFixture {
 protected:
  void start_loaded_cluster() {
    start_cluster();
    start_writers(4);
    cluster->run_for(2 * kSecond);
  }
  void pause_servers(const std::vector<ServerId>& servers, Nanoseconds duration_ns) {
    for (const ServerId server : servers) set_paused(server, true);
    cluster->run_for(duration_ns);
    for (const ServerId server : servers) set_paused(server, false);
    cluster->run_for(100 * kMillisecond);
  }
  bool is_slow(ServerId server) const { return cluster->get_cluster_map().servers[server].is_slow; }
  Nanoseconds measure_wait_ns(const std::function<bool()>& condition) {
    const Nanoseconds start_ns = cluster->get_now_ns();
    while (!condition() && cluster->get_now_ns() - start_ns < 100 * kSecond)
      cluster->run_for(50 * kMillisecond);
    return cluster->get_now_ns() - start_ns;
  }
};

// The seed selects the client's source of the cluster map, which can be the silent server.
struct SilentPrimaryTest : AdaptiveFailoverTest,
                           testing::WithParamInterface<std::tuple<ServerFault, uint64_t>> {};

TEST_P(SilentPrimaryTest, WritesResumeWithin120Milliseconds) {
  options.seed = std::get<uint64_t>(GetParam());
  start_loaded_cluster();
  const auto repair_fault = inject_server_fault(*cluster, 0, std::get<ServerFault>(GetParam()));
  cluster->run_for(kSecond);
  EXPECT_LT(stop_writers(), 120 * kMillisecond);
  repair_fault();
  wait_until_restored();
  EXPECT_EQ(count_trace_points("controller.detect_false_failover"), 0);
}

INSTANTIATE_TEST_SUITE_P(, SilentPrimaryTest,
                         Combine(Values(ServerFault::kPause, ServerFault::kPowerLoss),
                                 testing::Range<uint64_t>(1, 7)));

TEST_F(AdaptiveFailoverTest, CountsFalseFailover) {
  start_loaded_cluster();
  pause_servers({0}, 120 * kMillisecond);
  EXPECT_EQ(get_entry().failover_count, 1);
  EXPECT_EQ(count_trace_points("controller.detect_false_failover"), 1);
}

TEST_F(AdaptiveFailoverTest, TimeoutRisesWithTheGapsOfTheLinkAndDecays) {
  start_loaded_cluster();
  pause_servers({0}, 50 * kMillisecond);
  pause_servers({0}, 120 * kMillisecond);
  EXPECT_EQ(get_entry().failover_count, 0);
  stop_writers();
  start_writers(1, 15 * kMillisecond);
  cluster->run_for(31 * kSecond);
  pause_servers({0}, 120 * kMillisecond);
  EXPECT_EQ(get_entry().failover_count, 1);
}

TEST_F(AdaptiveFailoverTest, IdlePrimaryHasTheFullTimeout) {
  start_loaded_cluster();
  stop_writers();
  cluster->run_for(kSecond);
  pause_servers({0}, 280 * kMillisecond);
  EXPECT_EQ(get_entry().failover_count, 0);
}

TEST_F(AdaptiveFailoverTest, PauseOfAllServersCausesNoFailover) {
  start_loaded_cluster();
  set_paused(0, true);
  set_paused(1, true);
  set_paused(2, true);
  cluster->run_for(300 * kMillisecond);
  set_paused(1, false);
  set_paused(2, false);
  pause_servers({0}, 30 * kMillisecond);
  EXPECT_EQ(get_entry().failover_count, 0);
}

TEST_F(AdaptiveFailoverTest, NoEarlyFailoverFromAServerThatHasJustTakenOver) {
  start_loaded_cluster();
  cluster->crash_server(0);
  cluster->run_for(300 * kMillisecond);
  cluster->restart_server(0);
  cluster->run_for(400 * kMillisecond);
  ASSERT_NE(get_entry().primary, 0);
  pause_servers({get_entry().primary}, 250 * kMillisecond);
  EXPECT_GT(count_trace_points("replication.suspect_busy_primary"), 0);
  EXPECT_EQ(get_entry().failover_count, 1);
}

TEST_F(AdaptiveFailoverTest, FailureOfAnotherServerDelaysNoEarlyFailover) {
  options.server_count = 6;
  start_loaded_cluster();
  cluster->crash_server(3);
  cluster->run_for(kSecond);
  cluster->crash_server(0, CrashKind::kPowerLoss);
  cluster->run_for(kSecond);
  EXPECT_LT(stop_writers(), 120 * kMillisecond);
  for (const ServerId server : {0, 3}) cluster->restart_server(server);
}

TEST_F(AdaptiveFailoverTest, FalseFailoverOfAnotherServerDelaysEarlyFailover) {
  options.server_count = 6;
  start_loaded_cluster();
  pause_servers({3}, 600 * kMillisecond);
  ASSERT_EQ(cluster->get_cluster_map().shards[3].failover_count, 1);
  pause_servers({0}, 140 * kMillisecond);
  EXPECT_GT(count_trace_points("replication.suspect_busy_primary"), 0);
  EXPECT_EQ(get_entry().failover_count, 0);
}

// The argument is the number of requests that wait for the primary.
struct IdlePrimaryTest : AdaptiveFailoverTest, testing::WithParamInterface<int> {};

TEST_P(IdlePrimaryTest, FailsOverEarlyOnlyIfManyRequestsWait) {
  start_cluster();
  cluster->require_success(make_create("/first"));
  cluster->run_for(2 * kSecond);
  set_paused(0, true);
  for (int index = 0; index < GetParam(); ++index)
    start_request(make_create(fmt::format("/{}", index)));
  cluster->run_for(160 * kMillisecond);
  EXPECT_EQ(get_entry().failover_count, GetParam() > 1);
  cluster->run_for(120 * kMillisecond);
  set_paused(0, false);
  cluster->run_for(kSecond);
  EXPECT_EQ(get_entry().failover_count, GetParam() > 1);
}

INSTANTIATE_TEST_SUITE_P(, IdlePrimaryTest, Values(1, 200));

TEST_F(AdaptiveFailoverTest, SwitchDisablesEarlyFailoverAndHandover) {
  options.controller.is_failover_adaptive = false;
  start_loaded_cluster();
  pause_servers({0}, 250 * kMillisecond);
  const auto repair_fault = inject_server_fault(*cluster, 0, ServerFault::kSlowNetwork);
  cluster->run_for(3 * kSecond);
  repair_fault();
  EXPECT_EQ(get_entry().epoch, 1);
}

struct SuccessorTest : AdaptiveFailoverTest, testing::WithParamInterface<ServerId> {};

TEST_P(SuccessorTest, FailoverAvoidsTheLoadedBackup) {
  start_cluster();
  cluster->require_success(make_mkdir("/loaded"));
  cluster->move_subtree("/loaded", GetParam());
  for (int index = 0; index < 4000; ++index) {
    start_request(make_create(fmt::format("/loaded/{}", index)));
    cluster->run_for(500 * kMicrosecond);
  }
  cluster->crash_server(0);
  wait_until([&] { return get_entry().primary != 0; });
  EXPECT_EQ(get_entry().primary, 3 - GetParam());
  cluster->restart_server(0);
}

INSTANTIATE_TEST_SUITE_P(, SuccessorTest, Values(1, 2));

struct SlowServerTest : AdaptiveFailoverTest, testing::WithParamInterface<ServerFault> {
  SlowServerTest() {
    options.controller_count = 3;
    options.controller.slow_backoff_ns = 3 * kSecond;
  }
};

TEST_P(SlowServerTest, LosesItsShardUntilItHasRecovered) {
  start_loaded_cluster();
  const auto repair_fault = inject_server_fault(*cluster, 0, GetParam());
  cluster->run_for(2200 * kMillisecond);
  EXPECT_NE(get_entry().primary, 0);
  const Epoch epoch = get_entry().epoch;
  stop_writers();
  start_writers(4);
  cluster->run_for(10 * kSecond);
  EXPECT_EQ(get_entry().epoch, epoch);
  EXPECT_LT(stop_writers(), 10 * kMillisecond);

  repair_fault();
  EXPECT_THAT(list_findings(*cluster, cluster->add_client()),
              testing::ElementsAre(HasSubstr("server 0 is slow")));
  start_writers(4);
  const Nanoseconds delay_ns = measure_wait_ns([&] { return get_entry().primary == 0; });
  EXPECT_GT(delay_ns, kSecond);
  EXPECT_LT(delay_ns, 6 * kSecond);
}

TEST_P(SlowServerTest, NothingMovesIfAllServersAreEquallySlow) {
  start_loaded_cluster();
  std::vector<std::function<void()>> repair_functions;
  for (const ServerId server : {0, 1, 2})
    repair_functions.push_back(inject_server_fault(*cluster, server, GetParam()));
  cluster->run_for(7 * kSecond);
  for (const auto& repair_fault : repair_functions) repair_fault();
  for (const ShardEntry& entry : cluster->get_cluster_map().shards) EXPECT_EQ(entry.epoch, 1);
  EXPECT_EQ(count_trace_points("controller.mark_slow_server"), 0);
}

INSTANTIATE_TEST_SUITE_P(, SlowServerTest,
                         Values(ServerFault::kRepeatedPauses, ServerFault::kSlowDisk,
                                ServerFault::kSlowNetwork));

TEST_F(AdaptiveFailoverTest, BackoffDoublesWithEachRelapseAndEndsWithRestart) {
  options.controller.slow_backoff_ns = 2 * kSecond;
  start_loaded_cluster();
  const auto slow_down_until_marked = [&] {
    const auto repair_fault = inject_server_fault(*cluster, 0, ServerFault::kSlowNetwork);
    EXPECT_LT(measure_wait_ns([&] { return is_slow(0); }), 3 * kSecond);
    repair_fault();
  };
  for (const Nanoseconds backoff_ns : {2 * kSecond, 4 * kSecond, 8 * kSecond}) {
    slow_down_until_marked();
    const Nanoseconds delay_ns = measure_wait_ns([&] { return !is_slow(0); });
    EXPECT_GE(delay_ns, backoff_ns);
    EXPECT_LT(delay_ns, backoff_ns + 2 * kSecond);
    wait_until_restored();
  }
  slow_down_until_marked();
  cluster->crash_server(0);
  cluster->restart_server(0);
  EXPECT_LT(measure_wait_ns([&] { return get_entry().primary == 0 && !is_slow(0); }), 2 * kSecond);
}

class SlowBackoffTest : public AdaptiveFailoverTest {
 protected:
  void slow_down_network(Nanoseconds duration_ns) {
    const auto repair_fault = inject_server_fault(*cluster, 0, ServerFault::kSlowNetwork);
    cluster->run_for(duration_ns);
    repair_fault();
  }
  void start_light_load() {
    start_cluster();
    start_writers(3, 30 * kMillisecond);
    cluster->run_for(2 * kSecond);
  }
};

TEST_F(SlowBackoffTest, TransientLatencyDoesNotRestartBackoff) {
  start_light_load();
  slow_down_network(2 * kSecond);
  cluster->run_for(18 * kSecond);
  slow_down_network(2 * kSecond);
  ASSERT_TRUE(is_slow(0));
  EXPECT_LT(measure_wait_ns([&] { return !is_slow(0); }), 12 * kSecond);
}

TEST_F(SlowBackoffTest, LastingLatencyExtendsBackoff) {
  start_light_load();
  slow_down_network(45 * kSecond);
  EXPECT_TRUE(is_slow(0));
  EXPECT_EQ(count_trace_points("controller.mark_slow_server"), 1);
}

TEST_F(SlowBackoffTest, LatencyLongAfterBackoffIsNoRelapse) {
  options.controller.slow_backoff_ns = 3 * kSecond;
  start_light_load();
  for (int count = 0; count < 3; ++count) {
    slow_down_network(2 * kSecond);
    ASSERT_TRUE(is_slow(0));
    EXPECT_LT(measure_wait_ns([&] { return !is_slow(0); }), 5 * kSecond);
    cluster->run_for(10 * kSecond);
  }
}

TEST_F(SlowBackoffTest, FailoversLongAfterBackoffAreRelapse) {
  options.controller.slow_backoff_ns = 3 * kSecond;
  start_cluster();
  for (const Nanoseconds backoff_ns : {3 * kSecond, 6 * kSecond}) {
    pause_servers({0}, kSecond);
    cluster->run_for(2 * kSecond);
    pause_servers({0}, kSecond);
    EXPECT_GT(measure_wait_ns([&] { return !is_slow(0); }), backoff_ns - kSecond);
    cluster->run_for(20 * kSecond);
  }
}

TEST_F(AdaptiveFailoverTest, AtMostOneServerInEightIsSlow) {
  options.server_count = 8;
  options.controller.slow_backoff_ns = 5 * kSecond;
  start_cluster();
  for (int count = 0; count < 2; ++count) {
    pause_servers({0, 4}, 600 * kMillisecond);
    cluster->run_for(kSecond);
  }
  EXPECT_NE(is_slow(0), is_slow(4));
}

}  // namespace
}  // namespace canopy::simulation
