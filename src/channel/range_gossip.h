// Spreads range map changes between shards, so that one forward is the norm.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "channel/peer_messenger.h"
#include "channel/range_ownership.h"
#include "channel/retransmit_timer.h"

namespace canopy {

struct RangeHints {
  static constexpr PeerMessageType kType = PeerMessageType::kRangeHints;
  std::vector<RangeRowView> rows;
  Epoch epoch = 0;        // Of the sender.
  uint64_t sequence = 0;  // Unique within `epoch`. 0 requests no acknowledgement.
  // The receiver relays rows to the shards at offsets [1, subtree_size) from itself.
  uint32_t subtree_size = 0;
  bool is_broadcast = false;  // If false, it relays only the rows that are new to it.
};
CANOPY_EXTENSIBLE_FIELDS(RangeHints, rows, epoch, sequence, subtree_size, is_broadcast)

// Output commit delays this message until the receiver has stored the rows durably.
struct RangeHintsAck {
  static constexpr PeerMessageType kType = PeerMessageType::kRangeHintsAck;
  Epoch epoch = 0;
  uint64_t sequence = 0;
};
CANOPY_EXTENSIBLE_FIELDS(RangeHintsAck, epoch, sequence)

// Broadcasts each change over a binomial tree whose edges are the shard offsets 1, 2, 4, ..., so a
// shard has O(log N) neighbors and receives a change once.
// A change is retransmitted until the neighbor acknowledges it. That state is volatile, so a new
// primary starts by sending its whole map. Changes that are not announced (merged rows, unfinished
// exports) spread through a slow, periodic scan of the map.
class RangeGossip {
 public:
  RangeGossip(ShardContext& context, RangeOwnership& ownership, PeerMessenger& messenger)
      : context_(context), ownership_(ownership), messenger_(messenger) {}

  void announce_range(const KeyRange& range);
  void handle_hints(ShardId sender, const RangeHints& hints);
  void handle_ack(ShardId sender, const RangeHintsAck& ack);
  void handle_epoch_change(ShardId shard);
  void handle_disconnect(ShardId shard);
  // Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct Change {
    RangeRow row;
    uint32_t subtree_size = 0;  // As in RangeHints.
    bool is_committed = false;  // On the shard that it was received from.
  };

  struct PendingHints {
    KeyRange page;  // Of the whole map; empty in a broadcast.
    std::vector<RangeRow> broadcast_rows;
    RetransmitTimer timer;
    // `last_sequence_` at its last transmission, or 0. The acknowledgement of a later message
    // proves that it was lost.
    uint64_t sent_sequence = 0;
  };

  struct Neighbor {
    uint32_t offset = 0;
    std::map<uint64_t, PendingHints> pending;  // Unacknowledged, by sequence number.
    size_t max_pending_count = 0;              // Beyond this, the whole map replaces `pending`.
    uint64_t max_acknowledged_sequence = 0;

    bool needs_transmission(const PendingHints& hints) const {
      return hints.sent_sequence == 0 || hints.sent_sequence < max_acknowledged_sequence;
    }
  };

  void reset_neighbors();
  // Divides the whole map.
  std::vector<KeyRange> list_pages() const;
  void queue_pages(Neighbor& neighbor, const std::vector<KeyRange>& pages);
  RangeHints make_hints(const PendingHints& pending, uint64_t sequence,
                        uint32_t subtree_size) const;
  void broadcast_changes();
  // Returns the time of the next transmission.
  Nanoseconds send_overdue_hints(Nanoseconds now_ns);
  void send_repair_page();
  ShardId get_neighbor(uint32_t offset) const {
    return (context_.shard + offset) % context_.shard_count;
  }

  ShardContext& context_;
  RangeOwnership& ownership_;
  PeerMessenger& messenger_;
  std::map<ShardId, Neighbor> neighbors_;
  uint32_t known_shard_count_ = 0;  // From which `neighbors_` was computed.
  uint64_t last_sequence_ = 0;
  std::vector<Change> changes_;  // For the next broadcast.
  Nanoseconds next_broadcast_ns_ = 0;
  Nanoseconds next_repair_ns_ = 0;
  std::string repair_cursor_;
  uint32_t repair_offset_ = 1;
};

}  // namespace canopy
