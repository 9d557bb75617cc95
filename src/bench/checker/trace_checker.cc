#include "bench/checker/trace_checker.h"

#include <fmt/format.h>

#include "bench/checker/search.h"
#include "bench/checker/trace_history.h"

namespace canopy::checker {
namespace {

// TraceHistory adds the clock skew to a time and doubles the sum, which must not overflow.
constexpr int64_t kMaxHistoryTimeUs = int64_t{1} << 61;

void validate_rows(std::span<const TraceOperation> operations, std::span<const HistoryRow> rows) {
  std::vector<bool> has_row(operations.size());
  for (const HistoryRow& row : rows) {
    if (has_row.at(row.index)) {
      throw TraceError(fmt::format("the history has operation {} more than once", row.index));
    }
    has_row[row.index] = true;
    const bool is_unknown = row.result == kOutcomeUnknown;
    if ((is_unknown ? row.start_us : row.end_us) > kMaxHistoryTimeUs) {
      throw TraceError(fmt::format("{} of operation {} exceeds {}",
                                   is_unknown ? "start_us" : "end_us", row.index,
                                   kMaxHistoryTimeUs));
    }
  }
  for (size_t index = 0; index < operations.size(); ++index) {
    if (has_row[index] || !is_write(operations[index].call)) continue;
    throw TraceError(fmt::format("the history lacks operation {} ({}); every write is required",
                                 index, describe_operation(operations[index])));
  }
}

// Checks each count against its bounds, and leaves to the search those that it can check exactly.
void check_counts(TraceHistory& history, TraceCheckReport& report) {
  const CounterBounds counters(history.list_counter_changes());
  for (uint32_t index = 0; index < history.get_size(); ++index) {
    const std::optional<TraceHistory::CounterRead> read = history.find_counter_read(index);
    if (!read) continue;
    const auto [minimum, maximum, change_count] =
        counters.get_bounds(read->counter, history.get_interval(index));
    if (std::cmp_less(read->value, minimum) || std::cmp_greater(read->value, maximum)) {
      report.result = {
          Verdict::kViolation,
          fmt::format("The {} count must be between {} and {} in this result:\n  {}\n",
                      read->is_entry_count ? "entry" : "link", std::max<int64_t>(minimum, 0),
                      maximum, history.describe_observation(index))};
      return;
    }
    const bool is_atomic = !read->is_entry_count || change_count == 0 ||
                           read->value + change_count <= kMaxPageEntryCount;
    if (is_atomic && change_count <= kMaxConcurrentCountChanges) continue;
    history.ignore_counter_read(index);
    ++(read->is_entry_count ? report.bounded_entry_counts : report.bounded_link_counts);
  }
}

}  // namespace

TraceCheckReport check_trace(std::span<const TreeEntry> setup,
                             std::span<const TraceOperation> operations,
                             std::span<const HistoryRow> rows, const TraceCheckSettings& settings) {
  validate_rows(operations, rows);
  TraceCheckReport report;
  for (const HistoryRow& row : rows) report.unknown_outcome_count += row.result == kOutcomeUnknown;
  TraceHistory history(setup, operations, rows, settings);
  check_counts(history, report);
  if (report.result.verdict == Verdict::kLinearizable) {
    report.result =
        search_linearization(history, history.make_initial_state(), settings.work_limit);
  }
  return report;
}

}  // namespace canopy::checker
