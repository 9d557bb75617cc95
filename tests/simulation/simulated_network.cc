#include "simulation/simulated_network.h"

#include <algorithm>

#include "base/check.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kDelayedAckTimeoutNs = 40 * kMillisecond;
constexpr size_t kMaxPacketSize = 60'000;

}  // namespace

std::string format_node(NodeId node) {
  constexpr std::array kNames{"server", "controller", "client"};
  return fmt::format("{}{}", kNames.at(static_cast<size_t>(node.kind)), node.index);
}

SimulatedNetwork::SimulatedNetwork(NetworkFabric& fabric, const Peer& identity,
                                   std::function<void()> request_turn)
    : fabric_(fabric), identity_(identity), request_turn_(std::move(request_turn)) {
  fabric.register_endpoint(identity.node, *this);
}

void SimulatedNetwork::set_address(NodeId node, const std::string& address) {
  if (!address.empty()) addressed_nodes_.insert(node);
}

void SimulatedNetwork::send(NodeId destination, TrafficClass traffic_class,
                            std::string_view message) {
  const bool is_client = get_node().kind == NodeKind::kClient;
  CHECK_INVARIANT(message.size() <= (is_client ? kMaxClientMessageSize : kMaxServerMessageSize),
                  "{} sends a message of {} bytes", format_node(get_node()), message.size());
  SocketPointer socket = find_send_socket(destination, traffic_class);
  if (socket == nullptr) {
    open_connection(destination, traffic_class);
    socket = find_send_socket(destination, traffic_class);
    if (socket == nullptr) return;
  }
  if (socket->send_buffer.empty()) unflushed_sockets_.push_back(socket);
  socket->send_buffer.emplace_back(message);
  socket->unread_size += message.size();
}

void SimulatedNetwork::open_connection(NodeId node, TrafficClass traffic_class) {
  if (node.kind == NodeKind::kClient || find_send_socket(node, traffic_class) != nullptr) return;
  const SocketPointer socket = fabric_.start_connection(*this, node, traffic_class);
  sockets_[get_key(*socket)] = socket;
  if (addressed_nodes_.contains(node)) return;
  socket->in_flight.clear();
  close_socket(socket, "the address is unknown");
}

bool SimulatedNetwork::is_connected(NodeId node, TrafficClass traffic_class) const {
  const SocketPointer socket = find_send_socket(node, traffic_class);
  return socket != nullptr && socket->state == Socket::State::kEstablished;
}

bool SimulatedNetwork::is_stalled(NodeId node, Nanoseconds /*duration_ns*/) const {
  const auto is_link_stalled = [&](TrafficClass traffic_class) {
    const SocketPointer socket = find_send_socket(node, traffic_class);
    return socket != nullptr &&
           (socket->state != Socket::State::kEstablished || socket->peer->has_lost_power ||
            fabric_.has_oversized_packet(*socket) || fabric_.is_link_blocked(get_node(), node) ||
            fabric_.is_link_blocked(node, get_node()));
  };
  if (get_node().kind != NodeKind::kServer || node.kind != NodeKind::kServer)
    return is_link_stalled(TrafficClass::kClient);
  return is_link_stalled(TrafficClass::kShard) || is_link_stalled(TrafficClass::kForward);
}

size_t SimulatedNetwork::get_queued_bytes(NodeId node, TrafficClass traffic_class) const {
  const SocketPointer socket = find_send_socket(node, traffic_class);
  if (socket == nullptr) return 0;
  const bool is_established = socket->state == Socket::State::kEstablished;
  const size_t capacity = is_established ? fabric_.get_settings().socket_buffer_size : 0;
  return socket->unread_size - std::min(socket->unread_size, capacity);
}

void SimulatedNetwork::set_addresses(NodeKind kind, uint32_t count) {
  for (uint32_t index = 0; index < count; ++index) addressed_nodes_.insert({kind, index});
}

void SimulatedNetwork::reset_connections(const std::function<bool(NodeId)>& is_selected) {
  const auto sockets = sockets_;
  for (const auto& [key, socket] : sockets) {
    if (is_selected(std::get<NodeId>(key))) reset_connection(socket, "Connection reset by peer");
  }
}

std::vector<size_t> SimulatedNetwork::list_input_counts() const {
  std::vector<size_t> counts;
  counts.reserve(inputs_.size());
  for (const std::deque<Input>& queue : inputs_) counts.push_back(queue.size());
  return counts;
}

void SimulatedNetwork::start_listening() {
  is_listening_ = true;
  if (!std::exchange(has_power_, true)) fabric_.retry_stalled_sockets();
}

void SimulatedNetwork::close_all_sockets(CrashKind kind) {
  has_power_ = kind == CrashKind::kKill;
  const Nanoseconds silence_ns = has_power_ ? 0 : fabric_.get_settings().connection_timeout_ns;
  for (const auto& [key, socket] : std::exchange(sockets_, {})) {
    socket->state = Socket::State::kClosed;
    socket->has_lost_power = !has_power_;
    fabric_.truncate_in_flight(*socket);
    fabric_.transmit_packet(socket, PacketKind::kReset, "Connection reset by peer", silence_ns);
  }
  is_listening_ = are_clients_paused_ = false;
  addressed_nodes_.clear();
  unflushed_sockets_.clear();
  for (std::deque<Input>& queue : inputs_) queue.clear();
}

bool SimulatedNetwork::has_input() const {
  return std::any_of(inputs_.begin(), inputs_.begin() + get_readable_queue_count(),
                     [](const std::deque<Input>& queue) { return !queue.empty(); });
}

