#include "balancer/balancer_context.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr double kMaxRowFractionOfShard = 1.0 / 32;
constexpr double kMaxImportedFractionOfTrashLimit = 0.75;  // Covers the error of the estimates.
constexpr size_t kMaxExportCount = 512;
constexpr double kSaturatedBusyFraction = 0.95;
constexpr double kCongestedLatencyRatio = 3;  // Of the commit latency to the peers' mean.

}  // namespace

BalancerContext::BalancerContext(const ShardContext& shard_context,
                                 const BalancerSettings& balancer_settings,
                                 BalancerHost& balancer_host)
    : shard(shard_context.shard),
      settings(balancer_settings),
      clock(shard_context.clock),
      state(shard_context.get_state()),
      capacity_level(shard_context.capacity_level),
      commit_stall_ns(shard_context.commit_stall_ns),
      host(balancer_host),
      sampler(settings.sample_stride, shard_context.random_seed),
      meter(take_reading(clock.get_monotonic_ns()), 2 * settings.long_window_ns),
      loads(shard, settings, shard_context.random_seed),
      holds(settings, state, host) {
  loads.raise_shard_count(shard_context.shard_count);
}

uint64_t BalancerContext::get_size_limit() const {
  const size_t peer_count = loads.get_peers().size();
  const uint64_t own_count = measure_shard_size(state);
  const double mean_record_count =
      (loads.compute_mean_size(own_count) * peer_count + own_count) / (peer_count + 1);
  return std::max<uint64_t>(settings.max_range_record_count,
                            mean_record_count * kMaxRowFractionOfShard);
}

std::optional<OfferedTrash> BalancerContext::describe_trash(const KeyRange& range) const {
  const uint64_t byte_count = estimate_trash_bytes(state, range);
  if (byte_count == 0) return std::nullopt;
  return OfferedTrash{byte_count, estimate_trash_bytes(state, get_prefix_range(""))};
}

bool BalancerContext::has_room_for_trash(const OfferedTrash& trash, uint64_t reserved_bytes) const {
  const double byte_count =
      estimate_trash_bytes(state, get_prefix_range("")) + reserved_bytes + trash.byte_count;
  return byte_count <=
         std::max<double>(kMaxImportedFractionOfTrashLimit * host.get_trash_limit_bytes(),
                          trash.exporter_byte_count);
}

bool BalancerContext::is_saturated(const LoadWindow& window) const {
  return window.get_busy_fraction() >= kSaturatedBusyFraction || is_congested();
}

bool BalancerContext::is_congested() const {
  const double normal_ns = loads.compute_mean_latency_us() * kMicrosecond + kLatencyToleranceNs;
  return host.get_commit_latency_ns() >= kCongestedLatencyRatio * normal_ns;
}

size_t BalancerContext::compute_export_budget() const {
  const size_t running_count = std::ranges::count_if(
      host.get_exports(),
      [](const Export& migration) { return migration.reason != MoveReason::kOperator; });
  return kMaxExportCount - std::min(running_count, kMaxExportCount);
}

ShardId BalancerContext::find_previous_owner(std::string_view boundary) const {
  const RangeMap& range_map = host.get_range_map();
  const size_t radius = range_map.find_row(boundary).begin == boundary ? 1 : 0;
  return range_map.list_rows_around(boundary, radius).front().ownership.shard;
}

}  // namespace canopy
