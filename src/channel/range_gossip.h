// Spreads range map changes between shards, so that one forward is the norm.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "channel/peer_messenger.h"
#include "channel/range_ownership.h"

namespace canopy {

struct RangeHints {
  static constexpr PeerMessageType kType = PeerMessageType::kRangeHints;
  std::vector<RangeRowView> rows;
  bool are_hot = false;  // The rows have just moved by heat.
};
CANOPY_FIELDS(RangeHints, rows, are_hot)

// Floods each change along the shard offsets 1, 2, 4, ..., so a shard has O(log N) neighbors.
// Lost messages are repaired by sending the whole map slowly, one page at a time.
class RangeGossip {
 public:
  RangeGossip(ShardContext& context, const ShardClocks& clocks, RangeOwnership& ownership,
              PeerMessenger& messenger)
      : context_(context), clocks_(clocks), ownership_(ownership), messenger_(messenger) {}

  // A hot change is flooded without delay, and every shard teaches it to the clients that it
  // answers, so that most clients learn it without queueing at the overloaded exporter.
  void announce_range(KeyRange range, bool is_hot);
  // Appends the hot changes that a client which last asked at `after_ms` may have missed.
  void append_hot_rows(uint64_t after_ms, std::vector<RangeRowView>& rows) const;
  void handle_hints(const RangeHints& hints);
  // Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct HotRow {
    RangeRow row;
    uint64_t logical_time_ms = 0;  // When this shard learned it.
  };

  void flood_changes(std::vector<KeyRange>& ranges, bool are_hot);
  void send_repair_page();
  ShardId get_neighbor(uint32_t offset) const {
    return (context_.shard + offset) % context_.shard_count;
  }

  ShardContext& context_;
  const ShardClocks& clocks_;
  RangeOwnership& ownership_;
  PeerMessenger& messenger_;
  std::vector<KeyRange> changed_ranges_;
  std::vector<KeyRange> hot_ranges_;
  std::deque<HotRow> hot_rows_;  // Oldest first.
  Nanoseconds next_flood_ns_ = 0;
  Nanoseconds next_repair_ns_ = 0;
  std::string repair_cursor_;
  uint32_t repair_offset_ = 1;
};

}  // namespace canopy
