// At-most-once messages between the primaries of two shards.
#pragma once

#include <absl/container/btree_map.h>

#include <string>

#include "channel/peer_pacer.h"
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
  kDeferredEntries = 15,
  kSlotRequest = 16,
  kShardReply = 20,
  kUsagePoll = 21,
  kCreditAnswer = 22,
  kCreditTransfer = 23,
  kSnapshotCommand = 26,
  kSnapshotAnswer = 27,
  // Optional (is_optional_type).
  kRangeHints = 64,
  kRangeHintsAck = 65,
  kGrantPrefetch = 66,
  kBalancer = 67,
  kUrgentHints = 68,
};

// Starts each payload. A sequence of (PeerMessageType, message) follows.
struct PeerHeader {
  ShardId sender = 0;
  Nanoseconds hybrid_time_ns = 0;
  uint64_t logical_time_ms = 0;
  uint64_t cut_number = 0;     // Of the sender's newest open cut, or 0.
  bool holds_replies = false;  // For one of the sender's cuts.
  uint32_t retention_bound_seconds = 0;
  Era era = 0;
  bool has_era_hold = false;         // The sender has held its replies since it has raised `era`.
  uint32_t payload_interval_us = 0;  // PeerPacer::get_own_interval_ns.
  // See ShardClocks::observe_latest_logical_time. Set by a sender that awaits the time, and in
  // the answers that it gets.
  uint64_t latest_logical_time_ms = 0;
  bool awaits_logical_time = false;
};
CANOPY_EXTENSIBLE_FIELDS(PeerHeader, sender, hybrid_time_ns, logical_time_ms, cut_number,
                         holds_replies, retention_bound_seconds, era, has_era_hold,
                         payload_interval_us, latest_logical_time_ms, awaits_logical_time)

// Combines a turn's messages into one payload per destination.
class PeerMessenger {
 public:
  PeerMessenger(ShardContext& context, ShardClocks& clocks) : context_(context), clocks_(clocks) {}

  template <typename Message>
  void send_message(ShardId destination, const Message& message) {
    queue_message({destination, Delivery::kAfterCommit}, message).due_ns = 0;
  }
  // Like send_message, but waits for another message to `destination`, to share its packet, for up
  // to half of the retransmit interval.
  template <typename Message>
  void send_delayed(ShardId destination, const Message& message) {
    const QueueId queue{destination, Delivery::kAfterCommit};
    if (Payload& payload = pending_[queue]; payload.messages.empty()) {
      payload.due_ns = context_.clock.get_monotonic_ns() + context_.retransmit_interval_ns / 2;
    }
    queue_message(queue, message);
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

  void record_distant_client() { pacer_.record_distant_client(last_flush_ns_); }
  // Call for each payload that arrives.
  void record_payload(const PeerHeader& header) {
    clocks_.observe_latest_logical_time(
        std::max(header.logical_time_ms, header.latest_logical_time_ms),
        !header.awaits_logical_time);
    if (header.awaits_logical_time && clocks_.is_logical_time_current()) {
      std::string messages;
      send_payload({header.sender, Delivery::kWithoutCommit}, messages, /*is_time_requested=*/true);
    }
    pacer_.record_payload(header.sender, header.payload_interval_us * kMicrosecond,
                          context_.output.get_commit_latency_ns(), last_flush_ns_);
  }

  void set_cut(uint64_t number, bool holds_replies) {
    cut_number_ = number;
    holds_replies_ = holds_replies;
  }

  void set_era_hold(bool has_era_hold) { has_era_hold_ = has_era_hold; }

  // Sends the payloads that are due, and returns the time of the next one.
  Nanoseconds flush_messages(Nanoseconds now_ns) {
    last_flush_ns_ = now_ns;
    Nanoseconds deadline_ns = kNoDeadline;
    for (auto entry = pending_.begin(); entry != pending_.end();) {
      auto& [queue, payload] = *entry;
      if (payload.get_send_ns() > now_ns && payload.messages.size() < kFullPayloadSize) {
        if (!payload.messages.empty()) deadline_ns = std::min(deadline_ns, payload.get_send_ns());
      } else if (!payload.messages.empty()) {
        send_payload(queue, payload.messages);
        // Further forwarded requests for this shard wait for one commit latency and share a packet.
        payload.pacing_end_ns =
            now_ns + (queue.delivery == Delivery::kForward
                          ? std::min(context_.output.get_commit_latency_ns(), kMaxForwardDelayNs)
                          : pacer_.get_interval_ns(queue.destination, now_ns));
      }
      entry = payload.get_send_ns() <= now_ns ? pending_.erase(entry) : std::next(entry);
    }
    return deadline_ns;
  }

 private:
  static constexpr Nanoseconds kMaxForwardDelayNs = 10 * kMillisecond;
  static constexpr size_t kFullPayloadSize = 16 << 10;  // Waiting for more would save little.
  enum class Delivery : uint8_t { kWithoutCommit, kForward, kAfterCommit };

  struct QueueId {
    ShardId destination = 0;
    Delivery delivery = Delivery::kAfterCommit;

    auto operator<=>(const QueueId&) const = default;
  };

  struct Payload {
    std::string messages;
    Nanoseconds due_ns = 0;
    Nanoseconds pacing_end_ns = 0;

    Nanoseconds get_send_ns() const { return std::max(due_ns, pacing_end_ns); }
  };

  template <typename Message>
  Payload& queue_message(QueueId queue, const Message& message) {
    Payload& payload = pending_[queue];
    std::string& messages = payload.messages;
    append_encoded(messages, Message::kType, message);
    if (messages.size() >= context_.budget.get_turn_limit()) send_payload(queue, messages);
    return payload;
  }

  void send_payload(QueueId queue, std::string& messages, bool is_time_requested = false) {
    const bool is_committed = queue.delivery == Delivery::kAfterCommit;
    const bool awaits_time = !clocks_.is_logical_time_current();
    // An uncommitted logical time could expire retry records early.
    std::string header = encode(PeerHeader{
        context_.shard, clocks_.get_hybrid_time(), is_committed ? clocks_.get_logical_time_ms() : 0,
        cut_number_, holds_replies_, clocks_.get_retention_bound_seconds(), context_.snapshots.era,
        has_era_hold_,
        static_cast<uint32_t>(pacer_.get_own_interval_ns(last_flush_ns_) / kMicrosecond),
        awaits_time || is_time_requested ? clocks_.get_latest_logical_time_ms() : 0, awaits_time});
    if (!awaits_time && !is_time_requested && header.ends_with(std::string_view("\0\0", 2))) {
      // Omits the last two fields if they are 0. The first byte is the size.
      header.resize(header.size() - 2);
      header.front() = static_cast<char>(header.size() - 1);
    }
    messages.insert(0, header);
    if (is_committed) {
      context_.output.send_to_shard(queue.destination, messages);
    } else if (queue.delivery == Delivery::kForward) {
      context_.output.forward_requests(queue.destination, messages);
    } else {
      context_.output.send_without_commit(queue.destination, messages);
    }
    messages.clear();
  }

  ShardContext& context_;
  ShardClocks& clocks_;
  absl::btree_map<QueueId, Payload> pending_;
  PeerPacer pacer_;
  Nanoseconds last_flush_ns_ = 0;  // Saves reading the clock for each payload.
  uint64_t cut_number_ = 0;
  bool holds_replies_ = false;
  bool has_era_hold_ = false;
};

}  // namespace canopy
