// Tests of keys and limits, with clients that send protocol messages directly.
#pragma once

#include "canopy/client.h"
#include "cluster/cluster_fixture.h"
#include "model/client_messages.h"
#include "support/network_node.h"

namespace canopy {

// Provides three servers, and a client with the administrator key and uid 0.
class AccessFixture : public ClusterTest {
 protected:
  void SetUp() override {
    start_cluster(3, {"--balancer", "off"});
    connection_.emplace(get_client_configuration());
    root_.emplace(connection_->make_client({0, 0}));
  }

  std::filesystem::path get_key_directory() const { return get_cluster_directory() / "keys"; }

  CommandResult run_key_command(Arguments arguments) const {
    arguments.insert(arguments.begin(), "key");
    arguments.insert(arguments.end(), {"--keys", get_key_directory()});
    return run_canopy(arguments);
  }

  // Returns the key's client configuration.
  std::filesystem::path issue_key(const std::string& name, Arguments options = {}) const {
    const std::filesystem::path output = get_scratch().get_path() / name;
    options.insert(options.begin(), {"issue", name, "--output", output});
    const CommandResult result = run_key_command(options);
    EXPECT_EQ(result.exit_code, 0) << result;
    return output / "client.toml";
  }

  // The node has the key and all addresses of `configuration_file`.
  static std::unique_ptr<NetworkNode> make_node(const std::filesystem::path& configuration_file,
                                                NodeId id = make_client_node()) {
    const ClientConfiguration configuration = load_client_configuration(configuration_file);
    auto node = std::make_unique<NetworkNode>(configuration.tls, id);
    for (ServerId server = 0; server < configuration.servers.size(); ++server) {
      node->network.set_address(make_server_node(server), configuration.servers[server]);
    }
    for (uint32_t index = 0; index < configuration.controllers.size(); ++index) {
      node->network.set_address(make_controller_node(index), configuration.controllers[index]);
    }
    return node;
  }

  // Returns the reply to `message`, or the cause of its rejection.
  static std::string exchange_message(NetworkNode& node, NodeId destination,
                                      std::string_view message) {
    node.messages.clear();
    node.rejections.clear();
    node.network.send(destination, TrafficClass::kClient, message);
    if (!run_nodes_until({&node},
                         [&] { return !node.messages.empty() || !node.rejections.empty(); })) {
      return "no reply";
    }
    return node.messages.empty() ? node.rejections.front() : node.messages.front();
  }

  std::optional<ClusterConnection> connection_;
  std::optional<Client> root_;
};

}  // namespace canopy
