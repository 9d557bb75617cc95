#include "balancer/heat_policy.h"

#include <absl/algorithm/container.h>

#include "balancer/indivisible_directories.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A slot with a larger fraction of the load would only make its importer hot.
constexpr double kMaxSlotFraction = 0.6;
// Unless its importer's machine is this much faster.
constexpr double kMinSlowdownForDominantSlot = 1.5;
// The slot may be what slows each of its owners, so it moves at most this often.
constexpr Nanoseconds kDominantSlotHoldNs = 10 * kSecond;
// While the link records of a hot inode are divided between two shards, each link locks it.
constexpr size_t kMaxDominantInodeRecordCount = 8192;
// The least fraction of the load that is worth moving away from such a slot.
constexpr double kMinRemainderFraction = 0.1;

// The slot with more than kMaxSlotFraction of `samples`, which are not empty.
std::optional<std::string_view> find_dominant_slot(SampleSpan samples) {
  const std::string_view slot = samples[samples.size() / 2];
  if (absl::c_count(samples, slot) <= kMaxSlotFraction * samples.size()) return std::nullopt;
  return slot;
}

}  // namespace

std::vector<Proposal> HeatPolicy::make_proposals(Nanoseconds now_ns) {
  if (context_.find_short_window().begin.time_ns < last_split_ns_ || !detector_.is_rate_high())
    return {};
  schedule_evaluation(now_ns + 2 * context_.settings.short_window_ns);
  if (is_load_pinned()) return {};
  const std::optional<HotSpot> hot_spot = detector_.find_hot_spot();
  if (!hot_spot) return {};
  hot_spot_ = *hot_spot;

  const Plan plan = make_plan(context_.loads.list_available_peers(now_ns), now_ns);
  std::vector<Proposal> proposals;
  for (const PlannedExport& planned : plan.exports) {
    if (proposals.empty() || proposals.back().importer != planned.importer) {
      proposals.push_back(
          {planned.importer, HeatOffer{static_cast<uint64_t>(hot_spot_.max_importer_rate)}});
    }
    std::get<HeatOffer>(proposals.back().offer).offered_rate +=
        planned.sample_count * plan.sample_demand_rate;
  }
  return proposals;
}

void HeatPolicy::start_exports(std::vector<ShardId> importers, Nanoseconds now_ns) {
  // The replies have updated the peers' loads, which may have risen as much as this shard's.
  hot_spot_ = detector_.make_hot_spot(hot_spot_.window, hot_spot_.is_onset);
  Plan plan = make_plan(std::move(importers), now_ns);
  plan.exports.resize(std::min(plan.exports.size(), context_.compute_export_budget()));
  if (plan.exports.empty()) return;
  mark_trace_point("balancer.split_by_heat");
  for (const PlannedExport& planned : plan.exports) {
    context_.host.start_export(planned.range, planned.importer, MoveReason::kHeat);
  }
  detector_.discard_history();
  // Load that stayed for lack of importers or because of a hold remains a reason to split.
  const double share_rate = hot_spot_.window.get_access_rate() / (get_max_importer_count() + 1);
  detector_.set_baseline_rate(std::min(plan.retained_rate, 2 * share_rate));
  last_split_ns_ = now_ns;
  schedule_evaluation(now_ns);
}

// An evaluation sorts thousands of samples, which a pinned hot spot would pay for without end.
bool HeatPolicy::is_load_pinned() const {
  const RangeSet& pinned = context_.holds.get_pinned_keys(context_.clock.get_monotonic_ns());
  return context_.sampler.compute_share(pinned, context_.find_short_window().begin.access_count) >
         1 - kRateTolerance;
}

size_t HeatPolicy::get_max_importer_count() const {
  const size_t count = context_.settings.max_importer_count;
  return hot_spot_.urgency == Urgency::kImbalance ? (count + 1) / 2 : count;
}

