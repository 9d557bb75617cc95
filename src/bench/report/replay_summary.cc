#include "bench/report/replay_summary.h"

#include <algorithm>
#include <sstream>

#include "model/key.h"

namespace canopy {
namespace {

constexpr std::string_view kSummaryFileHeader = "canopy replay summary, version 2\n";
constexpr size_t kMaxUnexpectedCount = 10;
constexpr int64_t kMaxIntervalCount = 1200;

uint64_t hash_operation(const TraceOperation& operation, uint64_t index) {
  return hash_name(operation.path) * (2 * index + 1) + operation.time_us;
}

template <typename Element>
Element& get_or_append(std::vector<Element>& elements, size_t index) {
  if (index >= elements.size()) elements.resize(index + 1);
  return elements[index];
}

template <typename IsBefore>
void insert_sample(std::vector<OperationSample>& samples, const OperationSample& sample,
                   size_t limit, IsBefore is_before) {
  samples.insert(std::upper_bound(samples.begin(), samples.end(), sample, is_before), sample);
  if (samples.size() > limit) samples.pop_back();
}

void add_slow_sample(ReplaySummary& summary, const OperationSample& sample) {
  insert_sample(summary.slowest, sample, kMaxSlowestCount, [](const auto& left, const auto& right) {
    return std::pair(left.time_us - left.end_us, left.index) <
           std::pair(right.time_us - right.end_us, right.index);
  });
}

void add_unexpected_sample(ReplaySummary& summary, const OperationSample& sample) {
  insert_sample(summary.unexpected, sample, kMaxUnexpectedCount,
                [](const auto& left, const auto& right) { return left.index < right.index; });
}

void merge_burst(BurstSummary& burst, const BurstSummary& other) {
  burst.onset_writes.merge_from(other.onset_writes);
  burst.writes.merge_from(other.writes);
  for (size_t index = 0; index < other.windows.size(); ++index) {
    get_or_append(burst.windows, index).merge_from(other.windows[index]);
  }
}

void check_completeness(const OperationTrace& trace, const ReplaySummary& summary) {
  if (summary.recorded_checksum == summary.trace_checksum) return;
  throw TraceError(fmt::format(
      "a part is missing or repeated: the files hold {} operations, expected each of {} once",
      summary.operations.count, trace.operations.size()));
}

ReplaySummary decode_summary_file(std::string_view content) {
  if (!content.starts_with(kSummaryFileHeader)) {
    throw DecodeError("not a summary that this version of `canopy bench replay` wrote");
  }
  Decoder decoder(content.substr(kSummaryFileHeader.size()));
  const auto checksum = decoder.read<uint64_t>();
  if (checksum != hash_name(decoder.get_remainder())) throw DecodeError("checksum mismatch");
  return decoder.read<ReplaySummary>();
}

}  // namespace

std::optional<int64_t> BurstSummary::get_relief_us(int64_t threshold_us) const {
  size_t run_begin = 0;
  size_t run_length = 0;
  for (size_t index = 0; index < windows.size(); ++index) {
    if (windows[index].count == 0) continue;
    if (run_length == 0) run_begin = index;
    run_length = windows[index].get_quantile_us(500) < threshold_us ? run_length + 1 : 0;
    if (run_length == kReliefWindowCount) return run_begin * kReliefWindowUs;
  }
  return std::nullopt;
}

uint64_t ReplaySummary::get_unknown_count() const {
  return result_counts.size() > kOutcomeUnknown ? result_counts[kOutcomeUnknown] : 0;
}

int64_t ReplaySummary::get_first_burst_us() const {
  int64_t time_us = INT64_MAX;
  for (const BurstSummary& burst : bursts) {
    if (burst.end_us > 0) time_us = std::min(time_us, burst.begin_us);
  }
  return time_us;
}

LatencyHistogram ReplaySummary::merge_intervals(LatencyHistogram TimelineInterval::*traffic,
                                                int64_t from_us, int64_t to_us) const {
  LatencyHistogram merged;
  for (int64_t index = from_us / interval_us;
       index < std::ssize(timeline) && index * interval_us < to_us; ++index) {
    merged.merge_from(timeline[index].*traffic);
  }
  return merged;
}

void ReplaySummary::merge_from(const ReplaySummary& other) {
  if (other.trace_checksum != trace_checksum || other.bursts.size() != bursts.size()) {
    throw std::invalid_argument("the summary is of a different workload");
  }
  recorded_checksum += other.recorded_checksum;
  client_count += other.client_count;
  end_us = std::max(end_us, other.end_us);
  for (size_t result = 0; result < other.result_counts.size(); ++result) {
    get_or_append(result_counts, result) += other.result_counts[result];
  }
  wrong_count += other.wrong_count;
  operations.merge_from(other.operations);
  calls.merge_from(other.calls);
  before_bursts.merge_from(other.before_bursts);
  between_bursts.merge_from(other.between_bursts);
  lateness.merge_from(other.lateness);
  for (size_t index = 0; index < bursts.size(); ++index) {
    merge_burst(bursts[index], other.bursts[index]);
  }
  for (size_t index = 0; index < other.timeline.size(); ++index) {
    TimelineInterval& interval = get_or_append(timeline, index);
    interval.burst_writes.merge_from(other.timeline[index].burst_writes);
    interval.background.merge_from(other.timeline[index].background);
  }
  for (const OperationSample& sample : other.slowest) add_slow_sample(*this, sample);
  for (const OperationSample& sample : other.unexpected) add_unexpected_sample(*this, sample);
  process_count += other.process_count;
  connection_count += other.connection_count;
  forward_count += other.forward_count;
  max_forward_count = std::max(max_forward_count, other.max_forward_count);
  retransmission_count += other.retransmission_count;
  client_cpu_ns += other.client_cpu_ns;
  peak_busy_permille = std::max(peak_busy_permille, other.peak_busy_permille);
  if (other.load.interval_us > 0) load = other.load;
}

SummaryRecorder::SummaryRecorder(const OperationTrace& trace) : trace_(trace) {
  for (size_t index = kBackgroundTagIndex + 1; index < trace.tags.size(); ++index) {
    summary_.bursts.push_back({.tag = escape_text(trace.tags[index])});
  }
  for (size_t index = 0; index < trace.operations.size(); ++index) {
    const TraceOperation& operation = trace.operations[index];
    summary_.trace_checksum += hash_operation(operation, index);
    if (operation.tag_index == kBackgroundTagIndex || !is_write(operation.call)) continue;
    BurstSummary& burst = summary_.bursts[operation.tag_index - 1];
    if (burst.end_us == 0) burst.begin_us = operation.time_us;
    burst.end_us = operation.time_us + 1;
  }
  first_burst_us_ = summary_.get_first_burst_us();
  const int64_t duration_us = trace.operations.empty() ? 0 : trace.operations.back().time_us;
  summary_.interval_us = (duration_us / kReliefWindowUs / kMaxIntervalCount + 1) * kReliefWindowUs;
}

void SummaryRecorder::record_row(const HistoryRow& row) {
  const TraceOperation& operation = trace_.operations[row.index];
  summary_.recorded_checksum += hash_operation(operation, row.index);
  summary_.end_us = std::max(summary_.end_us, row.end_us);
  const int64_t idle_us = std::exchange(end_times_by_client_[operation.client], row.end_us);
  summary_.client_count = end_times_by_client_.size();
  summary_.lateness.add_value(row.start_us - std::max(operation.time_us, idle_us));

  const int64_t latency_us = row.end_us - operation.time_us;
  record_latency(operation, latency_us);
  if (summary_.slowest.size() < kMaxSlowestCount ||
      latency_us >= summary_.slowest.back().end_us - summary_.slowest.back().time_us) {
    add_slow_sample(summary_, make_sample(row));
  }
  ++get_or_append(summary_.result_counts, row.result);
  if (!trace_.is_expected(operation, row.result)) {
    summary_.wrong_count += row.result != kOutcomeUnknown;
    add_unexpected_sample(summary_, make_sample(row));
  }
}

void SummaryRecorder::record_latency(const TraceOperation& operation, int64_t latency_us) {
  summary_.operations.add_value(latency_us);
  summary_.calls.add_value(operation.call, latency_us);
  const auto is_active = [&](const BurstSummary& burst) {
    return burst.begin_us <= operation.time_us && operation.time_us < burst.end_us;
  };
  if (operation.tag_index == kBackgroundTagIndex &&
      operation.time_us >= first_burst_us_ - kBaselineUs &&
      std::none_of(summary_.bursts.begin(), summary_.bursts.end(), is_active)) {
    summary_.between_bursts.add_value(operation.call, latency_us);
    if (operation.time_us < first_burst_us_) {
      summary_.before_bursts.add_value(operation.call, latency_us);
    }
  }
  TimelineInterval& interval =
      get_or_append(summary_.timeline, operation.time_us / summary_.interval_us);
  if (operation.tag_index == kBackgroundTagIndex) {
    interval.background.add_value(latency_us);
  } else if (is_write(operation.call)) {
    interval.burst_writes.add_value(latency_us);
    BurstSummary& burst = summary_.bursts[operation.tag_index - 1];
    const int64_t offset_us = operation.time_us - burst.begin_us;
    burst.writes.add_value(latency_us);
    if (offset_us < kOnsetUs) burst.onset_writes.add_value(latency_us);
    get_or_append(burst.windows, offset_us / kReliefWindowUs).add_value(latency_us);
  }
}

OperationSample SummaryRecorder::make_sample(const HistoryRow& row) const {
  const TraceOperation& operation = trace_.operations[row.index];
  return {.index = row.index,
          .client = operation.client,
          .time_us = operation.time_us,
          .start_us = row.start_us,
          .end_us = row.end_us,
          .description = describe_operation(operation),
          .expected = format_results(trace_.expected_results[operation.expected_index]),
          .result = row.result};
}

ReplaySummary merge_history_files(const OperationTrace& trace,
                                  const std::vector<std::string>& files) {
  SummaryRecorder recorder(trace);
  for (const std::string& file : files) {
    HistoryListing history = read_history_file(file, trace.operations.size());
    std::stable_sort(history.rows.begin(), history.rows.end(),
                     [](const auto& left, const auto& right) { return left.index < right.index; });
    for (const HistoryRow& row : history.rows) recorder.record_row(row);
  }
  check_completeness(trace, recorder.get_summary());
  return recorder.get_summary();
}

ReplaySummary merge_summary_files(const OperationTrace& trace,
                                  const std::vector<std::string>& files) {
  ReplaySummary summary = SummaryRecorder(trace).get_summary();
  for (const std::string& file : files) {
    std::ostringstream content;
    content << std::ifstream(file).rdbuf();
    try {
      summary.merge_from(decode_summary_file(content.view()));
    } catch (const std::exception& error) {
      throw TraceError(fmt::format("{}: {}", file, error.what()));
    }
  }
  check_completeness(trace, summary);
  return summary;
}

std::string encode_summary_file(const ReplaySummary& summary) {
  const std::string body = encode(summary);
  return std::string(kSummaryFileHeader) + encode(hash_name(body)) + body;
}

}  // namespace canopy
