#include "simulation/network_fabric.h"

#include "base/check.h"
#include "model/key.h"
#include "simulation/simulated_network.h"

namespace canopy::simulation {

bool NetworkFabric::has_oversized_packet(const Socket& sender) const {
  const auto limit =
      max_packet_sizes_.find({sender.owner->get_node(), sender.peer->owner->get_node()});
  return limit != max_packet_sizes_.end() && !sender.in_flight.empty() &&
         sender.in_flight.front().bytes.size() > limit->second;
}

void NetworkFabric::heal_partitions() {
  blocked_links_.clear();
  max_packet_sizes_.clear();
  retry_stalled_sockets();
}

FilterId NetworkFabric::add_filter(FilterAction action, MessagePredicate predicate) {
  filters_[next_filter_] = {action, std::move(predicate)};
  return next_filter_++;
}

void NetworkFabric::remove_filter(FilterId filter) {
  filters_.erase(filter);
  retry_stalled_sockets();
}

SocketPointer NetworkFabric::start_connection(SimulatedNetwork& initiator, NodeId destination,
                                              TrafficClass traffic_class) {
  const auto endpoint = endpoints_.find(destination);
  CHECK_INVARIANT(endpoint != endpoints_.end(), "{} connects to {}, which does not exist",
                  format_node(initiator.get_node()), format_node(destination));
  const auto sockets = std::make_shared<std::array<Socket, 2>>();
  auto& [local, remote] = *sockets;
  local.owner = &initiator;
  local.peer = &remote;
  local.state = Socket::State::kConnecting;
  local.is_initiator = true;
  remote.owner = endpoint->second;
  remote.peer = &local;
  local.traffic_class = remote.traffic_class = traffic_class;
  SocketPointer socket(sockets, &local);
  transmit_packet(socket, PacketKind::kConnect, {});
  return socket;
}

void NetworkFabric::transmit_packet(const SocketPointer& sender, PacketKind kind, std::string bytes,
                                    Nanoseconds extra_delay_ns) {
  const Nanoseconds delay_ns =
      draw_delay_ns() + sender->owner->get_extra_delay_ns() + extra_delay_ns;
  if (sender->in_flight.empty()) schedule_delivery(sender, delay_ns);
  sender->in_flight.push_back({kind, std::move(bytes), scheduler_.get_now_ns() + delay_ns});
}

void NetworkFabric::truncate_in_flight(Socket& sender) {
  sender.in_flight.resize(random_.draw_index(sender.in_flight.size() + 1));
}

void NetworkFabric::retry_stalled_sockets() {
  for (const SocketPointer& socket : std::exchange(stalled_sockets_, {})) {
    socket->is_stalled = false;
    schedule_delivery(socket, draw_delay_ns());
  }
}

void NetworkFabric::schedule_delivery(const SocketPointer& sender, Nanoseconds delay_ns) {
  scheduler_.schedule_after(delay_ns, [this, sender] { deliver_packets(sender); });
}

void NetworkFabric::deliver_packets(const SocketPointer& sender) {
  while (!sender->in_flight.empty() && !sender->is_stalled) {
    const Nanoseconds remaining_ns = sender->in_flight.front().arrival_ns - scheduler_.get_now_ns();
    if (remaining_ns > 0) return schedule_delivery(sender, remaining_ns);
    if (!admit_first_packet(sender)) return;
    Packet packet = std::move(sender->in_flight.front());
    sender->in_flight.pop_front();
    ++sender->delivered_count;
    traffic_digest_ = (traffic_digest_ + scheduler_.get_now_ns()) * 31 + hash_name(packet.bytes);
    sender->peer->owner->receive_packet(SocketPointer(sender, sender->peer), std::move(packet));
  }
}

bool NetworkFabric::admit_first_packet(const SocketPointer& sender) {
  const Packet& packet = sender->in_flight.front();
  const MessageView message{sender->owner->get_node(), sender->peer->owner->get_node(),
                            sender->traffic_class, packet.bytes};
  if (!sender->peer->owner->has_power() || has_oversized_packet(*sender) ||
      blocked_links_.contains({message.sender, message.destination})) {
    stall_socket(sender, true);
    return false;
  }
  if (packet.kind != PacketKind::kMessage) return true;
  for (const auto& [id, filter] : filters_) {
    if (!filter.predicate(message)) continue;
    if (filter.action == FilterAction::kHold) {
      stall_socket(sender, false);
    } else if (filter.action == FilterAction::kDiscard) {
      sender->unread_size -= packet.bytes.size();
      sender->in_flight.pop_front();
      if (!sender->in_flight.empty()) schedule_delivery(sender, 0);
    } else {
      sender->in_flight.clear();
      sender->owner->reset_connection(sender, "Connection reset by peer");
    }
    return false;
  }
  return true;
}

void NetworkFabric::stall_socket(const SocketPointer& sender, bool can_time_out) {
  sender->is_stalled = true;
  stalled_sockets_.push_back(sender);
  if (!can_time_out) return;
  scheduler_.schedule_after(
      settings_.connection_timeout_ns, [sender, delivered_count = sender->delivered_count] {
        if (sender->delivered_count == delivered_count && sender->state != Socket::State::kClosed) {
          sender->owner->reset_connection(sender, "Connection timed out");
        }
      });
}

Nanoseconds NetworkFabric::draw_delay_ns() {
  const bool is_spike = random_.draw_index(1000U) < settings_.spike_permille;
  const Nanoseconds spike_ns = is_spike ? random_.draw_between(0, settings_.spike_delay_ns) : 0;
  return spike_ns + random_.draw_between(settings_.minimum_delay_ns, settings_.maximum_delay_ns);
}

}  // namespace canopy::simulation
