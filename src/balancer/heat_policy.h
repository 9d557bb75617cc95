// Spreads the hottest ranges of a hot shard over less loaded shards.
#pragma once

#include "balancer/heat_detector.h"
#include "balancer/offer_round.h"
#include "balancer/range_division.h"

namespace canopy {

class HeatPolicy : public ExportPolicy {
 public:
  explicit HeatPolicy(const BalancerContext& context) : context_(context), detector_(context) {}

  // Must follow each reading of the load meter.
  void handle_reading() { detector_.handle_reading(); }
  std::vector<Proposal> make_proposals(Nanoseconds now_ns) override;
  void start_exports(std::vector<ShardId> importers, Nanoseconds now_ns) override;
  bool is_urgent() const override { return context_.is_congested(); }
  bool needs_current_loads() const override { return true; }

  // Decides on another shard's offer, given this shard's `load`.
  bool admit_offer(const HeatOffer& offer, const LoadReport& load);
  // Part of an admitted offer has arrived.
  void record_import() { detector_.set_baseline_rate(admitted_rate_); }

 private:
  struct Plan {
    std::vector<PlannedExport> exports;
    double sample_demand_rate = 0;  // The demand that one sample stands for.
    double retained_rate = 0;       // The measured rate that stays after the exports.
  };

  // Whether so much of the recent load is pinned that no plan could move enough of it.
  bool is_load_pinned() const;
  size_t get_max_importer_count() const;
  Plan make_plan(std::vector<ShardId> importers, Nanoseconds now_ns) const;
  // Whether the slot with most of `samples`, if there is one, should move to a faster machine.
  bool may_move_dominant_slot(SampleSpan samples, Nanoseconds now_ns) const;
  // Levels `demand_rate` over this shard and as few of `importers` as bring it near the mean.
  std::vector<ImporterShare> compute_shares(std::vector<ShardId> importers,
                                            double demand_rate) const;
  // Removes the slots that the shard has exported or is exporting.
  void erase_exported_samples(std::vector<std::string_view>& samples) const;
  std::vector<SampledRange> list_movable_ranges(SampleSpan samples, Nanoseconds now_ns) const;

  const BalancerContext& context_;
  HeatDetector detector_;
  HotSpot hot_spot_;               // The cause of the last proposals.
  Nanoseconds last_split_ns_ = 0;  // The next split needs a short window that begins after this.
  double admitted_rate_ = 0;       // The expected rate of this shard with the last admitted offer.
};

}  // namespace canopy
