// Bounds the range map by giving small cold rows to their neighbors.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "balancer/offer_round.h"

namespace canopy {

// Acts only while the shard owns more than BalancerSettings::merge_row_count rows, so that a small
// namespace stays spread for the next load. A row always goes to the owner of the previous row, so
// two neighbors never exchange their rows.
class MergePolicy : public ExportPolicy {
 public:
  explicit MergePolicy(const BalancerContext& context) : context_(context) {}

  std::vector<Proposal> make_proposals(Nanoseconds now_ns) override;
  void start_exports(std::vector<ShardId> importers, Nanoseconds now_ns) override;

  // Decides on another shard's offer.
  bool admit_offer(const MergeOffer& offer) const;

 private:
  // All of this shard's rows or, if those are many, the next ones in rotation.
  std::vector<KeyRange> list_next_rows();
  // Those of them to give away, smallest first.
  std::vector<KeyRange> list_fragments(Nanoseconds now_ns);
  // The size of this shard's row after an import of `offer`.
  uint64_t count_merged_records(const MergeOffer& offer) const;

  const BalancerContext& context_;
  std::string cursor_;  // Of list_next_rows.
  absl::btree_map<ShardId, KeyRange> offered_fragments_;
  // The beginnings of the fragments that were offered and have stayed. The others go first.
  absl::btree_set<std::string> offered_begins_;
};

}  // namespace canopy
