// Frees memory and disk space on the servers of a shard that is near a limit.
#pragma once

#include <optional>

#include "balancer/offer_round.h"

namespace canopy {

// From CapacityLevel::kShedding on, exports one piece per round. Only shards whose members all have
// CapacityLevel::kNormal admit a piece, so it leaves the server that is near its limit.
class CapacityPolicy : public ExportPolicy {
 public:
  explicit CapacityPolicy(const BalancerContext& context) : context_(context) {}

  std::vector<Proposal> make_proposals(Nanoseconds now_ns) override;
  void start_exports(std::vector<ShardId> importers, Nanoseconds now_ns) override;

 private:
  // The first piece of the movable range with the most records, if any has a record. Of many
  // ranges, it examines the next ones in rotation.
  std::optional<KeyRange> find_next_piece(Nanoseconds now_ns);

  const BalancerContext& context_;
  std::string cursor_;  // Of find_next_piece.
  KeyRange offered_piece_;
};

}  // namespace canopy
