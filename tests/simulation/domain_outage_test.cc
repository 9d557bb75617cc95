// The outage of a whole failure domain.
#include "simulation/operator_fixture.h"

namespace canopy::simulation {
namespace {

TEST(DomainOutageTest, EveryClientLearnsOfTheFailoverIfIdsAreConsecutiveInADomain) {
  constexpr ServerId kServersPerDomain = 6;
  ClusterOptions options{.server_count = 3 * kServersPerDomain, .records_history = false};
  for (ServerId server = 0; server < options.server_count; ++server)
    options.failure_domains[server] = fmt::format("rack-{}", server / kServersPerDomain);
  SimulatedCluster cluster(options);
  std::vector<SimulatedClient*> clients(24);
  for (SimulatedClient*& client : clients) client = &cluster.add_client();
  for (int round = 0; round < 3; ++round) {
    for (SimulatedClient* client : clients)
      ASSERT_EQ(client->execute_request(make_stat("/")).error, 0);
    cluster.run_for(kSecond);
  }
  for (ServerId server = 0; server < kServersPerDomain; ++server)
    cluster.crash_server(server, CrashKind::kPowerLoss);
  std::vector<Future<Response>> creates;
  creates.reserve(clients.size());
  for (SimulatedClient* client : clients)
    creates.push_back(client->start_request(make_create(fmt::format("/f{}", creates.size()))));
  cluster.run_for(700 * kMillisecond);
  for (size_t index = 0; index < creates.size(); ++index)
    EXPECT_TRUE(creates[index]->has_value()) << "index=" << index;
}

}  // namespace
}  // namespace canopy::simulation
