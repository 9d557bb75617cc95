// Output commit for one epoch of one shard.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <string>
#include <vector>

#include "channel/shard_context.h"
#include "model/duration_histogram.h"
#include "replication/primary.h"
#include "server/message_router.h"

namespace canopy {

// Collects each turn's messages in one buffer, and reuses the buffers. Destroying the queue drops
// what it holds.
class OutputQueue : public ShardOutput {
 public:
  OutputQueue(const Clock& clock, Network& network, MessageRouter& router,
              DurationHistogram& commit_latency)
      : clock_(clock), network_(network), router_(router), commit_latency_(commit_latency) {}

  void send_to_shard(ShardId shard, std::string_view payload) override;
  void send_without_commit(ShardId shard, std::string_view payload) override;
  void forward_requests(ShardId shard, std::string_view payload) override;
  void send_to_client(const ClientRoute& route, std::string_view message) override;
  void relay_to_client(const ClientRoute& route, std::string_view message) override {
    send_to_client(route, message);
    current_.messages.back().prefers_relay = true;
    ++relay_counts_[route.client];
  }
  void send_read_reply(const ClientRoute& route, std::string_view message) override;
  void reply_without_commit(const ClientRoute& route, std::string_view message) override;
  void set_replies_paused(bool is_paused) override { are_replies_paused_ = is_paused; }
  void record_ownership_change() override {
    ++current_.ownership_change_count;
    ++held_ownership_change_count_;
  }
  bool is_ownership_committed() const override { return held_ownership_change_count_ == 0; }
  void record_acquisition() override {
    record_ownership_change();
    ++current_.acquisition_count;
    ++held_acquisition_count_;
  }
  bool are_acquisitions_committed() const override { return held_acquisition_count_ == 0; }
  void report_conflict(std::string details) override;
  uint64_t get_last_log_index() const override { return last_log_index_; }
  Nanoseconds get_commit_latency_ns() const override { return mean_latency_ns_; }
  bool has_reply_backlog(NodeId client) const override;
  std::string get_client_address(NodeId client) const override;  // Not while detached.
  void disconnect_client(NodeId client, const std::string& cause) override;

  // Between these calls, another thread may use the methods of ShardOutput, and no other method may
  // be called. They then use neither the Network nor the MessageRouter; `attach` does that for
  // them.
  void detach();
  void attach();

  bool has_turn_output() const {
    return !current_.messages.empty() || current_.ownership_change_count > 0;
  }
  // The first argument of report_conflict, or empty.
  const std::string& get_conflict() const { return conflict_; }
  // Of the finished turns.
  uint64_t get_held_bytes() const { return held_bytes_; }
  size_t get_held_reply_count() const { return held_reply_count_; }

  // The arguments of send_read_reply since the previous call.
  ReadReplies take_read_replies() { return std::exchange(read_replies_, {}); }
  // The other messages since the previous call wait for `barrier`.
  void finish_turn(const OutputBarrier& barrier);
  // Sends, in order, the messages whose barrier `primary` has passed.
  void release_messages(const Primary& primary);

 private:
  struct HeldMessage {
    std::variant<ShardId, ClientRoute> destination;
    size_t end_offset = 0;  // In TurnOutput::bytes.
    bool prefers_relay = false;
  };
  struct TurnOutput {
    OutputBarrier barrier;
    std::vector<HeldMessage> messages;
    std::string bytes;
    uint64_t reply_count = 0;
    uint64_t ownership_change_count = 0;
    uint64_t acquisition_count = 0;
    Nanoseconds first_reply_ns = 0;
  };

  struct DeferredMessage {
    std::variant<ShardId, ClientRoute> destination;
    TrafficClass traffic_class = TrafficClass::kShard;
    size_t end_offset = 0;  // In `deferred_bytes_`.
  };

  void send_exempt_message(ShardId shard, std::string_view payload, TrafficClass traffic_class);
  void release_client_message(const ClientRoute& route, std::string_view message,
                              bool prefers_relay = false);
  // Clears `prefers_relay` for the clients whose replies in this turn can share a direct packet.
  void cancel_batched_relays();
  void subtract_large_reply(NodeId client, size_t size);
  void recycle_buffers(TurnOutput turn);

  absl::flat_hash_map<NodeId, uint64_t> large_reply_bytes_;  // Not yet released, by client.
  absl::flat_hash_map<NodeId, size_t> relay_counts_;         // In this turn, by client.
  const Clock& clock_;
  Network& network_;
  MessageRouter& router_;
  DurationHistogram& commit_latency_;
  TurnOutput current_;
  ReadReplies read_replies_;
  std::deque<TurnOutput> held_turns_;
  bool are_replies_paused_ = false;
  std::vector<std::pair<ClientRoute, std::string>> paused_replies_;  // Committed.
  std::string conflict_;
  uint64_t last_log_index_ = 0;
  Nanoseconds mean_latency_ns_ = 0;
  uint64_t held_bytes_ = 0;
  size_t held_reply_count_ = 0;
  uint64_t held_ownership_change_count_ = 0;
  uint64_t held_acquisition_count_ = 0;
  std::vector<TurnOutput> spare_turns_;
  uint64_t spare_bytes_ = 0;

  bool is_detached_ = false;
  std::vector<DeferredMessage> deferred_messages_;
  std::string deferred_bytes_;
  std::vector<std::pair<NodeId, std::string>> deferred_disconnects_;
  // Network::get_queued_bytes as of `detach`, for the clients that has_reply_backlog was asked
  // about while detached. An entry lasts while its client has a backlog.
  mutable absl::flat_hash_map<NodeId, uint64_t> queued_bytes_;
};

}  // namespace canopy
