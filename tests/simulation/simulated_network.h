// One host's end of the simulated network.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <tuple>

#include "simulation/network_fabric.h"
#include "simulation/packet_queue.h"

namespace canopy::simulation {

// "server2", "controller0" or "client1".
std::string format_node(NodeId node);

enum class CrashKind : uint8_t {
  kKill,       // Peers see their connections reset, and new ones are refused.
  kPowerLoss,  // Peers see silence.
};

// Outlives the processes that use it.
class SimulatedNetwork final : public Network {
 public:
  // Calls `request_turn` when input arrives.
  SimulatedNetwork(NetworkFabric& fabric, const Peer& identity, std::function<void()> request_turn);

  void set_address(NodeId node, const std::string& address) override;
  void send(NodeId destination, TrafficClass traffic_class, std::string_view message) override;
  void open_connection(NodeId node, TrafficClass traffic_class) override;
  bool is_connected(NodeId node, TrafficClass traffic_class) const override;
  bool is_stalled(NodeId node, Nanoseconds duration_ns) const override;
  Nanoseconds get_min_round_trip_ns(NodeId server) const override {
    return is_connected(server, TrafficClass::kClient) ? fabric_.get_settings().maximum_delay_ns
                                                       : 0;
  }
  size_t get_queued_bytes(NodeId node, TrafficClass traffic_class) const override;
  void set_clients_paused(bool is_paused) override { are_clients_paused_ = is_paused; }

  void set_packet_queue(std::shared_ptr<PacketQueue> queue) { packet_queue_ = std::move(queue); }
  // Of each packet that this endpoint sends.
  void set_extra_delay(Nanoseconds delay_ns) { extra_delay_ns_ = delay_ns; }
  Nanoseconds get_extra_delay_ns() const { return extra_delay_ns_; }
  PacketQueue& get_packet_queue() { return *packet_queue_; }
  // Sets the addresses of the nodes of `kind` with indexes [0, count).
  void set_addresses(NodeKind kind, uint32_t count);
  // Resets each connection for whose peer `is_selected` returns true.
  void reset_connections(const std::function<bool(NodeId)>& is_selected);

  // The number of unread inputs of each traffic class, and last of those from clients.
  std::vector<size_t> list_input_counts() const;

  // For SimulatedHost.
  void start_listening();
  void close_all_sockets(CrashKind kind);
  bool has_input() const;
  // Passes up to `max_count` inputs of each traffic class to `process`. Calls `on_message` with
  // each message first.
  void deliver_input(Process& process, size_t max_count,
                     const std::function<void(const Packet&)>& on_message);
  bool has_output() const { return !unflushed_sockets_.empty(); }
  int64_t count_unflushed_segments() const { return std::ssize(unflushed_sockets_); }
  // Segments leave `send_ns` apart.
  void flush_output(Nanoseconds send_ns);

  // For NetworkFabric.
  NodeId get_node() const { return identity_.node; }
  bool has_power() const { return has_power_; }
  void receive_packet(const SocketPointer& socket, Packet packet);
  // Closes `socket`, and reports `cause` to both processes.
  void reset_connection(const SocketPointer& socket, const std::string& cause);

 private:
  // The peer, the traffic class and Socket::is_initiator.
  using SocketKey = std::tuple<NodeId, TrafficClass, bool>;
  struct Input {
    SocketPointer socket;
    Packet packet;
  };
  // One queue for each traffic class, and a last one for input from clients.
  static constexpr size_t kClientQueueIndex = static_cast<size_t>(TrafficClass::kClient) + 1;

  static SocketKey get_key(const Socket& socket);
  SocketPointer find_send_socket(NodeId node, TrafficClass traffic_class) const;
  size_t get_readable_queue_count() const { return inputs_.size() - (are_clients_paused_ ? 1 : 0); }
  Nanoseconds enqueue_segment(Socket& socket);
  void accept_connection(const SocketPointer& socket);
  void close_socket(const SocketPointer& socket, std::string cause);
  void enqueue_input(const SocketPointer& socket, Packet packet);

  NetworkFabric& fabric_;
  Peer identity_;
  std::function<void()> request_turn_;
  Nanoseconds extra_delay_ns_ = 0;
  bool is_listening_ = false;
  bool has_power_ = true;
  bool are_clients_paused_ = false;
  std::shared_ptr<PacketQueue> packet_queue_ = std::make_shared<PacketQueue>();
  absl::btree_set<NodeId> addressed_nodes_;
  absl::btree_map<SocketKey, SocketPointer> sockets_;
  std::vector<SocketPointer> unflushed_sockets_;
  std::array<std::deque<Input>, kClientQueueIndex + 1> inputs_;
};

}  // namespace canopy::simulation
