#include "replication/server_links.h"

#include <algorithm>

#include "model/client_messages.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Behind the message in transfer. Reached only while the peer does not read.
constexpr size_t kMaxWaitingBytes = 256 << 20;
// What may be queued in the Network.
constexpr uint64_t kWindowFragmentCount = 8;
constexpr uint64_t kMinWindowBytes = 64 << 10;
// The Network does not report when its queue has drained.
constexpr Nanoseconds kQueuePollIntervalNs = kMillisecond;

}  // namespace

void ServerLinks::send_message(ServerId destination, TrafficClass traffic_class,
                               std::string_view message) {
  const Link link(destination, traffic_class);
  if (message.size() <= settings_.fragment_bytes && !send_queues_.contains(link)) {
    return network_.send(make_server_node(destination), traffic_class, message);
  }
  SendQueue& queue = send_queues_[link];
  if (!queue.messages.empty() &&
      queue.unsent_bytes + queue.offset - queue.messages.front().size() > kMaxWaitingBytes) {
    return;
  }
  queue.messages.emplace_back(message);
  queue.unsent_bytes += message.size();
}

size_t ServerLinks::get_queued_bytes(ServerId destination, TrafficClass traffic_class) const {
  const auto queue = send_queues_.find({destination, traffic_class});
  return network_.get_queued_bytes(make_server_node(destination), traffic_class) +
         (queue == send_queues_.end() ? 0 : queue->second.unsent_bytes);
}

void ServerLinks::send_queued(const Link& link, SendQueue& queue) {
  const NodeId node = make_server_node(link.first);
  const TrafficClass traffic_class = link.second;
  const uint64_t window_bytes =
      std::max(kWindowFragmentCount * settings_.fragment_bytes, kMinWindowBytes);
  while (!queue.messages.empty() && network_.get_queued_bytes(node, traffic_class) < window_bytes) {
    const std::string_view message = queue.messages.front();
    const std::string_view bytes = message.substr(queue.offset, settings_.fragment_bytes);
    if (bytes.size() == message.size()) {
      network_.send(node, traffic_class, message);
    } else {
      mark_trace_point("replication.send_fragment");
      if (queue.offset == 0) queue.message_id = next_message_id_++;
      const Fragment fragment{traffic_class, queue.message_id, message.size(), queue.offset, bytes};
      network_.send(node, traffic_class, encode(MessageType::kFragment, fragment));
    }
    queue.unsent_bytes -= bytes.size();
    queue.offset += bytes.size();
    if (queue.offset < message.size()) continue;
    queue.offset = 0;
    queue.messages.pop_front();
  }
}

Reassembly ServerLinks::handle_fragment(ServerId sender, const Fragment& fragment) {
  if (fragment.traffic_class > TrafficClass::kClient) throw DecodeError("invalid traffic class");
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const Link link(sender, fragment.traffic_class);
  PartialMessage& partial = partial_messages_[link];
  if (fragment.offset == 0) partial = {.message_id = fragment.message_id, .received_ns = now_ns};
  if (fragment.message_id != partial.message_id || fragment.offset != partial.bytes.size()) {
    partial_messages_.erase(link);
    return {};
  }
  partial.bytes.append(fragment.bytes);
  Reassembly result{.transfer_ns = now_ns - std::exchange(partial.received_ns, now_ns)};
  if (partial.bytes.size() >= fragment.message_size) {
    result.message = std::move(partial.bytes);
    partial_messages_.erase(link);
  }
  return result;
}

// The failed connection may be of any class, and the callers then expect a loss in each.
void ServerLinks::handle_disconnect(ServerId server) {
  const auto is_of_server = [&](const auto& entry) { return entry.first.first == server; };
  std::erase_if(send_queues_, is_of_server);
  std::erase_if(partial_messages_, is_of_server);
}

Nanoseconds ServerLinks::finish_turn() {
  for (auto& [link, queue] : send_queues_) send_queued(link, queue);
  std::erase_if(send_queues_, [](const auto& entry) { return entry.second.messages.empty(); });
  return send_queues_.empty() ? kNoDeadline : clock_.get_monotonic_ns() + kQueuePollIntervalNs;
}

}  // namespace canopy
