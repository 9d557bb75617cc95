#pragma once

#include <gmock/gmock.h>

#include "support/network_node.h"
#include "support/temporary_directory.h"

namespace canopy {

inline size_t count_threads(std::string_view expected_name) {
  size_t count = 0;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    std::string name;
    std::ifstream(task.path() / "comm") >> name;
    count += name == expected_name;
  }
  return count;
}

// Provides a cluster's keys and a listening server.
class NetworkTest : public testing::Test {
 protected:
  static constexpr NodeId kServer = make_server_node(0);

  NetworkTest() {
    generate_cluster_keys(directory_.get_path());
    restart_server({});
  }

  TlsFiles get_keys(Role role) const {
    return get_key_files(directory_.get_path(), get_role_name(role));
  }

  // The server gets a new address.
  void restart_server(const NetworkLimits& limits) {
    server_ = std::make_unique<NetworkNode>(get_keys(Role::kServer), kServer, limits);
    server_address_ = server_->listen_on_loopback();
  }

  // Returns a node that knows the server's address.
  std::unique_ptr<NetworkNode> make_node(const TlsFiles& keys, NodeId id = make_client_node(),
                                         const NetworkLimits& limits = {}) const {
    auto node = std::make_unique<NetworkNode>(keys, id, limits);
    node->network.set_address(kServer, server_address_);
    return node;
  }

  std::unique_ptr<NetworkNode> connect_node(Role role, NodeId id = make_client_node(),
                                            TrafficClass traffic_class = TrafficClass::kClient) {
    auto node = make_node(get_keys(role), id);
    node->network.open_connection(kServer, traffic_class);
    EXPECT_TRUE(
        run_until(*node, [&] { return node->network.is_connected(kServer, traffic_class); }));
    return node;
  }

  // Runs `node` and the server.
  [[nodiscard]] bool run_until(NetworkNode& node, const std::function<bool()>& is_done) {
    return run_nodes_until({&node, server_.get()}, is_done);
  }

  // Sends `message` to the server and returns the cause of the resulting rejection.
  std::string get_rejection(NetworkNode& node, std::string_view message = "request") {
    node.network.send(kServer, TrafficClass::kClient, message);
    const bool has_failed =
        run_until(node, [&] { return !node.rejections.empty() || !node.disconnects.empty(); });
    EXPECT_THAT(node.disconnects, testing::IsEmpty());
    return has_failed && !node.rejections.empty() ? node.rejections[0] : "no rejection";
  }

  void expect_delivery(NetworkNode& node, TrafficClass traffic_class = TrafficClass::kClient) {
    server_->messages.clear();
    server_->message_handler = nullptr;
    node.network.send(kServer, traffic_class, "probe");
    EXPECT_TRUE(run_until(node, [&] { return !server_->messages.empty(); }));
    EXPECT_THAT(server_->messages, testing::ElementsAre("probe"));
  }

  TemporaryDirectory directory_;
  std::unique_ptr<NetworkNode> server_;
  std::string server_address_;
};

}  // namespace canopy