bool HeatPolicy::admit_offer(const HeatOffer& offer, const LoadReport& load) {
  if (load.process_rate > offer.max_process_rate) return false;
  admitted_rate_ = load.process_rate + (1 + kRateTolerance) * offer.offered_rate;
  return true;
}

HeatPolicy::Plan HeatPolicy::make_plan(std::vector<ShardId> importers, Nanoseconds now_ns) const {
  std::erase_if(importers, [&](ShardId peer) {
    return !context_.loads.may_import(peer) ||
           context_.loads.get_report(peer).process_rate > hot_spot_.max_importer_rate;
  });
  std::vector<std::string_view> samples =
      context_.sampler.list_samples(hot_spot_.window.begin.access_count);
  const size_t total_count = samples.size();
  erase_exported_samples(samples);
  if (samples.empty()) return {};
  const double sample_rate = hot_spot_.window.get_access_rate() / total_count;
  if (sample_rate * samples.size() <= hot_spot_.threshold_rate) return {};
  const std::vector<SampledRange> candidates = list_movable_ranges(samples, now_ns);
  if (absl::c_all_of(candidates, [](const SampledRange& part) { return part.samples.empty(); })) {
    return {};  // The rest takes a millisecond, which a held hot spot would pay repeatedly.
  }
  const double demand_rate = hot_spot_.demand_rate * samples.size() / total_count;
  const std::vector<ImporterShare> shares = compute_shares(std::move(importers), demand_rate);
  if (shares.empty()) return {};

  double shed_rate = 0;
  for (const ImporterShare& share : shares) shed_rate += share.access_rate;
  // At an onset, a saturated exporter needs half of its share to forward its backlog.
  if (hot_spot_.urgency != Urgency::kImbalance && hot_spot_.is_onset) {
    shed_rate += (demand_rate - shed_rate) / 2;
  }
  const auto shed_count = static_cast<size_t>(samples.size() * shed_rate / demand_rate);
  HotRangeLimits limits{
      .sample_count = shed_count,
      .segment_sample_count = std::max(2 * kMinSampleCount, shed_count / (shares.size() + 1)),
      .max_slot_sample_count = static_cast<size_t>(kMaxSlotFraction * samples.size()),
      .small_record_count = context_.settings.small_record_count};
  const IndivisibleLimits indivisible_limits{
      .max_sample_count = static_cast<size_t>(
          samples.size() * std::min(kMaxSlotFraction, hot_spot_.threshold_rate / demand_rate)),
      .max_small_sample_count = hot_spot_.urgency == Urgency::kImbalance
                                    ? samples.size()
                                    : std::min(limits.max_slot_sample_count, kMaxSamplesPerListing),
      .small_record_count = context_.settings.small_record_count};
  collapse_directories(samples, indivisible_limits, context_.state);
  if (may_move_dominant_slot(samples, now_ns)) limits.max_slot_sample_count = samples.size();
  const std::vector<SampledRange> ranges = select_hot_ranges(candidates, limits, context_.state);
  size_t selected_count = 0;
  for (const SampledRange& range : ranges) selected_count += range.samples.size();
  // Where packets are the limit, the owner of a dominant slot needs those of its other ranges.
  const double min_fraction = context_.has_slow_network() && find_dominant_slot(samples)
                                  ? kMinRemainderFraction
                                  : kRateTolerance;
  if (selected_count < min_fraction * samples.size()) return {};
  uint64_t record_count = 0;
  for (const SampledRange& range : ranges) record_count += context_.count_records(range.range);
  if (!detector_.is_hot_for_move_time(hot_spot_, record_count)) return {};
  return {divide_ranges(ranges, shares), demand_rate / samples.size(),
          sample_rate * (samples.size() - selected_count)};
}

