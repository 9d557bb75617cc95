// Checks that the recorded history of a workload is linearizable.
#pragma once

#include "bench/checker/checker.h"
#include "bench/trace_format.h"

namespace canopy::checker {

// A count that overlaps more changes than this is only checked against bounds.
inline constexpr int64_t kMaxConcurrentCountChanges = 8;

struct TraceCheckSettings {
  bool is_superuser = false;  // Whether the replay ran with uid 0.
  int64_t clock_skew_us = 0;  // The most by which the clocks of two replayers differ.
  uint64_t work_limit = CheckSettings().work_limit;
};

struct TraceCheckReport {
  CheckResult result;
  uint64_t unknown_outcome_count = 0;
  // Results that were only checked to lie between the least and the greatest possible value.
  uint64_t bounded_link_counts = 0;
  uint64_t bounded_entry_counts = 0;
};

// A call that returned in the microsecond in which another started precedes it, because a reply and
// a request together take longer than that. `rows` may omit reads. Throws TraceError if `rows`
// lacks a write, repeats an operation, or has a malformed value or a time above 2^61.
TraceCheckReport check_trace(std::span<const TreeEntry> setup,
                             std::span<const TraceOperation> operations,
                             std::span<const HistoryRow> rows,
                             const TraceCheckSettings& settings = {});

}  // namespace canopy::checker
