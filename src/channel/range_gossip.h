// Spreads range map changes between shards, so that one forward is the norm.
#pragma once

#include <string>
#include <vector>

#include "channel/peer_messenger.h"
#include "channel/range_ownership.h"

namespace canopy {

struct RangeHints {
  static constexpr PeerMessageType kType = PeerMessageType::kRangeHints;
  std::vector<RangeRowView> rows;
};
CANOPY_FIELDS(RangeHints, rows)

// Floods each change along the shard offsets 1, 2, 4, ..., so a shard has O(log N) neighbors.
// Lost messages are repaired by sending the whole map slowly, one page at a time.
class RangeGossip {
 public:
  RangeGossip(ShardContext& context, RangeOwnership& ownership, PeerMessenger& messenger)
      : context_(context), ownership_(ownership), messenger_(messenger) {}

  void announce_range(KeyRange range) { changed_ranges_.push_back(std::move(range)); }
  void handle_hints(const RangeHints& hints);
  // Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  void flood_changes();
  void send_repair_page();
  ShardId get_neighbor(uint32_t offset) const {
    return (context_.shard + offset) % context_.shard_count;
  }

  ShardContext& context_;
  RangeOwnership& ownership_;
  PeerMessenger& messenger_;
  std::vector<KeyRange> changed_ranges_;
  Nanoseconds next_flood_ns_ = 0;
  Nanoseconds next_repair_ns_ = 0;
  std::string repair_cursor_;
  uint32_t repair_offset_ = 1;
};

}  // namespace canopy
