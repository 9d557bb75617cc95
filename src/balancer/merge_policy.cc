#include "balancer/merge_policy.h"

#include <absl/algorithm/container.h>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A fragment is smaller than any piece of a split by size.
constexpr uint64_t kFragmentsPerSizeLimit = 8;
constexpr double kColdFractionOfHotRate = 0.01;
constexpr size_t kFragmentsPerRound = 8;
constexpr size_t kExaminedRowsPerRound = 512;  // Beyond those that the shard keeps.

}  // namespace

std::vector<KeyRange> MergePolicy::list_next_rows() {
  const size_t max_count = context_.settings.merge_row_count + kExaminedRowsPerRound;
  std::vector<KeyRange> rows;
  const std::string begin = std::exchange(cursor_, {});
  const auto add_row = [&](const RangeRowView& row) {
    if (rows.size() == max_count) {
      cursor_ = row.begin;
      return false;
    }
    rows.push_back(row.copy_row().range);
    return true;
  };
  const RangeMap& range_map = context_.host.get_range_map();
  const std::string_view first_key = range_map.find_row(begin).begin;
  range_map.visit_shard_rows(context_.shard, first_key, kKeySpaceEnd, add_row);
  if (rows.size() < max_count && !first_key.empty())
    range_map.visit_shard_rows(context_.shard, "", first_key, add_row);
  return rows;
}

std::vector<KeyRange> MergePolicy::list_fragments(Nanoseconds now_ns) {
  std::vector<KeyRange> rows = list_next_rows();
  if (rows.size() <= context_.settings.merge_row_count) return {};

  const LoadWindow window = context_.meter.find_window(context_.settings.long_window_ns);
  const std::vector<std::string_view> samples =
      context_.sampler.list_samples(window.begin.access_count);
  const double sample_rate = window.get_access_rate() / std::max<size_t>(samples.size(), 1);
  const uint64_t max_record_count = context_.get_size_limit() / kFragmentsPerSizeLimit;
  std::vector<std::pair<uint64_t, size_t>> candidates;  // Record count and index in `rows`.
  for (size_t index = 0; index < rows.size(); ++index) {
    const KeyRange& row = rows[index];
    const uint64_t record_count = context_.measure_size(row);
    const double access_rate = sample_rate * find_samples(samples, row.begin, row.end).size();
    if (!row.begin.empty() && record_count <= max_record_count &&
        context_.holds.is_movable(row, Urgency::kMerge, now_ns) &&
        access_rate <= kColdFractionOfHotRate * context_.settings.min_hot_rate) {
      candidates.emplace_back(record_count, index);
    }
  }
  absl::c_sort(candidates);
  std::vector<KeyRange> fragments(
      std::min(candidates.size(), rows.size() - context_.settings.merge_row_count));
  for (size_t index = 0; index < fragments.size(); ++index) {
    fragments[index] = std::move(rows[candidates[index].second]);
  }
  return fragments;
}

std::vector<Proposal> MergePolicy::make_proposals(Nanoseconds now_ns) {
  schedule_evaluation(now_ns + context_.settings.idle_interval_ns);
  offered_fragments_.clear();
  std::vector<Proposal> proposals;
  const auto earlier_begins = std::exchange(offered_begins_, {});
  for (const KeyRange& fragment : list_fragments(now_ns)) {
    const ShardId neighbor = context_.find_previous_owner(fragment.begin);
    if (earlier_begins.contains(fragment.begin)) {
      offered_begins_.insert(fragment.begin);
    } else if (proposals.size() < kFragmentsPerRound && neighbor != context_.shard &&
               offered_fragments_.emplace(neighbor, fragment).second) {
      proposals.push_back(
          {neighbor, MergeOffer{fragment.begin, fragment.end, context_.measure_size(fragment),
                                context_.describe_trash(fragment)}});
      offered_begins_.insert(fragment.begin);
    }
  }
  if (proposals.empty()) offered_begins_.clear();
  return proposals;
}

void MergePolicy::start_exports(std::vector<ShardId> importers, Nanoseconds now_ns) {
  for (const ShardId importer : importers) {
    const KeyRange& fragment = offered_fragments_.at(importer);
    const RangeRow row = context_.host.get_range_map().find_row(fragment.begin).copy_row();
    if (row.range != fragment || row.ownership.shard != context_.shard ||
        !context_.holds.is_movable(fragment, Urgency::kMerge, now_ns))
      continue;
    mark_trace_point("balancer.merge");
    context_.host.start_export(fragment, importer, MoveReason::kMerge);
    schedule_evaluation(now_ns + context_.settings.evaluation_interval_ns);
  }
}

uint64_t MergePolicy::count_merged_records(const MergeOffer& offer) const {
  const RangeMap& range_map = context_.host.get_range_map();
  const RangeRowView previous = range_map.list_rows_around(offer.boundary, 1).front();
  const RangeRowView next = range_map.find_row(std::max(offer.boundary, offer.end));
  // The rows of other shards add nothing to the local count.
  return offer.record_count +
         context_.measure_size({std::string(previous.begin), std::string(next.end)});
}

bool MergePolicy::admit_offer(const MergeOffer& offer) const {
  // A row that joins a departing one removes no boundary, and would be moved again.
  const auto is_exported = [&](const Export& migration) {
    return migration.range.end == offer.boundary;
  };
  const auto is_offered = [&](const auto& entry) { return entry.second.end == offer.boundary; };
  // SizePolicy would split a row above the size limit again.
  return context_.find_previous_owner(offer.boundary) == context_.shard &&
         absl::c_none_of(context_.host.get_exports(), is_exported) &&
         absl::c_none_of(offered_fragments_, is_offered) &&
         count_merged_records(offer) <= context_.get_size_limit();
}

}  // namespace canopy
