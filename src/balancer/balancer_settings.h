// The thresholds of the balancer.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace canopy {

// Any positive values are safe. Rates are in accesses (Balancer::record_access) per second.
struct BalancerSettings {
  bool is_enabled = true;

  // Measurement.
  uint32_t sample_stride = 2;  // Mean number of accesses per key sample.
  // The burst window is the shortest one with at least this duration and this many accesses.
  Nanoseconds burst_window_ns = 8 * kMillisecond;
  uint32_t burst_access_count = 512;
  Nanoseconds report_window_ns = 100 * kMillisecond;  // For the rates that peers are told.
  Nanoseconds sustained_window_ns = 500 * kMillisecond;

  // A directory has a burst if it gets this many writes from distinct clients within this time.
  uint32_t onset_write_count = 32;
  Nanoseconds onset_window_ns = 4 * kMillisecond;

  // Splitting by heat.
  double min_hot_rate = 1000;        // A shard below this rate is never hot.
  double hot_ratio = 2;              // A shard is hot above this multiple of its peers' mean rate.
  double saturated_hot_ratio = 1.4;  // Replaces hot_ratio in a saturated process.
  double saturated_busy_fraction = 0.95;
  double congested_slowness = 3;  // Counts as saturation; see BalancerContext::compute_slowness.
  Nanoseconds sweep_delay_ns = 48 * kMillisecond;  // See SweepFilter.
  Nanoseconds sweep_memory_ns = 2 * kSecond;
  uint32_t max_importer_count = 7;               // Per decision.
  uint32_t max_saturated_importer_count = 15;    // Replaces it in a saturated process.
  uint32_t small_directory_record_count = 1024;  // Only a busy process divides such a one.
  uint32_t cheap_record_count = 1000;  // Cold records that an export may include to save a cut.

  // Splitting by size, and merging.
  uint32_t max_range_record_count = 25'000;  // Rises in large namespaces; see get_size_limit.
  uint32_t merge_row_count = 32;             // A shard with at most this many rows merges none.
  Nanoseconds survey_interval_ns = 50 * kMillisecond;

  // How long a range stays after the event that brought it here.
  Nanoseconds import_hold_ns = 500 * kMillisecond;  // Does not bind a saturated process.
  Nanoseconds merge_hold_ns = 60 * kSecond;
  Nanoseconds operator_hold_ns = 300 * kSecond;
  Nanoseconds overloaded_operator_hold_ns = 50 * kMillisecond;  // Outlasts the polls of a move.

  // Messages.
  uint32_t max_peer_count = 32;
  Nanoseconds gossip_interval_ns = 25 * kMillisecond;
  Nanoseconds idle_interval_ns = kSecond;  // Timer period when nothing changes.
  Nanoseconds offer_timeout_ns = 100 * kMillisecond;
};

}  // namespace canopy
