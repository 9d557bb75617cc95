#include "server/output_queue.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint64_t kMaxSpareBytes = 4 << 20;
constexpr Nanoseconds kLatencyTurnCount = 128;  // Over which the mean decays.
constexpr size_t kMaxSpareCount = 256;
// Smaller replies are not counted, which saves their hash table updates.
constexpr size_t kLargeReplySize = 2 << 10;
constexpr uint64_t kMaxClientBacklogBytes = 2 << 20;
// While more is held for all clients together, each gets one large reply at a time.
constexpr uint64_t kMaxTotalBacklogBytes = 16 << 20;
// Beyond this, none does, so the memory does not grow with the number of clients.
constexpr uint64_t kHardMaxTotalBacklogBytes = 32 << 20;
// A relay saves a packet per client, and adds a hop to each reply.
constexpr size_t kMaxRelayedRepliesPerClient = 2;

bool is_client_reply(std::string_view message) {
  return message.front() == static_cast<char>(MessageType::kClientReply);
}

}  // namespace

void OutputQueue::send_to_shard(ShardId shard, std::string_view payload) {
  append_encoded(current_.bytes, MessageType::kShardMessages, shard);
  current_.bytes.append(payload);
  current_.messages.push_back({shard, current_.bytes.size()});
}

void OutputQueue::send_without_commit(ShardId shard, std::string_view payload) {
  send_exempt_message(shard, payload, TrafficClass::kShard);
}

void OutputQueue::forward_requests(ShardId shard, std::string_view payload) {
  send_exempt_message(shard, payload, TrafficClass::kForward);
}

void OutputQueue::send_exempt_message(ShardId shard, std::string_view payload,
                                      TrafficClass traffic_class) {
  if (!is_detached_) {
    return router_.send_to_shard(shard, encode(MessageType::kShardMessages, shard).append(payload),
                                 traffic_class);
  }
  append_encoded(deferred_bytes_, MessageType::kShardMessages, shard);
  deferred_bytes_.append(payload);
  deferred_messages_.push_back({shard, traffic_class, deferred_bytes_.size()});
}

void OutputQueue::reply_without_commit(const ClientRoute& route, std::string_view message) {
  if (!is_detached_) return router_.send_to_client(route, message);
  deferred_bytes_.append(message);
  deferred_messages_.push_back({route, TrafficClass::kClient, deferred_bytes_.size()});
}

std::string OutputQueue::get_client_address(NodeId client) const {
  CHECK_INVARIANT(!is_detached_, "only the event loop knows the address of client={}",
                  client.index);
  return network_.get_client_address(client);
}

void OutputQueue::disconnect_client(NodeId client, const std::string& cause) {
  if (!is_detached_) return network_.disconnect_client(client, cause);
  deferred_disconnects_.emplace_back(client, cause);
}

void OutputQueue::detach() {
  is_detached_ = true;
  for (auto& [client, byte_count] : queued_bytes_)
    byte_count = network_.get_queued_bytes(client, TrafficClass::kClient);
  absl::erase_if(queued_bytes_, [&](const auto& entry) {
    return entry.second == 0 && !large_reply_bytes_.contains(entry.first);
  });
}

void OutputQueue::attach() {
  is_detached_ = false;
  size_t offset = 0;
  for (const DeferredMessage& message : deferred_messages_) {
    const std::string_view bytes(deferred_bytes_.data() + offset, message.end_offset - offset);
    offset = message.end_offset;
    if (const auto* route = std::get_if<ClientRoute>(&message.destination)) {
      router_.send_to_client(*route, bytes);
    } else {
      router_.send_to_shard(std::get<ShardId>(message.destination), bytes, message.traffic_class);
    }
  }
  deferred_messages_.clear();
  deferred_bytes_.clear();
  for (const auto& [client, cause] : std::exchange(deferred_disconnects_, {}))
    network_.disconnect_client(client, cause);
}

void OutputQueue::send_to_client(const ClientRoute& route, std::string_view message) {
  ++held_reply_count_;
  if (is_client_reply(message) && current_.reply_count++ == 0)
    current_.first_reply_ns = clock_.get_monotonic_ns();
  current_.bytes.append(message);
  current_.messages.push_back({route, current_.bytes.size()});
  if (message.size() >= kLargeReplySize) large_reply_bytes_[route.client] += message.size();
}

void OutputQueue::send_read_reply(const ClientRoute& route, std::string_view message) {
  // The ordinary path pauses replies, and counts large ones against their client.
  if (are_replies_paused_ || message.size() >= kLargeReplySize)
    return send_to_client(route, message);
  mark_trace_point("server.bypass_commit");
  read_replies_.add_reply(route, message);
}

