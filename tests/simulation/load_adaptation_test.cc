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

TEST_F(LoadAdaptationTest, ConcurrentLoadEndsPollingAndTheRelayOfReads) {
  require_success(make_create("/a/file"));
  const auto count_relays = [&](size_t depth) {
    const uint64_t initial_count = get_trace_point_count("replication.relay_reads");
    for (int round = 0; round < 200; ++round)
      require_all_successes(std::vector<Request>(depth, make_stat("/a/file")));
    return get_trace_point_count("replication.relay_reads") - initial_count;
  };
  EXPECT_GT(count_relays(1), 100);
  EXPECT_LE(count_relays(20), 1);
  EXPECT_THAT(list_polling_servers(), IsEmpty());
  run_for(100 * kMillisecond);
  EXPECT_GT(count_relays(1), 100);
}

}  // namespace
}  // namespace canopy::simulation
