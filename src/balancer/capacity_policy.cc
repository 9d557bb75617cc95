#include "balancer/capacity_policy.h"

#include <absl/algorithm/container.h>

#include "balancer/size_policy.h"
#include "runtime/trace_point.h"

namespace canopy {

std::vector<Proposal> CapacityPolicy::make_proposals(Nanoseconds now_ns) {
  if (context_.capacity_level < CapacityLevel::kShedding || !context_.host.get_exports().empty()) {
    return {};
  }
  schedule_evaluation(now_ns +
                      context_.settings.idle_interval_ns);  // Unless a peer admits the offer.
  const std::optional<KeyRange> piece = find_piece(now_ns);
  if (!piece) return {};
  const Offer offer = SizeOffer{context_.measure_size(*piece)};
  std::vector<Proposal> proposals;
  for (const ShardId peer : context_.loads.list_available_peers(now_ns)) {
    proposals.emplace_back() = {peer, offer};
  }
  return proposals;
}

void CapacityPolicy::start_exports(std::vector<ShardId> importers, Nanoseconds now_ns) {
  const std::optional<KeyRange> piece = find_piece(now_ns);
  if (!piece) return;
  mark_trace_point("balancer.shed_for_capacity");
  schedule_evaluation(now_ns + context_.settings.evaluation_interval_ns);
  const ShardId importer = *absl::c_min_element(importers, [&](ShardId left, ShardId right) {
    return context_.loads.get_report(left).get_size() < context_.loads.get_report(right).get_size();
  });
  context_.host.start_export(*piece, importer, MoveReason::kCapacity);
}

std::optional<KeyRange> CapacityPolicy::find_piece(Nanoseconds now_ns) const {
  const RangeSet blocked = context_.holds.collect_blocked_ranges(Urgency::kOverload, now_ns);
  KeyRange largest;
  uint64_t largest_record_count = 0;
  for (std::string cursor; cursor != kKeySpaceEnd;) {
    const std::string key = find_probe_key(context_.state, cursor, 0);
    if (key == kKeySpaceEnd) break;
    const RangeRow row = context_.host.get_range_map().find_row(key).copy_row();
    cursor = row.range.end;
    if (row.ownership.shard != context_.shard) continue;  // Its entries are deferred.
    for (const KeyRange& part : blocked.subtract_from(row.range)) {
      const uint64_t record_count = context_.measure_size(part);
      if (record_count <= largest_record_count) continue;
      largest = part;
      largest_record_count = record_count;
    }
  }
  if (largest_record_count == 0) return std::nullopt;
  return cut_first_piece(context_, largest);
}

}  // namespace canopy
