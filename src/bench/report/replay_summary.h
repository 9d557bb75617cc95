// Everything that the report of a replay needs, in a form that merges across processes and
// machines.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "bench/report/cluster_load.h"
#include "bench/report/latency_histogram.h"
#include "bench/trace_format.h"

namespace canopy {

inline constexpr int64_t kOnsetUs = 1'000'000;
inline constexpr int64_t kBaselineUs = 1'000'000;  // Measured before the first burst.
inline constexpr int64_t kReliefWindowUs = 50'000;
inline constexpr int64_t kReliefLatencyUs = 10'000;
inline constexpr size_t kReliefWindowCount = 10;
inline constexpr size_t kMaxSlowestCount = 100;

struct CallLatencies {
  LatencyHistogram reads;
  LatencyHistogram writes;

  void add_value(TraceCall call, int64_t latency_us) {
    (is_write(call) ? writes : reads).add_value(latency_us);
  }
  void merge_from(const CallLatencies& other) {
    reads.merge_from(other.reads);
    writes.merge_from(other.writes);
  }
};
CANOPY_FIELDS(CallLatencies, reads, writes)

// Operations belong to the window or interval of their scheduled time.
struct BurstSummary {
  std::string tag;
  int64_t begin_us = 0;  // The burst's writes are scheduled in [begin_us, end_us).
  int64_t end_us = 0;
  LatencyHistogram onset_writes;
  LatencyHistogram writes;
  std::vector<LatencyHistogram> windows;  // Of writes, from `begin_us`.

  // Windows without a write are skipped. Empty if the burst ends before it is relieved.
  std::optional<int64_t> get_relief_us(int64_t threshold_us) const;
};
CANOPY_FIELDS(BurstSummary, tag, begin_us, end_us, onset_writes, writes, windows)

struct TimelineInterval {
  LatencyHistogram burst_writes;
  LatencyHistogram background;
};
CANOPY_FIELDS(TimelineInterval, burst_writes, background)

struct OperationSample {
  uint64_t index = 0;
  uint32_t client = 0;
  int64_t time_us = 0;
  int64_t start_us = 0;
  int64_t end_us = 0;
  std::string description;
  std::string expected;
  int result = 0;
};
CANOPY_FIELDS(OperationSample, index, client, time_us, start_us, end_us, description, expected,
              result)

struct ReplaySummary {
  uint64_t trace_checksum = 0;     // The sum of a hash of each operation in the trace.
  uint64_t recorded_checksum = 0;  // The same over the recorded ones; equal once complete.
  uint64_t client_count = 0;
  int64_t end_us = 0;
  std::vector<uint64_t> result_counts;  // Indexed by result.
  uint64_t wrong_count = 0;             // Known results that were not expected.
  LatencyHistogram operations;
  CallLatencies calls;
  CallLatencies before_bursts;   // In the kBaselineUs before the first burst.
  CallLatencies between_bursts;  // Those, and the later ones outside of all bursts.
  LatencyHistogram lateness;  // From when an operation was due and its client idle, to its start.
  std::vector<BurstSummary> bursts;
  int64_t interval_us = 0;
  std::vector<TimelineInterval> timeline;
  std::vector<OperationSample> slowest;     // By descending latency.
  std::vector<OperationSample> unexpected;  // The first few, unknown outcomes included.
  // A history does not hold the remaining fields.
  uint64_t process_count = 0;
  uint64_t connection_count = 0;
  uint64_t forward_count = 0;
  uint32_t max_forward_count = 0;
  uint64_t retransmission_count = 0;
  Nanoseconds client_cpu_ns = 0;
  uint32_t peak_busy_permille = 0;  // Of any one process; see ReplayLoop.
  ClusterLoad load;

  uint64_t get_unknown_count() const;
  // INT64_MAX if no burst has a write.
  int64_t get_first_burst_us() const;
  // One class of traffic over the intervals of `timeline` that overlap [from_us, to_us).
  LatencyHistogram merge_intervals(LatencyHistogram TimelineInterval::*traffic, int64_t from_us,
                                   int64_t to_us) const;
  // Throws std::invalid_argument if `other` is of a different trace.
  void merge_from(const ReplaySummary& other);
};
CANOPY_FIELDS(ReplaySummary, trace_checksum, recorded_checksum, client_count, end_us, result_counts,
              wrong_count, operations, calls, before_bursts, between_bursts, lateness, bursts,
              interval_us, timeline, slowest, unexpected, process_count, connection_count,
              forward_count, max_forward_count, retransmission_count, client_cpu_ns,
              peak_busy_permille, load)

class SummaryRecorder {
 public:
  // `trace` must outlive the recorder.
  explicit SummaryRecorder(const OperationTrace& trace);

  // Each client's rows must be recorded in index order.
  void record_row(const HistoryRow& row);
  const ReplaySummary& get_summary() const { return summary_; }

 private:
  void record_latency(const TraceOperation& operation, int64_t latency_us);
  OperationSample make_sample(const HistoryRow& row) const;

  const OperationTrace& trace_;
  ReplaySummary summary_;
  int64_t first_burst_us_ = 0;
  absl::flat_hash_map<uint32_t, int64_t> end_times_by_client_;
};

// Both throw TraceError. The files must together hold each operation of `trace` exactly once.
ReplaySummary merge_history_files(const OperationTrace& trace,
                                  const std::vector<std::string>& files);
ReplaySummary merge_summary_files(const OperationTrace& trace,
                                  const std::vector<std::string>& files);

std::string encode_summary_file(const ReplaySummary& summary);

}  // namespace canopy
