// Network partitions under load.
#include "cluster/partition_fixture.h"

namespace canopy {
namespace {

// The primary cannot learn that it was deposed, and clients can still send it requests.
TEST_F(PartitionTest, ServerReachesOnlyTheClients) {
  run_under_load([&](ServerId server) { run_isolation(server); });
}

TEST_F(PartitionTest, ServerCannotSendToOtherServers) {
  run_under_load([&](ServerId server) { run_partition({fmt::format("iif server{}", server)}); });
}

TEST_F(PartitionTest, OneLinkBetweenServersIsBroken) {
  run_under_load([&](ServerId server) {
    const auto [first, second] = std::minmax({server, (server + 1) % kServerCount});
    run_partition({fmt::format("iif server{} to {}", first, get_server_host(second)),
                   fmt::format("iif server{} to {}", second, get_server_host(first))},
                  fmt::format("the link between server {} and server {} is broken", first, second));
  });
}

TEST_F(PartitionTest, ClientsCannotReachOneServer) {
  run_under_load([&](ServerId server) {
    run_partition({make_client_selector(server)},
                  fmt::format("client processes reach server {} only through", server));
  });
}

}  // namespace
}  // namespace canopy
