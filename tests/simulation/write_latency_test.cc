// The latency of writes in bursts and after short faults. All times are simulated.
#include "simulation/machine_profile.h"
#include "simulation/replication_fixture.h"
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kMaxWriteLatencyNs = 300 * kMillisecond;
constexpr int kBurstWriteCount = 12'000;  // In one second.
constexpr int kCpuCostFactor = 40;        // One server then handles 2,500 requests/s.

class BurstLatencyTest : public testing::Test, public ScriptedCluster {
 protected:
  BurstLatencyTest()
      : ScriptedCluster({.server_count = 8,
                         .records_history = false,
                         .server_cpu = list_machine_profiles().at("data-center").server_cpu}) {
    require_success(make_mkdir("/empty"));
    require_success(make_mkdir("/job"));
  }

  // Also requires that a burst of creates in an empty directory meets the bound.
  void slow_down_servers() {
    for (ServerId server = 0; server < get_server_count(); ++server)
      get_host(make_server_node(server)).set_cpu_cost_factor(kCpuCostFactor);
    ASSERT_LT(measure_max_latency_ns("/empty", make_create), kMaxWriteLatencyNs);
  }

  // Runs a burst of the requests that `make_write` returns for new paths in `directory`.
  Nanoseconds measure_max_latency_ns(const std::string& directory,
                                     const std::function<Request(const std::string&)>& make_write) {
    run_for(2 * kSecond);
    Nanoseconds max_latency_ns = 0;
    int response_count = 0;
    for (int index = 0; index < kBurstWriteCount; ++index) {
      const auto record_response = [&, start_ns = get_now_ns()](const Response& response) {
        EXPECT_EQ(response.error, 0);
        max_latency_ns = std::max(max_latency_ns, get_now_ns() - start_ns);
        ++response_count;
      };
      get_client().submit_request(make_write(fmt::format("{}/new-{}", directory, index)),
                                  record_response, index % 200);
      run_for(kSecond / kBurstWriteCount);
    }
    EXPECT_TRUE(run_until([&] { return response_count == kBurstWriteCount; }));
    RecordProperty("max_latency_ms", static_cast<int>(max_latency_ns / kMillisecond));
    return max_latency_ns;
  }
};

TEST_F(BurstLatencyTest, HardLinksToFourInodesMeetBound) {
  create_files("/job/source-", 4);
  ASSERT_NO_FATAL_FAILURE(slow_down_servers());
  int index = 0;
  const Nanoseconds latency_ns = measure_max_latency_ns("/job", [&](const std::string& path) {
    return make_link(fmt::format("/job/source-{}", index++ % 4), path);
  });
  EXPECT_KNOWN_BUG(EXPECT_LT(latency_ns, kMaxWriteLatencyNs));
}

