#include "bench/report/report.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace canopy {
namespace {

constexpr int64_t kEndOfRunUs = std::numeric_limits<int64_t>::max();

// The counters do not distinguish tags, so these cover all traffic in [begin_us, end_us).
Report make_server_figures(const ClusterLoad& load, int64_t begin_us, int64_t end_us) {
  if (load.interval_us == 0) return Report::object();
  const auto sum_series = [&](const CounterSeries& series) {
    return load.sum_amounts(series, begin_us, end_us);
  };
  const double operation_count = sum_series(load.operations);
  return {
      {"forwards_per_op", make_ratio(sum_series(load.forwards), operation_count)},
      {"cpu_us_per_op", make_ratio(sum_series(load.cpu_ns) / 1e3, operation_count)},
      {"cross_shard_share", make_ratio(sum_series(load.cross_shard_operations), operation_count)},
      {"migrations", sum_series(load.migrations)}};
}

Report make_relief_time(const BurstSummary& burst, int64_t threshold_us) {
  const std::optional<int64_t> relief_us = burst.get_relief_us(threshold_us);
  return relief_us ? Report(*relief_us / 1000) : Report();
}

Report make_call_section(const CallLatencies& calls) {
  if (calls.reads.count + calls.writes.count == 0) return Report::object();
  return {{"median_read_ms", make_quantile(calls.reads, 500)},
          {"read_p999_ms", make_quantile(calls.reads, 999)},
          {"median_write_ms", make_quantile(calls.writes, 500)},
          {"write_p999_ms", make_quantile(calls.writes, 999)},
          {"longest_write_ms", make_quantile(calls.writes, 1000)}};
}

Report make_baseline_section(const ReplaySummary& summary) {
  Report section = make_call_section(summary.before_bursts);
  if (section.empty()) return section;
  const int64_t end_us = summary.get_first_burst_us();
  section.update(
      make_server_figures(summary.load, std::max<int64_t>(end_us - kBaselineUs, 0), end_us));
  return section;
}

Report make_burst_row(const ReplaySummary& summary, const BurstSummary& burst) {
  const int64_t relative_threshold_us =
      std::max(kReliefLatencyUs, summary.before_bursts.writes.get_quantile_us(500) * 3 / 2);
  const LatencyHistogram background =
      summary.merge_intervals(&TimelineInterval::background, burst.begin_us, burst.end_us);
  Report row = {{"tag", burst.tag},
                {"start_s", make_ratio(burst.begin_us, 1e6)},
                {"end_s", make_ratio(burst.end_us, 1e6)},
                {"writes", burst.writes.count},
                {"onset_p999_ms", make_quantile(burst.onset_writes, 999)},
                {"relief_ms", make_relief_time(burst, kReliefLatencyUs)},
                {"relative_relief_ms", make_relief_time(burst, relative_threshold_us)},
                {"longest_write_ms", make_quantile(burst.writes, 1000)},
                {"median_write_ms", make_quantile(burst.writes, 500)},
                {"background_p999_ms", make_quantile(background, 999)}};
  row.update(make_server_figures(summary.load, burst.begin_us, burst.end_us));
  return row;
}

// The maximum of each figure. A burst without relief makes the worst relief time null.
Report make_worst_section(const Report& bursts) {
  Report worst = Report::object();
  for (const Report& burst : bursts) {
    for (const auto& [key, value] : burst.items()) worst[key] = std::max(worst[key], value);
  }
  for (const char* key : {"tag", "start_s", "end_s", "writes"}) worst.erase(key);
  for (const Report& burst : bursts) {
    for (const char* key : {"relief_ms", "relative_relief_ms"}) {
      if (burst[key].is_null()) worst[key] = nullptr;
    }
  }
  return worst;
}

Report make_run_section(const ReplaySummary& summary) {
  return {
      {"operations", summary.operations.count},
      {"writes", summary.calls.writes.count},
      {"clients", summary.client_count},
      {"duration_s", make_ratio(summary.end_us, 1e6)},
      {"operations_per_s", make_ratio(summary.operations.count * 1e6, summary.end_us)},
      {"wrong_results", summary.wrong_count},
      {"unknown_results", summary.get_unknown_count()},
      {"median_ms", make_quantile(summary.operations, 500)},
      {"median_read_ms", make_quantile(summary.calls.reads, 500)},
      {"median_write_ms", make_quantile(summary.calls.writes, 500)},
      {"write_p999_ms", make_quantile(summary.calls.writes, 999)},
      {"longest_write_ms", make_quantile(summary.calls.writes, 1000)},
      {"background_p999_ms",
       make_quantile(summary.merge_intervals(&TimelineInterval::background, 0, kEndOfRunUs), 999)}};
}

Report make_result_section(const ReplaySummary& summary) {
  Report section = Report::object();
  for (int result = 0; result < std::ssize(summary.result_counts); ++result) {
    const uint64_t count = summary.result_counts[result];
    if (count > 0) section[std::string(get_result_name(result))] = count;
  }
  return section;
}

Report make_replayer_section(const ReplaySummary& summary) {
  Report section = {{"median_lateness_ms", make_quantile(summary.lateness, 500)},
                    {"lateness_p999_ms", make_quantile(summary.lateness, 999)},
                    {"max_lateness_ms", make_quantile(summary.lateness, 1000)}};
  if (summary.process_count == 0) return section;
  const uint64_t operation_count = summary.operations.count;
  section.update({{"processes", summary.process_count},
                  {"connections", summary.connection_count},
                  {"peak_busy_share", make_ratio(summary.peak_busy_permille, 1000)},
                  {"cpu_us_per_op", make_ratio(summary.client_cpu_ns / 1e3, operation_count)},
                  {"forwards_per_op", make_ratio(summary.forward_count, operation_count)},
                  {"max_forwards", summary.max_forward_count},
                  {"retransmissions", summary.retransmission_count}});
  return section;
}

Report make_sample_rows(const std::vector<OperationSample>& samples, size_t limit) {
  Report rows = Report::array();
  for (const OperationSample& sample : std::span(samples).first(std::min(limit, samples.size()))) {
    rows.push_back({{"index", sample.index},
                    {"client", sample.client},
                    {"time_s", make_ratio(sample.time_us, 1e6)},
                    {"latency_ms", make_ratio(sample.end_us - sample.time_us, 1e3)},
                    {"queued_ms", make_ratio(sample.start_us - sample.time_us, 1e3)},
                    {"result", get_result_name(sample.result)},
                    {"expected", sample.expected},
                    {"operation", sample.description}});
  }
  return rows;
}

}  // namespace

