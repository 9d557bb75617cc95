// A client's way to a server that it cannot reach. See journal/broken-links.md.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "model/cluster_map.h"
#include "runtime/environment.h"

namespace canopy {

// Sends through another server while the connection to a server that is up is refused, or its
// machine acknowledges nothing. A server that is paused or overloaded still acknowledges, so it
// gets no additional load.
class RelayingNetwork final : public Network {
 public:
  RelayingNetwork(const ClusterMap& map, const Clock& clock, Network& network)
      : map_(map), clock_(clock), network_(network) {}

  void set_address(NodeId node, const std::string& address) override {
    network_.set_address(node, address);
  }
  void send(NodeId destination, TrafficClass traffic_class, std::string_view message) override;
  void open_connection(NodeId node, TrafficClass traffic_class) override {
    network_.open_connection(node, traffic_class);
  }
  bool is_connected(NodeId node, TrafficClass traffic_class) const override;
  Nanoseconds get_min_round_trip_ns(NodeId server) const override {
    return network_.get_min_round_trip_ns(server);
  }
  size_t get_queued_bytes(NodeId node, TrafficClass traffic_class) const override {
    return network_.get_queued_bytes(node, traffic_class);
  }
  void set_clients_paused(bool is_paused) override { network_.set_clients_paused(is_paused); }

  // A message has arrived directly from `server`.
  void record_input(ServerId server);
  void handle_disconnect(ServerId server);
  void mark_broken(ServerId server);
  bool has_relay(ServerId server) const { return server < links_.size() && links_[server].relay; }
  // Returns the servers to which messages may have been lost, and now have another route.
  // `is_awaited` says whether a message to a server still lacks its answer.
  std::vector<ServerId> run_timers(Nanoseconds now_ns,
                                   absl::FunctionRef<bool(ServerId)> is_awaited);
  Nanoseconds get_next_timer_ns() const { return next_check_ns_; }

 private:
  struct Link {
    // Of the first message since the last input or check, or of a check that found a stall.
    // Monotonic.
    std::optional<Nanoseconds> send_ns;
    bool was_stalled = false;    // At the last check.
    uint32_t failure_count = 0;  // Of connections, since the last input.
    bool is_broken = false;
    bool has_sent_notice_route = false;  // Since the last input.
    std::optional<ServerId> relay;
    Nanoseconds next_ping_ns = 0;
  };

  Link& get_link(ServerId server);
  void send_directly(ServerId server, std::string_view message);
  std::optional<ServerId> choose_relay(ServerId server);
  // Prefers a server to which this client is connected.
  std::optional<ServerId> find_relay_candidate(ServerId server);
  void send_notice_route(ServerId server);
  bool is_usable_relay(ServerId server);
  void handle_relay_failure(ServerId relay);
  void send_due_ping(ServerId server);

  const ClusterMap& map_;
  const Clock& clock_;
  Network& network_;
  std::vector<Link> links_;  // By server.
  std::vector<ServerId> rerouted_servers_;
  Nanoseconds next_check_ns_ = kNoDeadline;
};

}  // namespace canopy
