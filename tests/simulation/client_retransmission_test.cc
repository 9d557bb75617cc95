// A client's retransmissions must neither add to an overload nor exhaust its retry records.
#include "client/request_tracker.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

constexpr size_t kRequestStreamLimit = 1000;

ClusterOptions make_slow_server_options() {
  ClusterOptions options = make_scripted_options();
  options.server_cpu.message_ns = 4 * kMillisecond;
  options.server_cpu.max_input_count = 8;
  return options;
}

struct ClientRetransmissionTest : ScriptedTest {
  using ScriptedTest::ScriptedTest;

  std::vector<Future<Response>> start_creates(size_t count) {
    std::vector<Future<Response>> futures(count);
    for (auto& future : futures) {
      future = start_request(make_create(fmt::format("/a/{}", next_file_index++)));
    }
    return futures;
  }

  void expect_successes(const std::vector<Future<Response>>& futures) {
    for (const auto& future : futures) ASSERT_EQ(wait_for_error(future), 0);
  }

  // Applies `action` to all replies to the subject client.
  void filter_replies(FilterAction action) {
    filter_messages(
        action, [client = get_subject_client().get_host().get_node()](const MessageView& message) {
          return message.destination == client;
        });
  }

  uint64_t get_retransmission_count() {
    return get_subject_client().get_counters().retransmission_count;
  }

  size_t next_file_index = 0;
};

TEST_F(ClientRetransmissionTest, ReplyTimeoutAdaptsToASlowLink) {
  uint64_t previous_count = 0;
  for (int round = 0; round < 10; ++round) {
    previous_count = get_retransmission_count();
    filter_replies(FilterAction::kHold);
    const Future<Response> stat = start_request(make_stat("/a/absent"));
    run_for(1500 * kMillisecond);
    release_messages();
    ASSERT_EQ(wait_for_error(stat), ENOENT);
  }
  EXPECT_EQ(get_retransmission_count(), previous_count);
}

// A host without power sends no reset, and a restarted one sends it only in answer to a packet.
TEST_F(ClientRetransmissionTest, WritesResumeSoonAfterATotalPowerLoss) {
  for (Nanoseconds outage_ns = 0; outage_ns < 12 * kSecond; outage_ns += 430 * kMillisecond) {
    const auto creates = start_creates(20);
    crash_controller(0, CrashKind::kPowerLoss);
    for (ServerId server = 0; server < get_server_count(); ++server) {
      crash_server(server, CrashKind::kPowerLoss);
    }
    run_for(outage_ns);
    restart_controller(0);
    for (ServerId server = 0; server < get_server_count(); ++server) restart_server(server);
    const Nanoseconds restart_ns = get_now_ns();
    expect_successes(creates);
    EXPECT_LT(get_now_ns() - restart_ns, 300 * kMillisecond) << "outage_ns=" << outage_ns;
    run_for(5 * kSecond);
  }
}

struct OverloadedOwnerTest : ClientRetransmissionTest {
  OverloadedOwnerTest() : ClientRetransmissionTest(make_slow_server_options()) {}
};

TEST_F(OverloadedOwnerTest, QueuedRequestsAreNotRetransmitted) {
  const uint64_t initial_count = get_retransmission_count();
  const Nanoseconds start_ns = get_now_ns();
  expect_successes(start_creates(800));
  ASSERT_GT(get_now_ns() - start_ns, 3 * kSecond);
  EXPECT_EQ(get_retransmission_count(), initial_count);
}

TEST_F(OverloadedOwnerTest, RequestThatALaterOneOvertookIsRetransmitted) {
  require_success(make_create("/a/f"));
  cache_all_paths();
  hold_shard_messages(kShardA, kShardB);
  const uint64_t initial_count = get_retransmission_count();
  start_request(make_rename("/a/f", "/b/g"));
  const auto creates = start_creates(800);
  run_for(1500 * kMillisecond);
  ASSERT_FALSE(creates.back()->has_value());
  EXPECT_EQ(get_retransmission_count(), initial_count + 1);
}

struct RequestStreamLimitTest : ClientRetransmissionTest {
  RequestStreamLimitTest()
      : ClientRetransmissionTest(make_scripted_options(
            {.transaction = {.max_client_request_stream_count = kRequestStreamLimit}})) {}
};

TEST_F(RequestStreamLimitTest, RequestStreamsWhoseAttemptsWereAllAnsweredAreReused) {
  constexpr size_t kRequestCount = 100;
  constexpr size_t kRoundCount = 12;
  const uint64_t initial_count = count_records(kShardA, Table::kRetry);
  for (size_t round = 0; round < kRoundCount; ++round) {
    filter_replies(FilterAction::kHold);
    const auto creates = start_creates(kRequestCount);
    run_for(1500 * kMillisecond);
    release_messages();
    expect_successes(creates);
    wait_for_error(start_request(make_stat("/a")));  // Resets the reply timeout.
  }
  EXPECT_GE(get_retransmission_count(), kRoundCount * kRequestCount);
  EXPECT_EQ(count_records(kShardA, Table::kRetry), initial_count + kRequestCount);
}

