// Carries the hints that relieve an overloaded shard to every shard, and from there to the clients.
#pragma once

#include "base/token_bucket.h"
#include "channel/hint_publisher.h"
#include "channel/peer_messenger.h"
#include "channel/range_ownership.h"
#include "channel/recent_placements.h"
#include "channel/recent_rows.h"

namespace canopy {

struct UrgentHints {
  static constexpr PeerMessageType kType = PeerMessageType::kUrgentHints;
  PushedHints hints;
  // The receiver relays to the shards at offsets [1, subtree_size). With 0, it adds the rows to its
  // own next broadcast.
  uint32_t subtree_size = 0;
  bool is_pushed = false;  // Otherwise clients learn the rows only from replies.
};
CANOPY_EXTENSIBLE_FIELDS(UrgentHints, hints, subtree_size, is_pushed)

// Each millisecond by which clients learn later of a split adds several to its exporter's backlog.
// So these hints wait for no commit (see RangeOwnership), and take one hop to 64 shards and two to
// more. They are sent once; RangeGossip repeats the rows reliably. See journal/burst-split.md.
class UrgentHintBroadcaster {
 public:
  UrgentHintBroadcaster(ShardContext& context, RangeOwnership& ownership, PeerMessenger& messenger,
                        HintPublisher& publisher, const ShardClocks& clocks)
      : context_(context),
        ownership_(ownership),
        messenger_(messenger),
        publisher_(publisher),
        clocks_(clocks) {}

  RecentRows& get_recent_rows() { return recent_rows_; }
  const RecentPlacements& get_recent_placements() const { return recent_placements_; }
  void announce_range(const KeyRange& range, bool is_pushed);
  void announce_placement(PathPlacement hint);
  void handle_hints(const UrgentHints& message);
  // Returns the time of the next broadcast.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  void relay_hints(UrgentHints message, bool needs_commit);
  void send_hints(ShardId shard, const UrgentHints& message, bool needs_commit);

  ShardContext& context_;
  RangeOwnership& ownership_;
  PeerMessenger& messenger_;
  HintPublisher& publisher_;
  const ShardClocks& clocks_;
  RecentRows recent_rows_;
  RecentPlacements recent_placements_;
  std::vector<RangeRow> rows_;
  bool is_pushed_ = false;
  Nanoseconds next_routine_broadcast_ns_ = 0;
  std::vector<PathPlacement> placements_;
  TokenBucket tokens_{/*capacity=*/16, /*interval_ns=*/20 * kMillisecond};
};

}  // namespace canopy
