#include "balancer/burst_policy.h"

#include <absl/algorithm/container.h>

#include <cmath>
#include <map>

#include "balancer/cut_point.h"
#include "balancer/directory_division.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// The writes of a burst are at least this share of the shard's accesses. Those in the backlog after
// a stall or a failover are not, because most traffic is reads.
constexpr double kMinBurstShare = 1.0 / 3;
// The share of the directory has risen at least by this factor.
constexpr double kMinShareIncrease = 4;
// An inode that this share of the writes link to gets an importer of its own.
constexpr double kMinInodeShare = 1.0 / 12;
// Leaves out the busiest and slowest peers.
constexpr double kImporterFraction = 0.75;

}  // namespace

void BurstPolicy::record_write(std::string_view key) {
  writes_.push_back(
      {std::string(round_down_to_boundary(key)), 0, context_.sampler.get_access_count() - 1});
}

void BurstPolicy::record_linked_inode(std::string_view key) {
  // The tasks of a batch run after all of them have been recorded.
  for (auto write = writes_.rbegin(); write != writes_.rend() && write->time_ns == 0; ++write) {
    if (!write->inode_slot.empty()) continue;
    write->inode_slot = round_down_to_boundary(key);
    return;
  }
}

void BurstPolicy::finish_turn(Nanoseconds now_ns) {
  for (auto write = writes_.rbegin(); write != writes_.rend() && write->time_ns == 0; ++write) {
    write->time_ns = now_ns;
  }
  while (!writes_.empty() && writes_.front().time_ns < now_ns - context_.settings.onset_window_ns) {
    writes_.pop_front();
  }
  if (writes_.size() < context_.settings.onset_write_count) return;
  std::vector<std::string_view> slots(writes_.size());
  absl::c_transform(writes_, slots.begin(),
                    [](const Write& write) -> std::string_view { return write.slot; });
  absl::c_sort(slots);
  const auto placement = find_burst_directory(slots);
  if (placement && !context_.is_paused) spread_directory(*placement, slots, now_ns);
  writes_.clear();
}

std::optional<std::string_view> BurstPolicy::find_burst_directory(SampleSpan slots) const {
  const uint64_t first_access = writes_.front().access_index;
  const double access_count = context_.sampler.get_access_count() - first_access;
  // The deepest directory with two thirds of the writes.
  const size_t majority_count = (2 * slots.size() + 2) / 3;
  if (majority_count < 2 * kMinBurstShare / 3 * access_count) return std::nullopt;
  std::string_view placement;
  for (size_t index = 0; index + majority_count <= slots.size(); ++index) {
    const std::string_view common =
        find_common_placement(slots[index], slots[index + majority_count - 1]);
    if (common.size() > placement.size()) placement = common;
  }
  const KeyRange range = get_prefix_range(placement);
  const double share = find_samples(slots, range.begin, range.end).size() / access_count;
  if (share < kMinBurstShare) return std::nullopt;

  // An idle shard counts as one with BalancerSettings::min_hot_rate in other directories.
  const BalancerSettings& settings = context_.settings;
  const uint64_t earlier_access = std::min(
      first_access, context_.meter.find_window(settings.sustained_window_ns).begin.access_count);
  const std::vector<std::string_view> earlier =
      context_.sampler.list_samples(earlier_access, first_access);
  const double earlier_count = first_access - earlier_access;
  const double earlier_share =
      earlier_count * find_samples(earlier, range.begin, range.end).size() /
      std::max<size_t>(earlier.size(), 1) /
      std::max(earlier_count, settings.min_hot_rate * settings.sustained_window_ns / kSecond);
  if (share < kMinShareIncrease * earlier_share) return std::nullopt;
  return placement;
}

std::vector<ShardId> BurstPolicy::choose_importers(Nanoseconds now_ns) const {
  const LoadTable& loads = context_.loads;
  std::vector<ShardId> importers = loads.list_available_peers(now_ns);
  std::erase_if(importers, [&](ShardId peer) {
    return loads.get_report(peer).refuses_imports ||
           absl::c_linear_search(loads.get_colocated_shards(), peer);
  });
  const auto get_cost = [&](ShardId peer) {
    const LoadReport& report = loads.get_report(peer);
    return (report.process_rate + loads.compute_mean_rate() + 1) * (report.commit_latency_us + 1);
  };
  absl::c_stable_sort(
      importers, [&](ShardId left, ShardId right) { return get_cost(left) < get_cost(right); });
  importers.resize(std::ceil(importers.size() * kImporterFraction));
  return importers;
}

std::vector<KeyRange> BurstPolicy::list_hot_inodes() const {
  std::map<std::string_view, size_t> counts;
  for (const Write& write : writes_) ++counts[write.inode_slot];
  std::vector<KeyRange> ranges;
  for (const auto& [slot, count] : counts) {
    if (!slot.empty() && count >= kMinInodeShare * writes_.size())
      ranges.push_back(get_prefix_range(slot));
  }
  return ranges;
}

void BurstPolicy::spread_directory(std::string_view placement, SampleSpan slots,
                                   Nanoseconds now_ns) {
  const std::vector<ShardId> importers = choose_importers(now_ns);
  if (importers.empty()) return;
  const KeyRange range = get_prefix_range(placement);
  // An importer sees the requests that waited for its handoff all at once.
  if (context_.holds.has_recent_import(range, now_ns)) return;
  // The median depth of the directories that are written to.
  std::vector<size_t> depths;
  for (const std::string_view slot : find_samples(slots, range.begin, range.end)) {
    depths.push_back(list_enclosing_placements(slot).size() -
                     list_enclosing_placements(placement).size());
  }
  absl::c_sort(depths);
  std::vector<KeyRange> pieces = list_hot_inodes();
  pieces.resize(std::min(pieces.size(), importers.size() * 2 / 3));
  for (KeyRange& piece : divide_directory(context_.state, placement, depths[depths.size() / 2],
                                          importers.size() - pieces.size())) {
    pieces.push_back(std::move(piece));
  }
  const RangeMap& map = context_.host.get_range_map();
  bool has_exported = false;
  for (size_t index = 0; index < pieces.size(); ++index) {
    // The earlier exports of this loop block their keys, so an inode is left out of its directory's
    // piece.
    const RangeSet blocked = context_.holds.collect_blocked_ranges(Urgency::kOverload, now_ns);
    for (const KeyRange& part : blocked.subtract_from(pieces[index])) {
      bool is_owned = false;
      map.visit_rows(part.begin, part.end, [&](const RangeRowView& row) {
        return !(is_owned = row.ownership.shard == context_.shard);
      });
      if (!is_owned) continue;
      context_.host.start_export(part, importers[index], MoveReason::kBurst);
      has_exported = true;
    }
  }
  if (has_exported) mark_trace_point("balancer.split_by_burst");
}

}  // namespace canopy