// As in the product, the client has the servers' limit.
struct KnownRequestStreamLimitTest : ClientRetransmissionTest {
  KnownRequestStreamLimitTest()
      : ClientRetransmissionTest([] {
          ClusterOptions options = make_scripted_options(
              {.transaction = {.max_client_request_stream_count = kRequestStreamLimit}});
          options.client.request_stream_token_count = kRequestStreamLimit;
          return options;
        }()) {}

  Nanoseconds measure_batch_with_reset_ns(Nanoseconds loss_duration_ns = 100 * kMillisecond) {
    const Nanoseconds start_ns = get_now_ns();
    filter_replies(FilterAction::kDrop);
    const auto creates = start_creates(kRequestStreamLimit / 20);
    run_for(loss_duration_ns);
    release_messages();
    expect_successes(creates);
    return get_now_ns() - start_ns;
  }
};

TEST_F(KnownRequestStreamLimitTest, ConnectionResetsDoNotExhaustTheLimit) {
  for (int round = 0; round < 40; ++round)
    ASSERT_LT(measure_batch_with_reset_ns(), 10 * kSecond) << "round=" << round;
}

TEST_F(KnownRequestStreamLimitTest, LongInterruptionsDoNotExhaustTheLimit) {
  constexpr Nanoseconds kLossDurationNs = 4 * kSecond;
  Nanoseconds max_delay_ns = 0;
  for (int round = 0; round < 40 && max_delay_ns < 10 * kSecond; ++round) {
    max_delay_ns =
        std::max(max_delay_ns, measure_batch_with_reset_ns(kLossDurationNs) - kLossDurationNs);
  }
  EXPECT_LT(max_delay_ns, 10 * kSecond);
}

TEST_F(KnownRequestStreamLimitTest, RenamesToAnUnavailableShardDoNotBlockCreates) {
  require_success(make_mkdir("/a/other"));
  for (int round = 0; round < 14; ++round) measure_batch_with_reset_ns();
  run_for(20 * kSecond);  // The client connects to all primaries.
  crash_controller(0);
  crash_server(kShardC);
  run_for(10 * kSecond);
  std::vector<Future<Response>> renames(100);
  for (size_t index = 0; index < renames.size(); ++index) {
    renames[index] =
        start_request(make_rename(fmt::format("/a/{}", index), fmt::format("/c/{}", index)));
  }
  for (const Nanoseconds timeout_ns : {5 * kSecond, kSecond}) {
    const Future<Response> create =
        start_request(make_create(fmt::format("/a/other/{}", timeout_ns)));
    EXPECT_TRUE(run_until([&] { return create->has_value(); }, timeout_ns));
  }
  restart_controller(0);
  expect_successes(renames);
}

TEST_F(KnownRequestStreamLimitTest, RetiredRequestStreamsDoNotLimitMutationsOnAnotherShard) {
  refresh_hints("/b/file");
  for (int round = 0; round < 40; ++round) measure_batch_with_reset_ns();
  run_for(20 * kSecond);  // The client connects to all primaries.
  filter_messages(FilterAction::kHold, [](const MessageView& message) {
    return message.destination == make_server_node(kShardA) &&
           message.sender.kind == NodeKind::kClient;
  });
  const auto creates = start_creates(100);
  const Future<Response> create = start_request(make_create("/b/file"));
  EXPECT_FALSE(is_blocked(create));
  release_messages();
  expect_successes(creates);
}

TEST_F(RequestStreamLimitTest, ClientAtTheLimitIsThrottledAndDoesNotTimeOut) {
  constexpr size_t kRequestCount = 50;
  constexpr size_t kExcessCount = 2 * kRequestCount;
  const Nanoseconds start_ns = get_now_ns();
  while (next_file_index < kRequestStreamLimit + kExcessCount) {
    filter_replies(FilterAction::kDrop);
    const auto creates = start_creates(kRequestCount);
    run_for(20 * kMillisecond);
    release_messages();
    ASSERT_NO_FATAL_FAILURE(expect_successes(creates));
    const uint64_t refill_count =
        (get_now_ns() - start_ns) /
        (ShardSettings().transaction.retry_retention_ns / kRequestStreamLimit);
    ASSERT_LE(count_records(kShardA, Table::kRetry), kRequestStreamLimit + refill_count);
  }
  EXPECT_GT(get_trace_point_count("transaction.refused_over_limit"), 0);
}