bool HeatPolicy::may_move_dominant_slot(SampleSpan samples, Nanoseconds now_ns) const {
  if (hot_spot_.slowdown < kMinSlowdownForDominantSlot) return false;
  const std::optional<std::string_view> slot = find_dominant_slot(samples);
  if (!slot) return false;
  const KeyRange range = get_prefix_range(*slot);
  if (context_.holds.has_heat_import_since(range, now_ns - kDominantSlotHoldNs)) return false;
  size_t record_count = 0;
  context_.state.scan_range(Table::kInode, range.begin, range.end,
                            [&](std::string_view, std::string_view) {
                              return ++record_count <= kMaxDominantInodeRecordCount;
                            });
  return record_count <= kMaxDominantInodeRecordCount;
}

std::vector<ImporterShare> HeatPolicy::compute_shares(std::vector<ShardId> importers,
                                                      double demand_rate) const {
  const LoadTable& loads = context_.loads;
  const BalancerSettings& settings = context_.settings;
  const auto get_rate = [&](ShardId shard) { return loads.get_report(shard).process_rate; };
  absl::c_stable_sort(importers, [&](ShardId left, ShardId right) {
    return std::pair(loads.is_on_backup_server(left), get_rate(left)) <
           std::pair(loads.is_on_backup_server(right), get_rate(right));
  });
  const auto slow_begin =
      absl::c_stable_partition(importers, [&](ShardId peer) { return !context_.is_slow(peer); });
  if (hot_spot_.slowdown > 1) importers.erase(slow_begin, importers.end());
  const size_t peer_count = loads.get_peers().size();
  const double mean_rate =
      (loads.compute_mean_rate() * peer_count + demand_rate) / (peer_count + 1);
  const double level_ratio = hot_spot_.urgency == Urgency::kImbalance ? 1 + kRateTolerance : 1;
  const double sufficient_level = std::max(level_ratio * mean_rate, settings.min_hot_rate / 2);

  // Water-filling: `level` is the rate of each importer after the exports, and that of this process
  // times its slowdown.
  const double process_rate = demand_rate + hot_spot_.colocated_rate;
  double level = process_rate * hot_spot_.slowdown;
  std::vector<ImporterShare> shares;
  for (const ShardId importer : importers) {
    if (shares.size() == get_max_importer_count() || (!shares.empty() && level <= sufficient_level))
      break;
    if (get_rate(importer) >= level) continue;
    const double capacity = 1 / hot_spot_.slowdown + shares.size();
    level = (level * capacity + get_rate(importer)) / (capacity + 1);
    shares.push_back({importer});
  }
  // The other shards of the process shed their own parts.
  for (ImporterShare& share : shares) {
    share.access_rate = (level - get_rate(share.importer)) * demand_rate / process_rate;
  }
  std::erase_if(shares, [](const ImporterShare& share) { return share.access_rate <= 0; });
  return shares;
}

void HeatPolicy::erase_exported_samples(std::vector<std::string_view>& samples) const {
  std::erase_if(samples, [&](std::string_view slot) {
    return context_.host.get_range_map().find_owner(slot).shard != context_.shard ||
           absl::c_any_of(context_.host.get_exports(), [&](const Export& migration) {
             return migration.range.contains_key(slot);
           });
  });
}

std::vector<SampledRange> HeatPolicy::list_movable_ranges(SampleSpan samples,
                                                          Nanoseconds now_ns) const {
  constexpr size_t kPartsPerQuery = 8;
  std::vector<SampledRange> ranges;
  for (std::string cursor; !samples.empty();
       samples = find_samples(samples, cursor, kKeySpaceEnd)) {
    KeyRange rest = context_.host.get_range_map().find_row(samples.front()).copy_row().range;
    if (rest.begin < cursor) rest.begin = samples.front();  // Skips the parts without samples.
    std::vector<KeyRange> parts =
        context_.holds.list_movable_parts(rest, hot_spot_.urgency, kPartsPerQuery, now_ns);
    cursor = parts.size() < kPartsPerQuery ? rest.end : parts.back().end;
    for (KeyRange& part : parts) {
      const SampleSpan part_samples = find_samples(samples, part.begin, part.end);
      ranges.push_back({std::move(part), part_samples});
    }
  }
  return ranges;
}

}  // namespace canopy
