// What the components of one balancer share.
#pragma once

#include <limits>

#include "balancer/access_sampler.h"
#include "balancer/load_meter.h"
#include "balancer/load_table.h"
#include "balancer/range_holds.h"
#include "balancer/range_size.h"
#include "balancer/slowdown_meter.h"
#include "channel/shard_context.h"

namespace canopy {

struct BalancerContext {
  BalancerContext(const ShardContext& shard_context, const BalancerSettings& balancer_settings,
                  BalancerHost& balancer_host);

  LoadReading take_reading(Nanoseconds now_ns) const {
    return {now_ns, sampler.get_access_count(), clock.get_busy_ns(), client_arrival_count};
  }
  bool is_saturated(const LoadWindow& window) const;
  // Whether packets queue at this machine, which the busy time of its event loop does not show.
  bool is_congested() const;
  // Whether `peer` has a slow machine, which saturates at a lower rate.
  bool is_slow(ShardId peer) const {
    return slowdown.compute_slowdown(loads.get_report(peer).get_latency_us() * kMicrosecond) > 1;
  }
  bool has_slow_network() const { return meter.get_last_reading().time_ns < slow_network_end_ns; }
  bool is_paused() const { return pause_version % 2 == 1; }
  bool accepts_imports() const {
    constexpr Nanoseconds kMaxCommitStallNs = kSecond;
    return capacity_level == CapacityLevel::kNormal && settings.is_enabled && !is_paused() &&
           commit_stall_ns < kMaxCommitStallNs;
  }
  LoadWindow find_short_window() const {
    return meter.find_window(settings.short_window_ns, settings.short_window_access_count);
  }
  LoadWindow find_long_window() const { return meter.find_window(settings.long_window_ns); }
  LoadWindow find_report_window() const { return meter.find_window(settings.report_window_ns); }
  // The record count above which a row is split. It is proportional to the mean shard's size in a
  // large namespace, which bounds the number of rows per shard.
  uint64_t get_size_limit() const;
  // Counts only the entries.
  uint64_t count_records(const KeyRange& range) const {
    return state.skip_entries(range.begin, range.end, UINT64_MAX).record_count;
  }
  uint64_t measure_size(const KeyRange& range) const { return measure_range_size(state, range); }
  // std::nullopt if `range` has no trash.
  std::optional<OfferedTrash> describe_trash(const KeyRange& range) const;
  // Whether this shard, with `trash` and `reserved_bytes`, would stay clearly below its limit, or
  // below the exporter. Without the latter, no row could move while all shards are at their limits.
  bool has_room_for_trash(const OfferedTrash& trash, uint64_t reserved_bytes) const;
  // How many more exports may start now. Each start visits all running ones, and pins or holds can
  // divide a range into any number of parts.
  size_t compute_export_budget() const;
  // The owner of the keys just below `boundary`, or of `boundary` if there are none.
  ShardId find_previous_owner(std::string_view boundary) const;

  const ShardId shard;
  const BalancerSettings settings;
  const Clock& clock;
  const StateStore& state;
  const CapacityLevel& capacity_level;
  const Nanoseconds& commit_stall_ns;
  BalancerHost& host;
  uint64_t pause_version = 0;
  uint64_t client_arrival_count = 0;
  Nanoseconds slow_network_end_ns = std::numeric_limits<Nanoseconds>::min();
  AccessSampler sampler;
  LoadMeter meter;
  LoadTable loads;
  SlowdownMeter slowdown{settings};
  RangeHolds holds;
};

}  // namespace canopy