void OutputQueue::report_conflict(std::string details) {
  mark_trace_point("server.conflict");
  if (conflict_.empty()) conflict_ = std::move(details);
}

bool OutputQueue::has_reply_backlog(NodeId client) const {
  const uint64_t total_bytes = held_bytes_ + current_.bytes.size();
  if (total_bytes > kHardMaxTotalBacklogBytes) return true;
  uint64_t byte_count = is_detached_ ? queued_bytes_[client]
                                     : network_.get_queued_bytes(client, TrafficClass::kClient);
  if (const auto entry = large_reply_bytes_.find(client); entry != large_reply_bytes_.end()) {
    if (total_bytes > kMaxTotalBacklogBytes) return true;
    byte_count += entry->second;
  }
  return byte_count > kMaxClientBacklogBytes;
}

void OutputQueue::subtract_large_reply(NodeId client, size_t size) {
  const auto entry = large_reply_bytes_.find(client);
  entry->second -= size;
  if (entry->second == 0) large_reply_bytes_.erase(entry);
}

void OutputQueue::cancel_batched_relays() {
  if (relay_counts_.empty()) return;
  for (HeldMessage& message : current_.messages) {
    if (!message.prefers_relay) continue;
    const NodeId client = std::get<ClientRoute>(message.destination).client;
    message.prefers_relay = relay_counts_[client] <= kMaxRelayedRepliesPerClient;
  }
  relay_counts_.clear();
}

void OutputQueue::finish_turn(const OutputBarrier& barrier) {
  last_log_index_ = barrier.index;
  if (!has_turn_output()) return;
  cancel_batched_relays();
  current_.barrier = barrier;
  held_bytes_ += current_.bytes.size();
  held_turns_.push_back(std::exchange(current_, {}));
  if (spare_turns_.empty()) return;
  spare_bytes_ -= spare_turns_.back().bytes.capacity();
  current_ = std::move(spare_turns_.back());
  spare_turns_.pop_back();
}

void OutputQueue::release_client_message(const ClientRoute& route, std::string_view message,
                                         bool prefers_relay) {
  if (are_replies_paused_ && is_client_reply(message)) {
    held_bytes_ += message.size();
    paused_replies_.emplace_back(route, message);
    return;
  }
  --held_reply_count_;
  router_.send_to_client(route, message, prefers_relay);
  if (message.size() >= kLargeReplySize) subtract_large_reply(route.client, message.size());
}

void OutputQueue::release_messages(const Primary& primary) {
  if (!are_replies_paused_) {
    for (const auto& [route, message] : std::exchange(paused_replies_, {})) {
      held_bytes_ -= message.size();
      release_client_message(route, message);
    }
  }
  while (!held_turns_.empty() && primary.has_passed(held_turns_.front().barrier)) {
    mark_trace_point("server.release_output");
    TurnOutput& turn = held_turns_.front();
    size_t offset = 0;
    for (const HeldMessage& message : turn.messages) {
      const std::string_view bytes(turn.bytes.data() + offset, message.end_offset - offset);
      offset = message.end_offset;
      if (const auto* route = std::get_if<ClientRoute>(&message.destination)) {
        release_client_message(*route, bytes, message.prefers_relay);
      } else {
        router_.send_to_shard(std::get<ShardId>(message.destination), bytes);
      }
    }
    if (turn.reply_count > 0) {
      const Nanoseconds latency_ns = clock_.get_monotonic_ns() - turn.first_reply_ns;
      commit_latency_.add_values(latency_ns, turn.reply_count);
      mean_latency_ns_ += (latency_ns - mean_latency_ns_) / kLatencyTurnCount;
    }
    held_bytes_ -= turn.bytes.size();
    held_ownership_change_count_ -= std::exchange(turn.ownership_change_count, 0);
    held_acquisition_count_ -= std::exchange(turn.acquisition_count, 0);
    recycle_buffers(std::move(turn));
    held_turns_.pop_front();
  }
}

void OutputQueue::recycle_buffers(TurnOutput turn) {
  if (spare_turns_.size() == kMaxSpareCount ||
      spare_bytes_ + turn.bytes.capacity() > kMaxSpareBytes) {
    return;
  }
  turn.messages.clear();
  turn.bytes.clear();
  turn.reply_count = 0;
  spare_bytes_ += turn.bytes.capacity();
  spare_turns_.push_back(std::move(turn));
}

}  // namespace canopy
