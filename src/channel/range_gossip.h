// Spreads range map changes between shards, so that one forward is the norm.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "channel/hint_publisher.h"
#include "channel/peer_messenger.h"
#include "channel/range_ownership.h"
#include "channel/retransmit_timer.h"

namespace canopy {

enum class ChangeKind : uint8_t {
  kCold = 0,
  kHot = 1,    // The rows have just moved by heat.
  kBurst = 2,  // The same, and their exporter may be unable to forward all their requests.
};

struct RangeHints {
  static constexpr PeerMessageType kType = PeerMessageType::kRangeHints;
  std::vector<RangeRowView> rows;
  std::vector<PathPlacement> placements;  // Only in the first transmission of a broadcast.
  ChangeKind kind = ChangeKind::kCold;
  Epoch epoch = 0;        // Of the sender.
  uint64_t sequence = 0;  // Unique within `epoch`. 0 requests no acknowledgement.
  // The receiver relays rows to the shards at offsets [1, subtree_size) from itself.
  uint32_t subtree_size = 0;
  bool is_broadcast = false;  // If false, it relays only the rows that are new to it.
};
CANOPY_EXTENSIBLE_FIELDS(RangeHints, rows, placements, kind, epoch, sequence, subtree_size,
                         is_broadcast)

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
  RangeGossip(ShardContext& context, const ShardClocks& clocks, RangeOwnership& ownership,
              PeerMessenger& messenger, HintPublisher& publisher)
      : context_(context),
        clocks_(clocks),
        ownership_(ownership),
        messenger_(messenger),
        publisher_(publisher) {}

  // Every shard teaches a hot change to the clients that it answers, so that most clients learn it
  // without queueing at the overloaded exporter.
  void announce_range(const KeyRange& range, bool is_hot);
  // Has every shard push `hint` to its subscribers.
  void announce_placement(PathPlacement hint);
  // The hot changes that this shard announces in the next second are broadcast without delay, and
  // pushed.
  void record_burst();
  // Appends the hot changes that a client which last asked at `after_ms` may have missed.
  void append_hot_rows(uint64_t after_ms, std::vector<RangeRowView>& rows) const;
  void handle_hints(ShardId sender, const RangeHints& hints);
  void handle_ack(ShardId sender, const RangeHintsAck& ack);
  void handle_epoch_change(ShardId shard);
  void handle_disconnect(ShardId shard);
  // Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct HotRow {
    RangeRow row;
    uint64_t logical_time_ms = 0;  // When this shard learned it.
  };

  struct Change {
    LocationHint hint;
    uint32_t subtree_size = 0;  // As in RangeHints.
    bool is_committed = false;  // On the shard that it was received from.
  };

  struct PendingHints {
    KeyRange page;  // Of the whole map; empty in a broadcast.
    std::vector<RangeRow> broadcast_rows;
    RetransmitTimer timer;
  };

  struct Neighbor {
    uint32_t offset = 0;
    std::map<uint64_t, PendingHints> pending;  // Unacknowledged, by sequence number.
    size_t max_pending_count = 0;              // Beyond this, the whole map replaces `pending`.
  };

  void queue_change(Change change, ChangeKind kind);
  void reset_neighbors();
  void queue_whole_map(Neighbor& neighbor);
  RangeHints make_hints(const PendingHints& pending, uint64_t sequence,
                        uint32_t subtree_size) const;
  // Returns the time at which the remaining changes are due.
  Nanoseconds broadcast_due_changes(Nanoseconds now_ns);
  void broadcast_changes(ChangeKind kind);
  // Returns the time of the next transmission.
  Nanoseconds send_overdue_hints(Nanoseconds now_ns);
  void send_repair_page();
  ShardId get_neighbor(uint32_t offset) const {
    return (context_.shard + offset) % context_.shard_count;
  }

  ShardContext& context_;
  const ShardClocks& clocks_;
  RangeOwnership& ownership_;
  PeerMessenger& messenger_;
  HintPublisher& publisher_;
  std::map<ShardId, Neighbor> neighbors_;
  uint32_t known_shard_count_ = 0;  // From which `neighbors_` was computed.
  uint64_t last_sequence_ = 0;
  std::map<ChangeKind, std::vector<Change>, std::greater<>> changes_;  // No value is empty.
  std::deque<HotRow> hot_rows_;                                        // Oldest first.
  Nanoseconds next_broadcast_ns_ = 0;
  Nanoseconds burst_end_ns_ = 0;
  // A delay recurs at each level of the tree, so the interval does not grow with the cluster.
  TokenBucket burst_tokens_{/*capacity=*/16, /*interval_ns=*/20 * kMillisecond};
  Nanoseconds next_repair_ns_ = 0;
  std::string repair_cursor_;
  uint32_t repair_offset_ = 1;
};

}  // namespace canopy
