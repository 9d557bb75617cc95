// Divides a directory among the peers without measuring a rate or sending an offer.
#pragma once

#include <map>

#include "balancer/load_gossip.h"

namespace canopy {

// A burst can exceed what one machine receives, so each millisecond of delay costs its writers
// several. See journal/burst-split.md and journal/wide-split-series.md.
class SpreadPolicy {
 public:
  SpreadPolicy(const BalancerContext& context, LoadGossip& gossip)
      : context_(context), gossip_(gossip) {}

  // On the critical path.
  void record_write(const WriteAccess& write);
  void handle_forecast(const BurstForecast& forecast, Nanoseconds now_ns);
  // Spreads what this shard owns of the directory, for new entries `depth` levels below it.
  void spread_directory(std::string_view placement, size_t depth, Nanoseconds now_ns) {
    spread_pieces(placement, depth, {}, MoveReason::kSpread, now_ns);
  }
  void finish_turn(Nanoseconds now_ns);

 private:
  // The writes of half a short window.
  struct WriteWindow {
    Nanoseconds end_ns = 0;
    uint64_t first_access = 0;
    uint64_t write_count = 0;
    size_t evaluated_count = 0;            // Of `slots`, at the last evaluation.
    std::vector<std::string> slots;        // Of the writes of distinct clients.
    std::vector<std::string> inode_slots;  // Of the inodes that those reached through a link.
  };

  // A directory whose next subdirectories are expected to get bursts.
  struct Project {
    uint32_t job_count = 0;         // As in BurstForecast.
    Nanoseconds last_event_ns = 0;  // The last forecast or mkdir.
  };

  void record_new_directory(std::string_view parent, std::string_view placement);
  void spread_burst(Nanoseconds now_ns);
  // The placement of the deepest directory with two thirds of `slots`.
  static std::string_view find_burst_directory(SampleSpan slots);
  // Whether the directory has a much larger share of the accesses in `window_` than before.
  bool check_share_increase(std::string_view placement, Nanoseconds now_ns);
  // The slots of the inodes that many writes of `window_` link to.
  std::vector<KeyRange> list_hot_inodes() const;
  // Divides the directory of `slot` if it is large and in use.
  void split_large_directory(std::string_view slot, Nanoseconds now_ns);
  // The fastest of the least loaded first.
  std::vector<ShardId> choose_importers(Nanoseconds now_ns) const;
  // Exports `pieces` and the divided directory. Returns whether this shard was its main owner.
  bool spread_pieces(std::string_view placement, size_t depth, std::vector<KeyRange> pieces,
                     MoveReason reason, Nanoseconds now_ns);
  void export_pieces(std::span<const KeyRange> pieces, std::span<const ShardId> importers,
                     MoveReason reason, Urgency urgency, Nanoseconds now_ns);
  bool owns_part_of(const KeyRange& range) const;
  void send_forecast(const BurstForecast& forecast, Nanoseconds now_ns);

  const BalancerContext& context_;
  LoadGossip& gossip_;
  WriteWindow window_;
  std::map<std::string, Project, std::less<>> projects_;         // By placement.
  std::vector<std::pair<std::string, BurstForecast>> new_jobs_;  // Of this turn, by placement.
  std::optional<BurstForecast> unsent_forecast_;
  Nanoseconds forecast_ns_ = 0;  // When to send it.
  Nanoseconds next_size_check_ns_ = 0;
  // A directory whose share of the long window is too large to rise by the factor of a burst.
  // Remembering it saves reading a thousand samples in each window.
  std::string steady_placement_;
  Nanoseconds steady_until_ns_ = 0;
};

}  // namespace canopy
