#include "balancer/capacity_policy.h"

#include <absl/algorithm/container.h>

#include "balancer/size_policy.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kExaminedPartsPerRound = 1024;

}  // namespace

std::vector<Proposal> CapacityPolicy::make_proposals(Nanoseconds now_ns) {
  if (context_.capacity_level < CapacityLevel::kShedding || !context_.host.get_exports().empty()) {
    return {};
  }
  schedule_evaluation(now_ns +
                      context_.settings.idle_interval_ns);  // Unless a peer admits the offer.
  const std::optional<KeyRange> piece = find_next_piece(now_ns);
  if (!piece) return {};
  offered_piece_ = *piece;
  const Offer offer = SizeOffer{context_.measure_size(*piece)};
  std::vector<Proposal> proposals;
  for (const ShardId peer : context_.loads.list_available_peers(now_ns)) {
    proposals.emplace_back() = {peer, offer};
  }
  return proposals;
}

void CapacityPolicy::start_exports(std::vector<ShardId> importers, Nanoseconds now_ns) {
  const RangeRowView row = context_.host.get_range_map().find_row(offered_piece_.begin);
  if (row.ownership.shard != context_.shard || row.end < offered_piece_.end ||
      !context_.holds.is_movable(offered_piece_, Urgency::kOverload, now_ns))
    return;
  mark_trace_point("balancer.shed_for_capacity");
  schedule_evaluation(now_ns + context_.settings.evaluation_interval_ns);
  const ShardId importer = *absl::c_min_element(importers, [&](ShardId left, ShardId right) {
    return context_.loads.get_report(left).get_size() < context_.loads.get_report(right).get_size();
  });
  context_.host.start_export(offered_piece_, importer, MoveReason::kCapacity);
}

std::optional<KeyRange> CapacityPolicy::find_next_piece(Nanoseconds now_ns) {
  KeyRange largest;
  uint64_t largest_record_count = 0;
  for (size_t remaining_count = kExaminedPartsPerRound; remaining_count > 0;) {
    const std::string key = find_probe_key(context_.state, cursor_, 0);
    if (key == kKeySpaceEnd) {
      cursor_.clear();
      break;
    }
    const RangeRow row = context_.host.get_range_map().find_row(key).copy_row();
    std::vector<KeyRange> parts;
    if (row.ownership.shard == context_.shard) {  // Otherwise its entries are deferred.
      parts = context_.holds.list_movable_parts({std::max(cursor_, row.range.begin), row.range.end},
                                                Urgency::kOverload, remaining_count, now_ns);
    }
    cursor_ = parts.size() < remaining_count ? row.range.end : parts.back().end;
    remaining_count -= std::max<size_t>(parts.size(), 1);
    for (const KeyRange& part : parts) {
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
