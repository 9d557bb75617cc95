// Spreads large rows before they become hot, which also balances memory.
#pragma once

#include <optional>

#include "balancer/offer_round.h"

namespace canopy {

// The first piece of `range`; all of it if it is small or one slot.
KeyRange cut_first_piece(const BalancerContext& context, const KeyRange& range);

// Divides each movable range above the size limit into pieces of about a quarter of the limit. A
// piece goes to the shard with the fewest records that owns neither adjacent piece, so that it is
// not split again until it has grown.
class SizePolicy : public ExportPolicy {
 public:
  explicit SizePolicy(const BalancerContext& context) : context_(context) {}

  std::vector<Proposal> make_proposals(Nanoseconds now_ns) override;
  void start_exports(std::vector<ShardId> importers, Nanoseconds now_ns) override;

 private:
  std::optional<KeyRange> find_oversized_range(Nanoseconds now_ns) const;

  const BalancerContext& context_;
};

}  // namespace canopy
