#include "balancer/offer_round.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "runtime/trace_point.h"

namespace canopy {

void OfferRound::handle_reply(ShardId sender, const OfferReply& reply, Nanoseconds now_ns) {
  if (reply.round_id != round_id_ || std::erase(pending_shards_, sender) == 0) return;
  if (reply.is_admitted) admitting_shards_.push_back(sender);
  deadline_ns_ = std::min(deadline_ns_, now_ns + context_.settings.report_window_ns);
  if (pending_shards_.empty()) {
    deadline_ns_ = now_ns;
  } else if (admitting_shards_.size() >= pending_shards_.size()) {
    // A slow or failed minority must not delay the exports.
    deadline_ns_ = std::min(deadline_ns_, now_ns + context_.settings.short_window_ns / 2);
  }
}

Nanoseconds OfferRound::advance_round(Nanoseconds now_ns) {
  if (!is_open()) {
    start_round(now_ns);
  } else if (now_ns >= deadline_ns_) {
    finish_round(now_ns);
  }
  return is_open() ? deadline_ns_ : kNoDeadline;
}

void OfferRound::start_round(Nanoseconds now_ns) {
  if (context_.is_paused() || !policy_.is_evaluation_due(now_ns)) return;
  std::vector<Proposal> proposals = policy_.make_proposals(now_ns);
  if (proposals.empty()) return;
  if (policy_.is_urgent()) {
    for (const Proposal& proposal : proposals) admitting_shards_.push_back(proposal.importer);
    return finish_round(now_ns);
  }
  mark_trace_point("balancer.sent_offers");
  ++round_id_;
  // The first reply may be in this shard's own backlog, which grows until it exports.
  deadline_ns_ = now_ns + context_.settings.idle_interval_ns;
  const LoadReport report = gossip_.make_report(context_.find_report_window());
  for (Proposal& proposal : proposals) {
    pending_shards_.push_back(proposal.importer);
    gossip_.send_message(proposal.importer,
                         {report, OfferRequest{round_id_, std::move(proposal.offer)}});
  }
  if (!policy_.needs_current_loads()) return;
  for (const ShardId peer : context_.loads.get_peers()) {
    if (!absl::c_linear_search(pending_shards_, peer))
      gossip_.send_message(peer, {report, LoadQuery{}});
  }
}

void OfferRound::finish_round(Nanoseconds now_ns) {
  for (const ShardId shard : std::exchange(pending_shards_, {})) {
    context_.loads.record_timeout(shard, now_ns);
  }
  if (context_.is_paused()) admitting_shards_.clear();
  if (!admitting_shards_.empty())
    policy_.start_exports(std::exchange(admitting_shards_, {}), now_ns);
}

}  // namespace canopy
