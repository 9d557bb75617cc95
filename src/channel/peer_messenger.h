// At-most-once messages between the primaries of two shards.
#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "channel/shard_clocks.h"

namespace canopy {

// A message struct names its type in `kType`. Outboxes store the numbers of channel messages.
enum class PeerMessageType : uint8_t {
  kKeyed = 0,
  // 1 is kFormat1HandoffType.
  kChannelBatch = 2,
  kChannelQuery = 3,
  kChannelAck = 4,
  kGrantReply = 6,
  kRevocation = 7,
  kProbeReply = 8,
  kImportRefusal = 10,
  kHandoff = 13,
  kRetryRecordCopy = 14,
  // Optional (is_optional_type).
  kRangeHints = 64,
  kRangeHintsAck = 65,
  kGrantPrefetch = 66,
  kBalancer = 67,
};

// Starts each payload. A sequence of (PeerMessageType, message) follows.
struct PeerHeader {
  ShardId sender = 0;
  Nanoseconds hybrid_time_ns = 0;
  uint64_t logical_time_ms = 0;
  uint64_t snapshot_number = 0;  // Of the sender's newest open cut, or 0.
  bool holds_replies = false;    // For one of the sender's cuts.
};
CANOPY_EXTENSIBLE_FIELDS(PeerHeader, sender, hybrid_time_ns, logical_time_ms, snapshot_number,
                         holds_replies)

// Combines a turn's messages into one payload per destination.
class PeerMessenger {
 public:
  PeerMessenger(ShardContext& context, const ShardClocks& clocks)
      : context_(context), clocks_(clocks) {}

  template <typename Message>
  void send_message(ShardId destination, const Message& message) {
    queue_message({destination, Delivery::kAfterCommit}, message);
  }
  // See ShardOutput::send_without_commit.
  template <typename Message>
  void send_without_commit(ShardId destination, const Message& message) {
    queue_message({destination, Delivery::kWithoutCommit}, message);
  }
  // See ShardOutput::forward_requests.
  template <typename Message>
  void forward_request(ShardId destination, const Message& message) {
    queue_message({destination, Delivery::kForward}, message);
  }

  void set_snapshot(uint64_t number, bool holds_replies) {
    snapshot_number_ = number;
    holds_replies_ = holds_replies;
  }

  void flush_messages() {
    for (auto& [queue, messages] : pending_) {
      if (!messages.empty()) send_payload(queue, messages);
    }
    pending_.clear();
  }

 private:
  enum class Delivery : uint8_t { kWithoutCommit, kForward, kAfterCommit };

  struct QueueId {
    ShardId destination = 0;
    Delivery delivery = Delivery::kAfterCommit;

    auto operator<=>(const QueueId&) const = default;
  };

  template <typename Message>
  void queue_message(QueueId queue, const Message& message) {
    std::string& messages = pending_[queue];
    append_encoded(messages, Message::kType, message);
    if (messages.size() >= context_.budget.get_turn_limit()) send_payload(queue, messages);
  }

  void send_payload(QueueId queue, std::string& messages) {
    if (queue.delivery == Delivery::kAfterCommit) {
      messages.insert(
          0, encode(PeerHeader{context_.shard, clocks_.get_hybrid_time(),
                               clocks_.get_logical_time_ms(), snapshot_number_, holds_replies_}));
      context_.output.send_to_shard(queue.destination, messages);
    } else {
      messages.insert(0, encode(PeerHeader{context_.shard}));  // The clocks may be uncommitted.
      if (queue.delivery == Delivery::kForward) {
        context_.output.forward_requests(queue.destination, messages);
      } else {
        context_.output.send_without_commit(queue.destination, messages);
      }
    }
    messages.clear();
  }

  ShardContext& context_;
  const ShardClocks& clocks_;
  absl::btree_map<QueueId, std::string> pending_;
  uint64_t snapshot_number_ = 0;
  bool holds_replies_ = false;
};

}  // namespace canopy
