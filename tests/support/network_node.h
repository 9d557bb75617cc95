// Real TLS endpoints whose turns a test runs on its own thread.
#pragma once

#include <fmt/core.h>
#include <poll.h>

#include <chrono>
#include <functional>
#include <string>
#include <vector>

#include "io/tls_network.h"

namespace canopy {

// A Process that records its input.
struct NetworkNode : Process {
  NetworkNode(const TlsFiles& files, NodeId node, const NetworkLimits& limits = {},
              const std::filesystem::path& system_root = "/")
      : id(node), loop(system_root), network(loop, TlsContext(files), node, limits) {}

  // Returns the address.
  std::string listen_on_loopback() {
    return fmt::format("127.0.0.1:{}", network.listen_on("127.0.0.1:0"));
  }

  void handle_message(const Peer& sender, std::string_view message) override {
    last_sender = sender;
    if (message_handler) return message_handler(message);
    messages.emplace_back(message);
  }
  void handle_disconnect(NodeId /*node*/, std::string_view cause) override {
    disconnects.emplace_back(cause);
  }
  void handle_rejection(NodeId /*node*/, std::string_view cause) override {
    rejections.emplace_back(cause);
  }
  Nanoseconds finish_turn() override { return INT64_MAX; }

  // Returns whether the node asks for another turn at once.
  bool run_turn() { return loop.poll_once(*this) <= loop.get_clock().get_monotonic_ns(); }

  const NodeId id;
  EventLoop loop;
  TlsNetwork network;
  std::function<void(std::string_view)> message_handler;  // Replaces recording in `messages`.
  Peer last_sender;
  std::vector<std::string> messages;
  std::vector<std::string> disconnects;
  std::vector<std::string> rejections;
};

// Runs turns of `nodes` until `is_done`. Returns false if that takes over a minute.
[[nodiscard]] inline bool run_nodes_until(const std::vector<NetworkNode*>& nodes,
                                          const std::function<bool()>& is_done) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(1);
  std::vector<pollfd> descriptors;
  descriptors.reserve(nodes.size());
  for (NetworkNode* node : nodes) descriptors.push_back({node->loop.get_descriptor(), POLLIN, 0});
  for (bool has_work = true; !is_done();) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    if (!std::exchange(has_work, false)) poll(descriptors.data(), descriptors.size(), 1);
    for (NetworkNode* node : nodes) has_work |= node->run_turn();
  }
  return true;
}

}  // namespace canopy
