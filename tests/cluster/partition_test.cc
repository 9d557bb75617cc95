// Network partitions under load.
#include "cluster/partition_fixture.h"

namespace canopy {
namespace {

// The parameter is the value of --adaptive-failover.
class ServerPartitionTest : public PartitionTest, public testing::WithParamInterface<std::string> {
 protected:
  Arguments get_cluster_options() const override { return {"--adaptive-failover", GetParam()}; }

  // With "off", no server is marked as slow, so each must regain its shard without a restart.
  void run_partitions_under_load(const std::function<void(ServerId)>& inject_fault) {
    run_under_load([&](ServerId server) {
      inject_fault(server);
      if (GetParam() == "off") wait_until_healthy();
    });
  }
};

INSTANTIATE_TEST_SUITE_P(AdaptiveFailover, ServerPartitionTest, testing::Values("on", "off"),
                         [](const auto& parameter) { return parameter.param; });

// The primary cannot learn that it was deposed, and clients can still send it requests.
TEST_P(ServerPartitionTest, ServerReachesOnlyTheClients) {
  run_partitions_under_load([&](ServerId server) { run_isolation(server); });
}

TEST_P(ServerPartitionTest, ServerCannotSendToOtherServers) {
  run_partitions_under_load(
      [&](ServerId server) { run_partition({fmt::format("iif server{}", server)}); });
}

TEST_P(ServerPartitionTest, OneLinkBetweenServersIsBroken) {
  run_partitions_under_load([&](ServerId server) {
    const auto [first, second] = std::minmax({server, (server + 1) % kServerCount});
    run_partition({fmt::format("iif server{} to {}", first, get_server_host(second)),
                   fmt::format("iif server{} to {}", second, get_server_host(first))},
                  fmt::format("the link between server {} and server {} is broken", first, second));
  });
}

TEST_P(ServerPartitionTest, ClientsCannotReachOneServer) {
  run_partitions_under_load([&](ServerId server) {
    run_partition({make_client_selector(server)},
                  fmt::format("client processes reach server {} only through", server));
  });
}

}  // namespace
}  // namespace canopy
