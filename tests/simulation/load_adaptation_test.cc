// A server minimizes the latency for a lone client, and its work under concurrent load.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

class LoadAdaptationTest : public ScriptedTest {
 protected:
  std::vector<ServerId> list_polling_servers() {
    std::vector<ServerId> servers;
    for (ServerId server = 0; server < get_server_count(); ++server) {
      if (find_server(server)->get_poll_deadline_ns() >
          get_host(make_server_node(server)).get_monotonic_ns())
        servers.push_back(server);
    }
    return servers;
  }
};

TEST_F(LoadAdaptationTest, PrimaryAndOneBackupPollWhileALoneClientIsActive) {
  require_success(make_create("/a/file"));
  for (int index = 0; index < 200; ++index) require_success(make_stat("/a/file"));
  EXPECT_THAT(list_polling_servers(),
              testing::AllOf(testing::SizeIs(2), testing::Contains(kShardA)));
  run_for(3 * kMillisecond);
  EXPECT_THAT(list_polling_servers(), IsEmpty());
}

TEST_F(LoadAdaptationTest, NoServerPollsForAlternatingClients) {
  require_success(make_create("/a/file"));
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(get_client(index % 2).execute_request(make_stat("/a/file")).error, 0);
    if (index < 100) continue;
    ASSERT_THAT(list_polling_servers(), IsEmpty());
  }
}

TEST_F(LoadAdaptationTest, ConcurrentLoadOfOneProcessEndsPolling) {
  require_success(make_create("/a/file"));
  for (int index = 0; index < 200; ++index) require_success(make_stat("/a/file"));
  for (int round = 0; round < 200; ++round)
    require_all_successes(std::vector<Request>(20, make_stat("/a/file")));
  EXPECT_THAT(list_polling_servers(), IsEmpty());
}

TEST_F(LoadAdaptationTest, ConcurrentLoadOfManyProcessesEndsTheRelayOfReads) {
  constexpr size_t kClientCount = 40;
  require_success(make_create("/a/file"));
  for (size_t index = 0; index < kClientCount; ++index)
    ASSERT_EQ(add_client().execute_request(make_stat("/a/file")).error, 0);
  const auto count_relays = [&](size_t client_count, int round_count) {
    const uint64_t initial_count = get_trace_point_count("replication.relay_reads");
    for (int round = 0; round < round_count; ++round) {
      std::vector<Future<Response>> reads;
      reads.reserve(client_count);
      for (size_t index = 0; index < client_count; ++index)
        reads.push_back(get_client(index).start_request(make_stat("/a/file")));
      for (const Future<Response>& read : reads) EXPECT_EQ(wait_for_error(read), 0);
    }
    return get_trace_point_count("replication.relay_reads") - initial_count;
  };
  EXPECT_GT(count_relays(1, 200), 100);
  count_relays(kClientCount, 50);  // Lasts longer than a window of RequestPattern.
  EXPECT_LE(count_relays(kClientCount, 50), 1);
  run_for(100 * kMillisecond);
  EXPECT_GT(count_relays(1, 200), 100);
}

TEST_F(LoadAdaptationTest, OnlyOverlappingRequestsMayDelayATurnOfTheServer) {
  const Server& server = *find_server(kShardA);
  run_for(100 * kMillisecond);
  require_success(make_create("/a/file"));
  EXPECT_EQ(server.get_max_turn_interval_ns(), 0);
  create_files("/a/", 4);
  EXPECT_EQ(server.get_max_turn_interval_ns(), 2 * get_options().server.log.sync_interval_ns);
  // At a high rate, a shorter interval fills a batch.
  for (int step = 0; step < 300; ++step) {
    for (int index = 0; index < 4; ++index) start_request(make_stat("/a/file"));
    run_for(100 * kMicrosecond);
  }
  EXPECT_LT(server.get_max_turn_interval_ns(), 2 * get_options().server.log.sync_interval_ns);
  run_for(200 * kMillisecond);
  EXPECT_EQ(server.get_max_turn_interval_ns(), 0);
}

TEST_F(LoadAdaptationTest, ClientMayDelayATurnOnlyWhileItWaitsForSlowReplies) {
  const ClientCore& client = get_subject_client().get_core();
  require_success(make_create("/a/file"));
  for (const bool is_slow : {false, true, false}) {
    for (int index = 0; index < 8; ++index) {
      get_host(make_server_node(kShardA)).set_paused(is_slow);
      const auto read = start_request(make_stat("/a/file"));
      run_for(10 * kMicrosecond);  // The client submits the request in its next turn.
      if (index == 7) {
        EXPECT_EQ(client.get_max_turn_interval_ns() > 0, is_slow);
      }
      run_for(10 * kMillisecond);
      get_host(make_server_node(kShardA)).set_paused(false);
      ASSERT_EQ(wait_for_error(read), 0);
      EXPECT_EQ(client.get_max_turn_interval_ns(), 0);
    }
  }
}

}  // namespace
}  // namespace canopy::simulation
