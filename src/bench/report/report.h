// The figures of a run as JSON, from which the text and HTML reports are rendered.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/report/replay_summary.h"

namespace canopy {

// An object of sections. A section is an object of scalars, or an array of such objects with equal
// keys. A figure that was not measured is null.
using Report = nlohmann::ordered_json;

// `numerator / denominator` with four decimals; null if `denominator` is 0.
Report make_ratio(double numerator, double denominator);
// In milliseconds; null if `histogram` is empty.
Report make_quantile(const LatencyHistogram& histogram, uint64_t permille);
// The servers' costs over the whole run. Empty if the servers were not sampled.
Report make_server_section(const ClusterLoad& load);

Report make_replay_report(const ReplaySummary& summary, size_t slowest_count);

struct ReportTable {
  std::string title;
  bool has_header_row = false;
  std::vector<std::vector<std::string>> rows;
};

// One table per section that is not empty.
std::vector<ReportTable> make_report_tables(const Report& report);
std::string format_report_text(const Report& report);

}  // namespace canopy