void SimulatedNetwork::deliver_input(Process& process, size_t max_count,
                                     const std::function<void(const Packet&)>& on_message) {
  for (size_t index = 0; index < get_readable_queue_count(); ++index) {
    std::deque<Input>& queue = inputs_[index];
    for (size_t count = std::min(max_count, queue.size()); count > 0; --count) {
      const Input input = std::move(queue.front());
      queue.pop_front();
      Socket& sender = *input.socket->peer;
      if (input.packet.kind == PacketKind::kReset) {
        process.handle_disconnect(sender.owner->get_node(), input.packet.bytes);
        continue;
      }
      sender.unread_size -= input.packet.bytes.size();
      on_message(input.packet);
      // No simulated peer sends malformed input, so a DecodeError ends the simulation.
      process.handle_message(sender.owner->identity_, input.packet.bytes);
    }
  }
}

// Returns the time that the send buffer of `socket` spends in the packet queues of both machines.
// The receiver's queue is charged now instead of at the arrival, which saves an event per segment.
Nanoseconds SimulatedNetwork::enqueue_segment(Socket& socket) {
  size_t size = 0;
  for (const std::string& message : socket.send_buffer) size += message.size();
  const Nanoseconds now_ns = fabric_.get_now_ns();
  // A reply acknowledges its request. Other segments get a pure ACK on a sparse connection.
  const bool has_pure_ack =
      get_node().kind != NodeKind::kClient && now_ns - socket.last_send_ns > kDelayedAckTimeoutNs;
  socket.last_send_ns = now_ns;
  const uint32_t packet_count = 1 + size / kMaxPacketSize + (has_pure_ack ? 1 : 0);
  return packet_queue_->enqueue_packets(now_ns, packet_count) +
         socket.peer->owner->packet_queue_->enqueue_packets(now_ns, packet_count);
}

void SimulatedNetwork::flush_output(Nanoseconds send_ns) {
  // ConnectionSet sends in this order, which matters only if sends take time.
  if (send_ns > 0) std::ranges::stable_sort(unflushed_sockets_, {}, &Socket::traffic_class);
  Nanoseconds departure_ns = 0;
  for (const SocketPointer& socket : unflushed_sockets_) {
    if (socket->state != Socket::State::kEstablished || socket->send_buffer.empty()) continue;
    departure_ns += send_ns;
    const Nanoseconds delay_ns = std::max(departure_ns, enqueue_segment(*socket));
    bool is_first = true;
    for (std::string& message : socket->send_buffer) {
      fabric_.transmit_packet(socket, PacketKind::kMessage, std::move(message), delay_ns);
      socket->in_flight.back().starts_segment = std::exchange(is_first, false);
    }
    socket->send_buffer.clear();
  }
  unflushed_sockets_.clear();
}

void SimulatedNetwork::receive_packet(const SocketPointer& socket, Packet packet) {
  if (packet.kind == PacketKind::kConnect) return accept_connection(socket);
  if (packet.kind == PacketKind::kReset) return close_socket(socket, std::move(packet.bytes));
  if (socket->state == Socket::State::kClosed) {
    // Replaces the late reset that a power loss left in flight.
    if (!std::exchange(socket->has_lost_power, false)) return;
    socket->in_flight.clear();
    fabric_.transmit_packet(socket, PacketKind::kReset, "Connection reset by peer");
  } else if (packet.kind == PacketKind::kAccept) {
    socket->state = Socket::State::kEstablished;
    unflushed_sockets_.push_back(socket);
    request_turn_();
  } else {
    enqueue_input(socket, std::move(packet));
  }
}

void SimulatedNetwork::reset_connection(const SocketPointer& socket, const std::string& cause) {
  fabric_.truncate_in_flight(*socket);
  fabric_.transmit_packet(socket, PacketKind::kReset, cause);
  close_socket(socket, cause);
}

SimulatedNetwork::SocketKey SimulatedNetwork::get_key(const Socket& socket) {
  return {socket.peer->owner->get_node(), socket.traffic_class, socket.is_initiator};
}

SocketPointer SimulatedNetwork::find_send_socket(NodeId node, TrafficClass traffic_class) const {
  const bool is_client = node.kind == NodeKind::kClient;
  const auto socket =
      sockets_.find({node, is_client ? TrafficClass::kClient : traffic_class, !is_client});
  return socket == sockets_.end() ? nullptr : socket->second;
}

void SimulatedNetwork::accept_connection(const SocketPointer& socket) {
  // The handshake of an abandoned attempt never completes.
  if (!is_listening_ || socket->peer->state == Socket::State::kClosed) {
    socket->state = Socket::State::kClosed;
    return fabric_.transmit_packet(socket, PacketKind::kReset, "Connection refused");
  }
  // Keeps the order of one sender's messages across its connections.
  if (const auto previous = sockets_.find(get_key(*socket)); previous != sockets_.end()) {
    reset_connection(SocketPointer(previous->second), "replaced by a new connection");
  }
  socket->state = Socket::State::kEstablished;
  sockets_[get_key(*socket)] = socket;
  fabric_.transmit_packet(socket, PacketKind::kAccept, {});
}

void SimulatedNetwork::close_socket(const SocketPointer& socket, std::string cause) {
  const Socket::State state = std::exchange(socket->state, Socket::State::kClosed);
  if (state == Socket::State::kClosed || state == Socket::State::kListening) return;
  enqueue_input(socket, {PacketKind::kReset, std::move(cause)});
  sockets_.erase(get_key(*socket));
}

void SimulatedNetwork::enqueue_input(const SocketPointer& socket, Packet packet) {
  const bool is_from_client = socket->peer->owner->get_node().kind == NodeKind::kClient;
  inputs_[is_from_client ? kClientQueueIndex : static_cast<size_t>(socket->traffic_class)]
      .push_back({socket, std::move(packet)});
  request_turn_();
}

}  // namespace canopy::simulation
