// TCP connections between simulated processes.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "runtime/environment.h"
#include "simulation/random.h"
#include "simulation/scheduler.h"

namespace canopy::simulation {

class SimulatedNetwork;

struct NetworkSettings {
  // One-way delay of each packet.
  Nanoseconds minimum_delay_ns = 40 * kMicrosecond;
  Nanoseconds maximum_delay_ns = 120 * kMicrosecond;
  // This many packets in 1,000 are delayed by up to `spike_delay_ns` more.
  uint32_t spike_permille = 0;
  Nanoseconds spike_delay_ns = 20 * kMillisecond;
  // Unread bytes of a connection beyond this count in Network::get_queued_bytes.
  size_t socket_buffer_size = 256 << 10;
  // A sender resets a connection after its packets have been undeliverable for this long. A peer
  // that lost power is also noticed after this time, as with TCP keepalive.
  Nanoseconds connection_timeout_ns = 5 * kSecond;
};

struct MessageView {
  NodeId sender;
  NodeId destination;
  TrafficClass traffic_class = TrafficClass::kControl;
  std::string_view bytes;
};
using MessagePredicate = std::function<bool(const MessageView&)>;

enum class FilterAction : uint8_t {
  kHold,  // Delays the message, and those behind it in its connection, until the filter is removed.
  kDrop,  // Loses the message by resetting its connection, the only way that TCP can.
  kDiscard,  // Loses only the message, as if its sender had not sent it.
};
using FilterId = uint64_t;

enum class PacketKind : uint8_t { kConnect, kAccept, kMessage, kReset };

struct Packet {
  PacketKind kind = PacketKind::kMessage;
  std::string bytes;  // The message, or the cause of a reset.
  Nanoseconds arrival_ns = 0;
  bool starts_segment = false;
};

// One end of a connection.
struct Socket {
  enum class State : uint8_t { kListening, kConnecting, kEstablished, kClosed };

  SimulatedNetwork* owner = nullptr;
  Socket* peer = nullptr;  // Has the same lifetime.
  TrafficClass traffic_class = TrafficClass::kControl;
  State state = State::kListening;
  bool is_initiator = false;
  bool has_lost_power = false;
  std::vector<std::string> send_buffer;  // Messages that have not been transmitted.
  size_t unread_size = 0;                // Bytes sent from here that the peer has not read.
  std::list<Packet> in_flight;           // From this end.
  bool is_stalled = false;               // The first packet in flight cannot be delivered.
  uint64_t delivered_count = 0;
  Nanoseconds last_send_ns = -kSecond;
};
using SocketPointer = std::shared_ptr<Socket>;

// Carries packets between sockets, in order within a connection.
class NetworkFabric {
 public:
  NetworkFabric(Scheduler& scheduler, uint64_t seed, const NetworkSettings& settings)
      : scheduler_(scheduler), random_(seed), settings_(settings) {}

  NetworkSettings& get_settings() { return settings_; }
  Nanoseconds get_now_ns() const { return scheduler_.get_now_ns(); }
  // Checksum of the time and the bytes of every message delivered so far.
  uint64_t get_traffic_digest() const { return traffic_digest_; }

  // Packets from `sender` to `destination` stall silently until `heal_partitions`.
  void block_link(NodeId sender, NodeId destination) {
    blocked_links_.emplace(sender, destination);
  }
  bool is_link_blocked(NodeId sender, NodeId destination) const {
    return blocked_links_.contains({sender, destination});
  }
  // Until `heal_partitions`, a larger packet stalls its connection as a blocked link does.
  void limit_packet_size(NodeId sender, NodeId destination, size_t max_size) {
    max_packet_sizes_[{sender, destination}] = max_size;
  }
  bool has_oversized_packet(const Socket& sender) const;
  void heal_partitions();

  // `predicate` sees each message when it arrives, a held one more than once. It must not run the
  // simulation or inject faults.
  FilterId add_filter(FilterAction action, MessagePredicate predicate);
  void remove_filter(FilterId filter);

  // The remaining methods are for SimulatedNetwork.
  void register_endpoint(NodeId node, SimulatedNetwork& endpoint) { endpoints_[node] = &endpoint; }
  SocketPointer start_connection(SimulatedNetwork& initiator, NodeId destination,
                                 TrafficClass traffic_class);
  void transmit_packet(const SocketPointer& sender, PacketKind kind, std::string bytes,
                       Nanoseconds extra_delay_ns = 0);
  // Loses a random suffix of the packets in flight from `sender`.
  void truncate_in_flight(Socket& sender);
  void retry_stalled_sockets();

 private:
  struct Filter {
    FilterAction action;
    MessagePredicate predicate;
  };

  void schedule_delivery(const SocketPointer& sender, Nanoseconds delay_ns);
  void deliver_packets(const SocketPointer& sender);
  // Returns false if the first packet in flight must wait or was dropped.
  bool admit_first_packet(const SocketPointer& sender);
  void stall_socket(const SocketPointer& sender, bool can_time_out);
  Nanoseconds draw_delay_ns();

  Scheduler& scheduler_;
  Random random_;
  NetworkSettings settings_;
  std::map<NodeId, SimulatedNetwork*> endpoints_;
  std::set<std::pair<NodeId, NodeId>> blocked_links_;
  std::map<std::pair<NodeId, NodeId>, size_t> max_packet_sizes_;
  std::map<FilterId, Filter> filters_;
  FilterId next_filter_ = 0;
  std::vector<SocketPointer> stalled_sockets_;
  uint64_t traffic_digest_ = 0;
};

}  // namespace canopy::simulation