TEST_F(RequestStreamLimitTest, MovesDoNotExhaustTheLimitOfAClientThatReusesItsRequestStreams) {
  for (size_t round = 0; round < 8; ++round) {
    const std::string directory = fmt::format("/a/{}", round);
    require_success(make_mkdir(directory));
    create_files(directory + "/f", kRequestStreamLimit / 2);
    ASSERT_EQ(get_trace_point_count("transaction.refused_over_limit"), 0) << "round=" << round;
    move_subtree(directory, kShardB);
  }
}

// The checker would take minutes for thousands of concurrent calls under a sanitizer.
struct UnrecordedRequestStreamLimitTest : ClientRetransmissionTest {
  UnrecordedRequestStreamLimitTest()
      : ClientRetransmissionTest([] {
          ClusterOptions options = make_scripted_options(
              {.transaction = {.max_client_request_stream_count = kRequestStreamLimit}});
          options.records_history = false;
          return options;
        }()) {}
};

TEST_F(UnrecordedRequestStreamLimitTest, RefusedRequestsContinueOnAdmittedRequestStreams) {
  for (int round = 0; round < 2; ++round) {
    const Nanoseconds start_ns = get_now_ns();
    ASSERT_NO_FATAL_FAILURE(expect_successes(start_creates(3 * kRequestStreamLimit)));
    EXPECT_LT(get_now_ns() - start_ns, 300 * kMillisecond);
  }
}

TEST(QueuedRequestTest, TimeoutRunsOnlyWhileNoRequestSucceeds) {
  constexpr size_t kRequestCount = 4 * RequestTracker::kMaxRequestStreamCount;
  ClusterOptions options{.records_history = false};
  options.client.timeout_ns = 2 * kSecond;
  options.server_cpu.message_ns = 30 * kMicrosecond;
  options.server_cpu.max_input_count = 256;
  SimulatedCluster cluster(options);
  const auto count_errors = [&] {
    size_t response_count = 0;
    size_t error_count = 0;
    for (size_t index = 0; index < kRequestCount; ++index) {
      cluster.get_client().submit_request(make_stat("/"), [&](const Response& response) {
        ++response_count;
        error_count += response.error != 0;
      });
    }
    EXPECT_TRUE(cluster.run_until([&] { return response_count == kRequestCount; }));
    return error_count;
  };
  Nanoseconds start_ns = cluster.get_now_ns();
  EXPECT_EQ(count_errors(), 0);
  EXPECT_GT(cluster.get_now_ns() - start_ns, options.client.timeout_ns);

  for (ServerId server = 0; server < cluster.get_server_count(); ++server)
    cluster.crash_server(server);
  start_ns = cluster.get_now_ns();
  EXPECT_EQ(count_errors(), kRequestCount);
  EXPECT_LT(cluster.get_now_ns() - start_ns, options.client.timeout_ns + kSecond / 2);
}

TEST_F(ClientRetransmissionTest, BytesInFlightAreBounded) {
  size_t sent_bytes = 0;
  filter_messages(FilterAction::kHold, [&](const MessageView& message) {
    const NodeId client = get_subject_client().get_host().get_node();
    if (message.sender == client) sent_bytes += message.bytes.size();
    return message.destination == client;
  });
  std::vector<Future<Response>> calls(800);
  for (auto& call : calls) call = start_request(make_set_xattr("/a/absent", 60'000));
  run_for(100 * kMillisecond);
  EXPECT_THAT(sent_bytes, testing::AllOf(testing::Gt(16 << 20), testing::Lt(33 << 20)));
  release_messages();
  for (const auto& call : calls) ASSERT_EQ(wait_for_error(call), ENOENT);
}

struct ShortRetentionTest : ClientRetransmissionTest {
  ShortRetentionTest()
      : ClientRetransmissionTest(
            make_scripted_options({.transaction = {.retry_retention_ns = 40 * kSecond}})) {}
};

TEST_F(ShortRetentionTest, ReplyThatWaitedDuringAPauseGivesNoRecentLogicalTime) {
  const Future<Response> stat = start_request(make_stat("/a"));
  filter_replies(FilterAction::kHold);
  run_for(50 * kMillisecond);
  get_subject_client().get_host().set_paused(true);
  release_messages();
  run_for(kSecond);
  require_success(make_stat("/a"));  // The next request has a later logical time than `stat`.
  require_success(make_create("/a/expiring"));
  run_for(60 * kSecond);
  get_subject_client().get_host().set_paused(false);
  ASSERT_EQ(wait_for_error(stat), 0);

  filter_replies(FilterAction::kDrop);
  const auto creates = start_creates(1);
  run_for(20 * kMillisecond);
  release_messages();
  expect_successes(creates);
}

}  // namespace
}  // namespace canopy::simulation