TEST_F(BurstLatencyTest, CreatesInPopulatedDirectoryMeetBound) {
  get_client().execute_admin_request(kRootShard, SetBalancerPaused{true});
  // Fewer than BalancerSettings::max_range_record_count, so the directory stays on one shard.
  create_files("/job/" + std::string(100, 'x'), 20'000);
  run_for(2 * kSecond);
  get_client().execute_admin_request(kRootShard, SetBalancerPaused{false});
  ASSERT_NO_FATAL_FAILURE(slow_down_servers());
  ASSERT_EQ(fetch_owners(fetch_subtree_range("/job")).size(), 1);
  const Nanoseconds latency_ns = measure_max_latency_ns("/job", make_create);
  EXPECT_LT(latency_ns, kMaxWriteLatencyNs);
}

class TreeBurstLatencyTest : public BurstLatencyTest {
 protected:
  Nanoseconds measure_tree_latency_ns(int directory_count, int files_per_directory) {
    get_client().execute_admin_request(kRootShard, SetBalancerPaused{true});
    const std::string prefix = "/job/" + std::string(100, 'x');
    std::vector<Request> requests(directory_count);
    for (int index = 0; index < directory_count; ++index)
      requests[index] = make_mkdir(fmt::format("{}{}", prefix, index));
    require_all_successes(requests);
    for (int index = 0; index < directory_count && files_per_directory > 0; ++index)
      create_files(fmt::format("{}{}/{}", prefix, index, std::string(100, 'x')),
                   files_per_directory);
    run_for(2 * kSecond);
    get_client().execute_admin_request(kRootShard, SetBalancerPaused{false});
    slow_down_servers();
    EXPECT_EQ(fetch_owners(fetch_subtree_range("/job")).size(), 1);
    int index = 0;
    return measure_max_latency_ns("/job", [&](const std::string& path) {
      return make_create(
          fmt::format("{}{}/{}", prefix, index++ % directory_count, get_final_name(path)));
    });
  }
};

TEST_F(TreeBurstLatencyTest, CreatesAmongManyFilesMeetBound) {
  EXPECT_LT(measure_tree_latency_ns(200, 100), kMaxWriteLatencyNs);
}

TEST_F(TreeBurstLatencyTest, CreatesAmongManyDirectoriesMeetBound) {
  EXPECT_LT(measure_tree_latency_ns(20'000, 0), kMaxWriteLatencyNs);
}

TEST_F(TreeBurstLatencyTest, CreatesAmongManyPopulatedDirectoriesMeetBound) {
  EXPECT_LT(measure_tree_latency_ns(4'000, 4), kMaxWriteLatencyNs);
}

TEST_F(BurstLatencyTest, PowerLossOfOwnerMeetsBound) {
  ASSERT_NO_FATAL_FAILURE(slow_down_servers());
  const ShardId owner = *fetch_owners(fetch_subtree_range("/job")).begin();
  int index = 0;
  const Nanoseconds latency_ns = measure_max_latency_ns("/job", [&](const std::string& path) {
    if (++index == kBurstWriteCount * 3 / 100)  // 30 ms after the start.
      crash_server(get_cluster_map().shards[owner].primary, CrashKind::kPowerLoss);
    return make_create(path);
  });
  EXPECT_LT(latency_ns, kMaxWriteLatencyNs);
}

TEST_F(BurstLatencyTest, PowerLossOfIdleOwnerMeetsBound) {
  const ShardId owner = *fetch_owners(fetch_subtree_range("/job")).begin();
  int index = 0;
  const Nanoseconds latency_ns = measure_max_latency_ns("/job", [&](const std::string& path) {
    if (++index == 1) crash_server(get_cluster_map().shards[owner].primary, CrashKind::kPowerLoss);
    return make_create(path);
  });
  EXPECT_LT(latency_ns, kMaxWriteLatencyNs);
}

TEST_F(BurstLatencyTest, PowerLossOfSuccessorMeetsBound) {
  const ShardId owner = *fetch_owners(fetch_subtree_range("/job")).begin();
  const ServerId first_primary = get_cluster_map().shards[owner].primary;
  get_client().execute_admin_request(owner, SetBalancerPaused{true});
  int index = 0;
  const Nanoseconds latency_ns = measure_max_latency_ns("/job", [&](const std::string& path) {
    if (++index == 1) crash_server(first_primary);
    if (index == kBurstWriteCount / 20) restart_server(first_primary);
    if (index == kBurstWriteCount / 3)
      crash_server(get_cluster_map().shards[owner].primary, CrashKind::kPowerLoss);
    return make_create(path);
  });
  EXPECT_KNOWN_BUG(EXPECT_LT(latency_ns, kMaxWriteLatencyNs));
}

// As in `canopy_simulator --congested`: a server receives 1.3 MB/s, and records have 10 kB.
class SlowLinkLatencyTest : public testing::Test, public ScriptedCluster {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.server_count = 5, .records_history = false};
    options.server.replication.fragment_bytes = 200;
    options.server_cpu.message_ns = 150 * kMicrosecond;
    options.server.balancer.burst_write_count = 8;  // Such a server runs 26 writes in its window.
    return options;
  }

  SlowLinkLatencyTest() : ScriptedCluster(make_options()) {
    require_success(make_mkdir("/small"));
    require_success(make_mkdir("/large"));
    for (int index = 0; index < 200; ++index) {
      const std::string path = fmt::format("/large/{}", index);
      require_success(make_create(path));
      require_success(make_set_xattr(path, 10'000));
    }
    run_for(2 * kSecond);
  }

  // 64 clients create a file at once, and then one does every 10 ms.
  Nanoseconds measure_max_latency_ns(const std::string& directory) {
    constexpr int kClientCount = 64;
    constexpr int kWriteCount = 160;
    Nanoseconds max_latency_ns = 0;
    int response_count = 0;
    for (int index = 0; index < kWriteCount; ++index) {
      const auto record_response = [&, start_ns = get_now_ns()](const Response& response) {
        EXPECT_EQ(response.error, 0);
        max_latency_ns = std::max(max_latency_ns, get_now_ns() - start_ns);
        ++response_count;
      };
      get_client().submit_request(make_create(fmt::format("{}/new-{}", directory, index)),
                                  record_response, index % kClientCount);
      if (index >= kClientCount) run_for(10 * kMillisecond);
    }
    EXPECT_TRUE(run_until([&] { return response_count == kWriteCount; }));
    return max_latency_ns;
  }
  uint64_t count_burst_splits() const { return get_trace_point_count("balancer.split_by_burst"); }
};

TEST_F(SlowLinkLatencyTest, BurstSplitsSmallRecords) {
  EXPECT_LT(measure_max_latency_ns("/small"), kMaxWriteLatencyNs);
  EXPECT_GT(count_burst_splits(), 0);
}

TEST_F(SlowLinkLatencyTest, BurstDoesNotSplitLargeRecords) {
  EXPECT_LT(measure_max_latency_ns("/large"), kMaxWriteLatencyNs);
  EXPECT_EQ(count_burst_splits(), 0);
}

TEST_F(SlowLinkLatencyTest, WritesMeetBoundDuringMoveOfLargeRecords) {
  start_move(fetch_subtree_range("/large"), kSpareShard);
  const Nanoseconds latency_ns = measure_max_latency_ns("/large");
  EXPECT_LT(latency_ns, kMaxWriteLatencyNs);
}

class WritePauseLatencyTest : public ScriptedTest {
 protected:
  // A listing pauses the writes to /a, and then waits for kShardC until the pause has timed out.
  // Returns the longest latency of the creates that start with the pause.
  Nanoseconds measure_max_latency_ns(const std::function<void()>& before_timeout) {
    split_directory("/a", {kShardA, kShardB, kShardC});
    create_files("/a/old-", 30);
    start_request(make_request(Operation::kReaddir, "/a"));
    for (int index = 0; get_trace_point_count("probe.paused_writes") == 0; ++index) {
      start_request(make_create(fmt::format("/a/racing-{}", index)));
      start_request(make_request(Operation::kReaddir, "/a"));
      run_for(100 * kMicrosecond);
    }
    hold_shard_messages(kShardC, kShardA);
    run_for(kMillisecond);
    Nanoseconds max_latency_ns = 0;
    constexpr int kWriteCount = 30;
    int response_count = 0;
    for (int index = 0; index < kWriteCount; ++index) {
      get_client().submit_request(make_create(fmt::format("/a/new-{}", index)),
                                  [&, start_ns = get_now_ns()](const Response&) {
                                    max_latency_ns = get_now_ns() - start_ns;
                                    ++response_count;
                                  });
    }
    run_for(200 * kMillisecond);
    before_timeout();
    EXPECT_TRUE(run_until([&] { return response_count == kWriteCount; }));
    EXPECT_GT(max_latency_ns, 200 * kMillisecond);
    return max_latency_ns;
  }
};

TEST_F(WritePauseLatencyTest, StalledListingMeetsBound) {
  EXPECT_LT(measure_max_latency_ns([] {}), kMaxWriteLatencyNs);
}

TEST_F(WritePauseLatencyTest, StalledListingAndStalledBackupMeetBound) {
  const Nanoseconds latency_ns = measure_max_latency_ns([&] {
    get_client().execute_admin_request(kShardB, OpenCut{1, /*holds_replies=*/true});
  });
  EXPECT_LT(latency_ns, kMaxWriteLatencyNs);
}

class RetransmissionLatencyTest : public ScriptedTest {
 protected:
  // Drops the messages from kShardA to `destination`, which block the request that `make_request`
  // returns. Returns the time from a later connection reset to the response.
  Nanoseconds measure_recovery_ns(ShardId destination, int min_outage_seconds,
                                  const std::function<Request(int)>& make_request) {
    Nanoseconds max_delay_ns = 0;
    // A retransmission can follow the end of one outage by coincidence, but not of both.
    for (const int outage_seconds : {min_outage_seconds, min_outage_seconds + 1}) {
      const Request request = make_request(outage_seconds);
      filter_shard_messages(FilterAction::kDrop, kShardA, destination);
      const Future<Response> response = start_request(request);
      run_for(outage_seconds * kSecond);
      EXPECT_TRUE(is_blocked(response));
      release_messages();
      get_host(make_server_node(kShardA)).get_network().reset_connections([=](NodeId peer) {
        return peer == make_server_node(destination);
      });
      const Nanoseconds start_ns = get_now_ns();
      EXPECT_EQ(wait_for_error(response), 0);
      max_delay_ns = std::max(max_delay_ns, get_now_ns() - start_ns);
    }
    return max_delay_ns;
  }
};

TEST_F(RetransmissionLatencyTest, ConnectionResetRestartsBackoffOfGrantRequest) {
  const auto make_request = [&](int outage_seconds) {
    require_success(make_chmod("/a", 0700 + outage_seconds));  // Revokes the grant of kShardA.
    return make_create(fmt::format("/a/{}", outage_seconds));
  };
  EXPECT_LT(measure_recovery_ns(kRootShard, 20, make_request), kMaxWriteLatencyNs);
}

TEST_F(RetransmissionLatencyTest, ConnectionResetRestartsBackoffOfProbe) {
  require_success(make_mkdir("/a/divided"));
  split_directory("/a/divided", {kShardA, kShardB});
  refresh_hints("/a/divided");
  EXPECT_LT(measure_recovery_ns(kShardB, 6, [](int) { return make_stat("/a/divided"); }),
            kMaxWriteLatencyNs);
}

class ProbeBacklogTest : public ScriptedTest {
 protected:
  static constexpr uint64_t kCallCount = 200;

  // Links in kShardA to inodes in kShardB, so that each stat needs a probe of its own.
  ProbeBacklogTest() {
    create_files("/b/", kCallCount);
    for (uint64_t index = 0; index < kCallCount; ++index)
      require_success(make_link(fmt::format("/b/{}", index), fmt::format("/a/{}", index)));
  }
  void start_calls() {
    for (uint64_t index = 0; index < kCallCount; ++index)
      responses_.push_back(start_request(make_stat(fmt::format("/a/{}", index))));
  }
  void wait_for_calls() {
    for (const Future<Response>& response : responses_) EXPECT_EQ(wait_for_error(response), 0);
  }

  std::vector<Future<Response>> responses_;
};

TEST_F(ProbeBacklogTest, ProbesBackOffWhileConnectionsAreRefused) {
  get_etcd().get_settings().failure_percent = 100;  // Prevents the failover.
  crash_server(kShardB);
  start_calls();
  run_for(10 * kSecond);
  const uint64_t initial_count = get_trace_point_count("probe.retransmitted");
  run_for(10 * kSecond);
  // Without a backoff, each call causes about 1,000.
  EXPECT_THAT(get_trace_point_count("probe.retransmitted") - initial_count,
              testing::AllOf(testing::Gt(kCallCount), testing::Lt(100 * kCallCount)));
  get_etcd().get_settings().failure_percent = 0;
  wait_for_calls();
}

TEST_F(ProbeBacklogTest, RefusedConnectionLooksUpFewQueries) {
  get_etcd().get_settings().failure_percent = 100;  // Prevents the failover.
  crash_server(kShardB);
  start_calls();
  run_for(20 * kSecond);
  // At most 16 for each disconnect, of which there are about 80 per second. Unbounded: 275,000.
  EXPECT_THAT(get_trace_point_count("probe.looked_up_waiters"),
              testing::AllOf(testing::Gt(0), testing::Le(16 * 80 * 20)));
  get_etcd().get_settings().failure_percent = 0;
  wait_for_calls();
}

TEST_F(ProbeBacklogTest, FirstReplyRestartsAllBackoffs) {
  hold_shard_messages(kShardA, kShardB);
  start_calls();
  run_for(6500 * kMillisecond);  // No retransmission is due in the next 500 ms.
  EXPECT_FALSE(responses_.back()->has_value());
  get_host(make_server_node(kShardA)).get_network().reset_connections([](NodeId peer) {
    return peer == make_server_node(kShardB);
  });
  run_for(kMillisecond);
  release_messages();
  const Nanoseconds start_ns = get_now_ns();
  wait_for_calls();
  EXPECT_LT(get_now_ns() - start_ns, kMaxWriteLatencyNs);
}

// TCP delivers nothing behind a lost packet, and resets the connection after 5 s. The client's own
// packets are still acknowledged.
class PathMtuTest : public ScriptedTest {
 protected:
  PathMtuTest() { create_files("/a/" + std::string(100, 'x'), 30); }

  void lose_large_replies() {
    refresh_hints("/a/f");
    get_network().limit_packet_size(make_server_node(kShardA), get_subject_client().get_node(),
                                    2000);
  }
  // Returns the duration of a listing and of a create whose reply follows the listing's.
  Nanoseconds measure_latency_ns(const std::string& path) {
    const Nanoseconds start_ns = get_now_ns();
    const Future<Response> listing = start_request(make_request(Operation::kReaddir, "/a"));
    run_for(5 * kMillisecond);
    EXPECT_EQ(wait_for_error(start_request(make_create(path))), 0);
    EXPECT_EQ(wait_for_error(listing), 0);
    return get_now_ns() - start_ns;
  }
};

TEST_F(PathMtuTest, ClientAvoidsPathThatLosesLargeReplies) {
  run_for(20 * kSecond);  // The client connects to all primaries.
  lose_large_replies();
  for (int index = 0; index < 24; ++index) {
    ASSERT_LT(measure_latency_ns(fmt::format("/a/{}", index)), kMaxWriteLatencyNs) << index;
    run_for(500 * kMillisecond);
  }
  EXPECT_GT(get_trace_point_count("server.detect_lost_replies"), 0);
}

TEST_F(PathMtuTest, ColdClientAvoidsPathThatLosesLargeReplies) {
  get_network().limit_packet_size(make_server_node(kShardA), get_subject_client().get_node(), 2000);
  EXPECT_LT(measure_latency_ns("/a/f"), kMaxWriteLatencyNs);
}

// The client has few connections, so the server cannot guess through which one to report the loss.
TEST(LargeClusterPathMtuTest, ColdClientAvoidsPathThatLosesLargeReplies) {
  SimulatedCluster cluster({.server_count = 16, .records_history = false});
  cluster.require_success(make_mkdir("/a"));
  for (int index = 0; index < 30; ++index)
    cluster.require_success(make_create(fmt::format("/a/{:x>100}", index)));
  Nanoseconds max_latency_ns = 0;
  for (int index = 0; index < 8; ++index) {
    SimulatedClient& client = cluster.add_client();
    ASSERT_EQ(client.execute_request(make_stat("/a/absent")).error, ENOENT);
    cluster.get_network().limit_packet_size(make_server_node(kRootShard), client.get_node(), 2000);
    const Nanoseconds start_ns = cluster.get_now_ns();
    ASSERT_EQ(client.execute_request(make_request(Operation::kReaddir, "/a")).error, 0);
    max_latency_ns = std::max(max_latency_ns, cluster.get_now_ns() - start_ns);
  }
  EXPECT_LT(max_latency_ns, kMaxWriteLatencyNs);
}

class FalseFailoverTest : public ReplicationFixture {
 protected:
  void pause_primary(Nanoseconds duration_ns) {
    set_paused(0, true);
    cluster->run_for(duration_ns);
    set_paused(0, false);
  }
  // Returns the number of failovers that a pause of `duration_ns` causes after a false failover.
  uint64_t count_suspended_failovers_with_broken_link(Nanoseconds duration_ns) {
    start_cluster();
    start_writers(4);
    cluster->run_for(3 * kSecond);
    pause_primary(180 * kMillisecond);
    cluster->run_for(3 * kSecond);
    wait_until_restored();
    EXPECT_EQ(get_entry().failover_count, 1);
    block_link(0, 2);
    block_link(2, 0);
    cluster->run_for(2 * kSecond);
    pause_primary(duration_ns);
    cluster->run_for(200 * kMillisecond);
    heal_partitions();
    return get_entry().failover_count - 1;
  }
};

TEST_F(FalseFailoverTest, RepeatedShortPausesCauseAtMostOneFailover) {
  start_cluster();
  for (int count = 0; count < 3; ++count) {
    wait_until_restored();
    start_writers(4);
    cluster->run_for(2 * kSecond);
    pause_primary(options.server.replication.failure_timeout_ns / 2);
    stop_writers();
    cluster->run_for(50 * kSecond);
  }
  EXPECT_LE(get_entry().failover_count, 1);
}

TEST_F(FalseFailoverTest, RepeatedShortPausesDoNotMarkServerAsSlow) {
  start_cluster();
  start_writers(4);
  for (int count = 0; count < 3; ++count) {
    cluster->run_for(3 * kSecond);
    pause_primary(200 * kMillisecond);
  }
  EXPECT_LT(stop_writers(), kMaxWriteLatencyNs);
  EXPECT_EQ(count_trace_points("controller.mark_slow_server"), 0);
}

TEST_F(FalseFailoverTest, LongPausesAfterAShortOneMarkServerAsSlow) {
  start_cluster();
  start_writers(4);
  for (const int pause_ms : {180, 340, 340}) {
    cluster->run_for(3 * kSecond);
    pause_primary(pause_ms * kMillisecond);
  }
  EXPECT_LT(stop_writers(), kMaxWriteLatencyNs);
  EXPECT_EQ(count_trace_points("controller.mark_slow_server"), 1);
}

TEST_F(FalseFailoverTest, BrokenLinkDoesNotEndTheSuspension) {
  EXPECT_EQ(count_suspended_failovers_with_broken_link(150 * kMillisecond), 0);
}

TEST_F(FalseFailoverTest, LongPauseCausesFailoverDespiteSuspensionAndBrokenLink) {
  EXPECT_EQ(count_suspended_failovers_with_broken_link(300 * kMillisecond), 1);
}

TEST_F(FalseFailoverTest, BurstEndsTheSuspensionOfItsExporter) {
  options.server.balancer.is_enabled = true;
  start_cluster();
  cluster->require_success(make_mkdir("/job"));
  start_writers(4);
  cluster->run_for(3 * kSecond);
  pause_primary(180 * kMillisecond);
  cluster->run_for(4 * kSecond);
  wait_until_restored();
  ASSERT_EQ(get_entry().failover_count, 1);
  cluster->run_for(kSecond);
  for (int index = 0; index < 1000; ++index) {
    cluster->get_client().submit_request(
        make_create(fmt::format("/job/{}", index)), [](const Response&) {}, index);
    cluster->run_for(20 * kMicrosecond);
  }
  ASSERT_GT(count_trace_points("balancer.split_by_burst"), 0);
  pause_primary(150 * kMillisecond);
  EXPECT_EQ(get_entry().failover_count, 2);
}

TEST_F(FalseFailoverTest, PausesAboveTheLatencyBoundCauseEarlyFailovers) {
  start_cluster();
  start_writers(4);
  for (int count = 0; count < 2; ++count) {
    cluster->run_for(3 * kSecond);
    pause_primary(350 * kMillisecond);
  }
  EXPECT_LT(stop_writers(), kMaxWriteLatencyNs);
}

}  // namespace
}  // namespace canopy::simulation