Report make_ratio(double numerator, double denominator) {
  if (denominator == 0) return nullptr;
  return std::round(numerator / denominator * 1e4) / 1e4;
}

Report make_quantile(const LatencyHistogram& histogram, uint64_t permille) {
  if (histogram.count == 0) return nullptr;
  return make_ratio(histogram.get_quantile_us(permille), 1e3);
}

Report make_server_section(const ClusterLoad& load) {
  Report section = make_server_figures(load, 0, kEndOfRunUs);
  if (section.empty()) return section;
  const auto sum_series = [&](const CounterSeries& series) {
    return load.sum_amounts(series, 0, kEndOfRunUs);
  };
  uint64_t busiest_count = 0;
  for (const CounterSeries& series : load.server_operations) {
    busiest_count = std::max(busiest_count, sum_series(series));
  }
  section.update({{"migrated_records", sum_series(load.migrated_records)},
                  {"syncs_per_op", make_ratio(sum_series(load.syncs), sum_series(load.operations))},
                  {"busiest_server_share", make_ratio(busiest_count, sum_series(load.operations))},
                  {"server_count", load.server_operations.size()}});
  return section;
}

Report make_replay_report(const ReplaySummary& summary, size_t slowest_count) {
  Report bursts = Report::array();
  for (const BurstSummary& burst : summary.bursts) {
    if (burst.writes.count > 0) bursts.push_back(make_burst_row(summary, burst));
  }
  return {{"run", make_run_section(summary)},
          {"results", make_result_section(summary)},
          {"servers", make_server_section(summary.load)},
          {"replayer", make_replayer_section(summary)},
          {"before_bursts", make_baseline_section(summary)},
          {"between_bursts", make_call_section(summary.between_bursts)},
          {"bursts", bursts},
          {"worst_burst", make_worst_section(bursts)},
          {"slowest_operations", make_sample_rows(summary.slowest, slowest_count)},
          {"unexpected_results", make_sample_rows(summary.unexpected, summary.unexpected.size())}};
}

}  // namespace canopy
