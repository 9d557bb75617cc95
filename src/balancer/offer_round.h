// Asks prospective importers before a policy starts its exports.
#pragma once

#include <vector>

#include "balancer/load_gossip.h"

namespace canopy {

struct Proposal {
  ShardId importer = 0;
  Offer offer;
};

// One reason to export ranges.
class ExportPolicy {
 public:
  virtual ~ExportPolicy() = default;
  // Returns at most one proposal per importer, or none if there is nothing to export.
  virtual std::vector<Proposal> make_proposals(Nanoseconds now_ns) = 0;
  // `importers`, which is not empty, admitted the last proposals. The shard's ranges and holds may
  // have changed since.
  virtual void start_exports(std::vector<ShardId> importers, Nanoseconds now_ns) = 0;
  // Whether the last proposals cannot wait for replies, which would queue behind the requests.
  virtual bool is_urgent() const { return false; }
  // Whether a round also queries the peers that get no offer.
  virtual bool needs_current_loads() const { return false; }
  // Whether make_proposals may be called.
  bool is_evaluation_due(Nanoseconds now_ns) const { return now_ns >= next_evaluation_ns_; }

 protected:
  void schedule_evaluation(Nanoseconds time_ns) { next_evaluation_ns_ = time_ns; }

 private:
  Nanoseconds next_evaluation_ns_ = 0;
};

// Runs the rounds of one policy, one at a time. A reply also shows that the importer is serving, so
// that no range is exported into a failover, and it updates the importer's load.
class OfferRound {
 public:
  // Rounds are numbered upward from `first_round_id`.
  OfferRound(BalancerContext& context, LoadGossip& gossip, ExportPolicy& policy,
             uint64_t first_round_id)
      : context_(context), gossip_(gossip), policy_(policy), round_id_(first_round_id) {}

  // Ignores the replies of other rounds.
  void handle_reply(ShardId sender, const OfferReply& reply, Nanoseconds now_ns);
  // Finishes the open round if it is due, or starts one if none is open. Returns the deadline of
  // the open round, or the maximum time.
  Nanoseconds advance_round(Nanoseconds now_ns);

 private:
  bool is_open() const { return !pending_shards_.empty() || !admitting_shards_.empty(); }
  void start_round(Nanoseconds now_ns);
  void finish_round(Nanoseconds now_ns);

  BalancerContext& context_;
  LoadGossip& gossip_;
  ExportPolicy& policy_;
  uint64_t round_id_;
  std::vector<ShardId> pending_shards_;
  std::vector<ShardId> admitting_shards_;
  Nanoseconds deadline_ns_ = 0;
};

}  // namespace canopy
