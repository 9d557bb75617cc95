// Durable, ordered, exactly-once channels between this shard and each other shard.
#pragma once

#include <deque>
#include <map>
#include <string>

#include "channel/channel_record.h"
#include "channel/peer_messenger.h"
#include "channel/peer_monitor.h"
#include "channel/retransmit_timer.h"
#include "model/trash_clock_state.h"

namespace canopy {

// The messages that one turn sent on one channel.
struct ChannelBatch {
  static constexpr PeerMessageType kType = PeerMessageType::kChannelBatch;
  uint64_t sequence = 0;  // Consecutive from 1.
  std::string_view messages;
  // The sender's, while it delays expiry. It applies to the removals in a handoff.
  std::optional<TrashClockState> trash_clock_state;
  Epoch epoch = 0;           // In which it was closed.
  Epoch previous_epoch = 0;  // Of the batch `sequence - 1`.
  LogPosition commit;        // For the receiver's ChannelSequences::peer_commit.
};
CANOPY_EXTENSIBLE_FIELDS(ChannelBatch, sequence, messages, trash_clock_state, epoch, previous_epoch,
                         commit)

// Follows the batches up to `sent_sequence` on their connection, so a receiver that lacks one has
// lost it. A slow receiver therefore causes no retransmission.
struct ChannelQuery {
  static constexpr PeerMessageType kType = PeerMessageType::kChannelQuery;
  uint64_t sent_sequence = 0;
  uint32_t retransmission_count = 0;  // Of the outbox, before this query.
  uint64_t acknowledged_sequence = 0;
};
CANOPY_EXTENSIBLE_FIELDS(ChannelQuery, sent_sequence, retransmission_count, acknowledged_sequence)

struct ChannelAck {
  static constexpr PeerMessageType kType = PeerMessageType::kChannelAck;
  uint64_t received_sequence = 0;
  bool has_gap = false;
  uint32_t retransmission_count = 0;  // Of the query that has found the gap.
  Epoch received_epoch = 0;
  LogPosition commit;  // As in ChannelBatch.
};
CANOPY_EXTENSIBLE_FIELDS(ChannelAck, received_sequence, has_gap, retransmission_count,
                         received_epoch, commit)

// The destination and the sequence number in a key of Table::kOutbox.
inline std::pair<ShardId, uint64_t> split_outbox_key(std::string_view key) {
  return {load_big_endian32(key.data()), load_big_endian64(key.data() + sizeof(ShardId))};
}

// The sender logs a batch in its outbox atomically with the turn's other mutations; the receiver
// logs the sequence number atomically with the batch's effects. If either end has lost committed
// entries, no further batch is accepted or acknowledged, and that end reports a conflict.
class RedoChannels {
 public:
  RedoChannels(ShardContext& context, PeerMessenger& messenger);

  template <typename Message>
  void send_message(ShardId destination, const Message& message) {
    std::string& messages = open_batches_[destination];
    append_encoded(messages, Message::kType, message);
    // The receiver logs a batch in one entry.
    if (messages.size() >= context_.budget.get_turn_limit() / 4) close_batch(destination, messages);
  }
  size_t get_unacknowledged_bytes(ShardId destination) const;
  // Of the batch that holds the last message to `destination`.
  uint64_t get_last_sequence(ShardId destination) const;
  // Requires that the batch is closed.
  bool is_acknowledged(ShardId destination, uint64_t sequence) const;
  // Whether `shard` should answer a query before work that cannot be recalled is sent to it.
  bool is_silent(ShardId shard) const;
  PeerMonitor& get_monitor() { return monitor_; }
  void set_trash_clock_state(const std::optional<TrashClockState>& state) {
    trash_clock_state_ = state;
  }
  const std::optional<TrashClockState>& get_trash_clock_state() const { return trash_clock_state_; }

  // Returns whether `batch` is the next one. If so, the caller must deliver it in this turn.
  [[nodiscard]] bool accept_batch(ShardId sender, const ChannelBatch& batch);
  void handle_query(ShardId sender, const ChannelQuery& query);
  void handle_ack(ShardId sender, const ChannelAck& ack);
  void handle_epoch_change(ShardId shard);
  void handle_disconnect(ShardId shard);
  // Writes the messages sent so far to the outbox.
  void close_batches();
  // Closes the turn's batches. Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  // The records of one channel in Table::kOutbox.
  struct Outbox {
    uint64_t acknowledged_sequence = 0;
    bool has_acknowledged_records = false;
    std::deque<size_t> batch_sizes;  // Of the unacknowledged batches.
    size_t byte_count = 0;
    RetransmitTimer timer;
    // A gap counts only if its query followed the last retransmission, which may still be queued.
    uint32_t retransmission_count = 0;
    LogPosition peer_commit;  // Of the acknowledgements. Logged when their batches are erased.
  };

  ChannelSequences load_sequences(ShardId peer) const;
  void store_sequences(ShardId peer, const ChannelSequences& sequences);
  void track_batch(ShardId destination, uint64_t sequence, size_t size, RetransmitTimer timer);
  void close_batch(ShardId destination, std::string& messages);
  void send_batch(ShardId destination, uint64_t sequence, std::string_view messages,
                  const ChannelSequences& sequences);
  void erase_acknowledged_batches(ShardId destination, Outbox& outbox);
  // Returns false, after ShardOutput::report_conflict, if `ack` names a batch that was not sent.
  bool check_ack(ShardId sender, const ChannelAck& ack, const ChannelSequences& sequences);
  ChannelAck make_ack(const ChannelSequences& sequences) const;
  // A position that is committed when the messages of this turn are released.
  LogPosition get_output_position() const;

  ShardContext& context_;
  PeerMessenger& messenger_;
  PeerMonitor monitor_{context_, messenger_};
  absl::btree_map<ShardId, std::string> open_batches_;
  std::map<ShardId, Outbox> outboxes_;
  std::optional<TrashClockState> trash_clock_state_;
};

}  // namespace canopy
