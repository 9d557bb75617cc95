// Which rejections of connections a client takes for a rejection of its key.
#include "client/client_runtime.h"

#include <gmock/gmock.h>

#include "support/network_node.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

// Server 3 has taken over the addresses of servers 0 to 2.
class ClientRuntimeTest : public testing::Test {
 protected:
  static constexpr size_t kFormerServerCount = 3;

  ClientRuntimeTest() {
    generate_cluster_keys(directory.get_path());
    const TlsFiles server_keys = get_key_files(directory.get_path(), "server");
    controller = std::make_unique<NetworkNode>(server_keys, make_controller_node(0));
    server = std::make_unique<NetworkNode>(server_keys, make_server_node(kFormerServerCount));
    configuration = {get_key_files(directory.get_path(), "client"),
                     {controller->listen_on_loopback()},
                     std::vector(kFormerServerCount, server->listen_on_loopback())};
    runtime.emplace(configuration, TlsContext(configuration.tls));
  }

  // Runs the client and `nodes`. Throws ConfigurationError if the client gives up.
  void run_until(const std::vector<NetworkNode*>& nodes, const std::function<bool()>& is_done) {
    ASSERT_TRUE(run_nodes_until(nodes, [&] {
      runtime->poll_once();
      return is_done();
    }));
  }
  // The controller does not answer meanwhile.
  void run_until_all_addresses_reject() {
    std::set<std::string> errors;
    run_until({server.get()}, [&] {
      const std::string& error = runtime->get_last_network_error();
      if (error.find("belongs to server 3") != std::string::npos) errors.insert(error);
      return errors.size() == kFormerServerCount;
    });
  }
  void deliver_map(ServerMode mode) {
    ClusterMap map{.version = 1};
    for (const std::string& address : configuration.servers)
      map.servers.push_back({.address = address, .mode = mode});
    controller->message_handler = [this, map](std::string_view) {
      controller->network.send(controller->last_sender.node, TrafficClass::kClient,
                               encode(MessageType::kClusterMap, map));
    };
    run_until({controller.get(), server.get()},
              [&] { return runtime->get_core().get_cluster_map().version == 1; });
  }

  TemporaryDirectory directory;
  std::unique_ptr<NetworkNode> controller;
  std::unique_ptr<NetworkNode> server;
  ClientConfiguration configuration;
  std::optional<ClientRuntime> runtime;
};

TEST_F(ClientRuntimeTest, NewClientAsksControllerAfterRejectionsOfServers) {
  EXPECT_NO_THROW(deliver_map(ServerMode::kDrained));
}

TEST_F(ClientRuntimeTest, NewClientReportsRejectionsIfControllersAreDown) {
  controller.reset();
  EXPECT_THROW(run_until({server.get()}, [] { return false; }), ConfigurationError);
}

TEST_F(ClientRuntimeTest, IgnoresRejectionsAtAddressesOfDrainedServers) {
  deliver_map(ServerMode::kDrained);
  controller.reset();
  EXPECT_NO_THROW(run_until_all_addresses_reject());
}

TEST_F(ClientRuntimeTest, ReportsRejectionsOfActiveServers) {
  deliver_map(ServerMode::kActive);
  controller.reset();
  EXPECT_THROW(run_until({server.get()}, [] { return false; }), ConfigurationError);
}

}  // namespace
}  // namespace canopy
