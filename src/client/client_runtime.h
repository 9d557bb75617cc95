// A ClientCore with a real event loop and network, run by the calling thread.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "client/blocking_client.h"
#include "client/client_core.h"
#include "io/configuration.h"
#include "io/event_loop.h"
#include "io/tls_network.h"
#include "runtime/poll_policy.h"

namespace canopy {

// Not thread-safe, except for get_loop().post and get_loop().stop. The methods that run the loop
// throw ConfigurationError when the cluster rejects the key; they may be called again afterwards.
class ClientRuntime : private Process {
 public:
  // Opens no connection. Runtimes on several threads can share `tls_context`.
  ClientRuntime(const ClientConfiguration& configuration, const TlsContext& tls_context,
                Nanoseconds request_timeout_ns = ClientSettings().timeout_ns);

  ClientCore& get_core() { return core_; }
  EventLoop& get_loop() { return loop_; }
  PollPolicy& get_poll_policy() { return poll_policy_; }
  const Clock& get_clock() const { return loop_.get_clock(); }
  bool is_connected(ServerId server) const {
    return network_.is_connected(make_server_node(server), TrafficClass::kClient);
  }
  // The node and the cause of the last connection failure, or empty.
  const std::string& get_last_network_error() const { return last_network_error_; }

  // For a cluster whose map may still have its servers' former addresses: once there is a map, a
  // server's rejection is only a failed connection.
  void expect_outdated_addresses() { expects_outdated_addresses_ = true; }

  // Runs the loop until get_loop().stop. Each turn calls `on_turn` after the callbacks of its
  // input; it may submit requests, and returns the monotonic time by which it must run again.
  void run_turns(const std::function<Nanoseconds()>& on_turn);
  // Implements RunUntil.
  void run_until(const std::function<bool()>& is_done, Nanoseconds deadline_ns);
  // Runs one turn without blocking; see EventLoop::poll_once.
  Nanoseconds poll_once();

  // Runs the loop until the cluster map arrives. Throws UnavailableError.
  void wait_for_cluster_map(Nanoseconds timeout_ns);
  // Runs the loop until the primary of every shard is connected. Throws UnavailableError.
  void connect_to_all_primaries(Nanoseconds timeout_ns);

 private:
  void handle_message(const Peer& sender, std::string_view message) override;
  void handle_disconnect(NodeId node, std::string_view cause) override;
  void handle_rejection(NodeId node, std::string_view cause) override;
  Nanoseconds finish_turn() override { return finish_turn_(); }
  Nanoseconds get_max_turn_interval_ns() const override { return core_.get_max_turn_interval_ns(); }
  Nanoseconds get_poll_deadline_ns() const override { return poll_policy_.get_deadline_ns(); }

  void run_loop(std::function<Nanoseconds()> finish_turn);
  void throw_if_rejected();

  EventLoop loop_;
  const NodeId node_ = make_client_node();
  TlsNetwork network_;
  ClientCore core_;
  std::function<Nanoseconds()> finish_turn_;
  PollPolicy poll_policy_;
  // One rejection is not conclusive: a stale address may belong to another cluster.
  const size_t rejection_limit_;
  std::set<NodeId> rejecting_nodes_;     // Since the last message.
  std::set<NodeId> failed_controllers_;  // With which any connection has failed.
  bool expects_outdated_addresses_ = false;
  std::string rejection_;
  std::string last_network_error_;
};

}  // namespace canopy
