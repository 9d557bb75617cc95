// The thresholds of the balancer.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace canopy {

// Two rates that differ by less than this fraction count as equal.
inline constexpr double kRateTolerance = 0.25;
// The same for two commit latencies that differ by less than this.
inline constexpr Nanoseconds kLatencyToleranceNs = kMillisecond;

// Any positive values are safe. Rates are in accesses (Balancer::record_access) per second.
struct BalancerSettings {
  bool is_enabled = true;

  // Measurement.
  uint32_t sample_stride = 2;  // Mean number of accesses per key sample.
  // The short window is the shortest one with at least this duration and this many accesses.
  Nanoseconds short_window_ns = 8 * kMillisecond;
  uint32_t short_window_access_count = 512;
  // For the rates in load reports. Offers and reservations last as long.
  Nanoseconds report_window_ns = 100 * kMillisecond;
  // For sustained rates. A hot import stays until it has been measured for this long.
  Nanoseconds long_window_ns = 500 * kMillisecond;
  Nanoseconds evaluation_interval_ns = 50 * kMillisecond;  // Of the policies that are not urgent.
  Nanoseconds idle_interval_ns = kSecond;                  // The timer period if nothing changes.
  uint32_t max_peer_count = 64;

  // A burst has this many writes of distinct clients within half of `short_window_ns`.
  uint32_t burst_write_count = 32;

  // Splitting by heat.
  double min_hot_rate = 1000;        // A shard below this rate is never hot.
  double hot_ratio = 2;              // A shard is hot above this multiple of its peers' mean rate.
  double saturated_hot_ratio = 1.4;  // Replaces hot_ratio in a saturated process.
  double slow_network_hot_ratio = 1.5;  // Replaces hot_ratio while clients use entry shards.
  uint32_t max_importer_count = 15;     // Per decision; half as many without saturation.
  // This many records cost about as much to move as one more row, and fit in one listing page.
  uint32_t small_record_count = 1024;

  // Splitting by size, and merging.
  uint32_t max_range_record_count = 25'000;  // Rises in large namespaces; see get_size_limit.
  uint32_t merge_row_count = 32;             // A shard with at most this many rows merges none.

  // How long a range stays after the event that brought it here.
  Nanoseconds merge_hold_ns = 60 * kSecond;
  Nanoseconds operator_hold_ns = 300 * kSecond;
};

}  // namespace canopy
