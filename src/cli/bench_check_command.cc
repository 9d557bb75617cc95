// canopy bench check
#include <fmt/format.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "bench/checker/trace_checker.h"
#include "cli/bench_commands.h"

namespace canopy {
namespace {

using checker::TraceCheckReport;
using checker::Verdict;

struct CheckOptions {
  std::filesystem::path workload_directory;
  std::vector<std::filesystem::path> history_files;
  uint32_t uid = geteuid();
  checker::TraceCheckSettings settings;
  bool prints_json = false;
};

std::string_view get_verdict_name(Verdict verdict) {
  constexpr std::array kNames{"linearizable", "violation", "inconclusive"};
  return kNames[static_cast<size_t>(verdict)];
}

void print_json_report(const TraceCheckReport& report, size_t operation_count) {
  const nlohmann::ordered_json document{{"verdict", get_verdict_name(report.result.verdict)},
                                        {"operations", operation_count},
                                        {"unknown_outcomes", report.unknown_outcome_count},
                                        {"bounded_link_counts", report.bounded_link_counts},
                                        {"bounded_entry_counts", report.bounded_entry_counts},
                                        {"explanation", report.result.explanation}};
  fmt::print("{}\n", document.dump(2));
}

void print_text_report(const TraceCheckReport& report, size_t operation_count) {
  fmt::print("{}: {} operations, {} with an unknown outcome\n",
             get_verdict_name(report.result.verdict), operation_count,
             report.unknown_outcome_count);
  if (report.bounded_link_counts + report.bounded_entry_counts > 0) {
    fmt::print(
        "{} link counts and {} entry counts were only checked to lie within their possible range:\n"
        "each overlapped more than {} changes, or any change to a directory of several pages.\n",
        report.bounded_link_counts, report.bounded_entry_counts,
        checker::kMaxConcurrentCountChanges);
  }
  fmt::print("{}", report.result.explanation);
}

void run_check(CheckOptions options) {
  const TreeListing setup = read_setup_file(options.workload_directory / "setup.tsv");
  const OperationTrace trace = read_operations_file(options.workload_directory / "ops.tsv");
  std::vector<std::shared_ptr<const TsvReader>> row_storage;
  std::vector<HistoryRow> rows;
  for (const std::filesystem::path& file : options.history_files) {
    const HistoryListing history = read_history_file(file, trace.operations.size());
    row_storage.push_back(history.storage);
    rows.insert(rows.end(), history.rows.begin(), history.rows.end());
  }
  fmt::print(stderr, "checking {} of {} operations\n", rows.size(), trace.operations.size());
  options.settings.is_superuser = options.uid == 0;
  const TraceCheckReport report =
      check_trace(setup.entries, trace.operations, rows, options.settings);
  (options.prints_json ? print_json_report : print_text_report)(report, rows.size());
  if (report.result.verdict == Verdict::kViolation) {
    throw CommandError(ExitCode::kInconsistent, "the history is not linearizable");
  }
  if (report.result.verdict == Verdict::kInconclusive) {
    throw CommandError(ExitCode::kFailure, "the check is inconclusive; raise --work-limit");
  }
}

void add_check_command(CLI::App& program, const GlobalOptions& /*global_options*/) {
  const auto options = std::make_shared<CheckOptions>();
  CLI::App* command = get_bench_group(program).add_subcommand(
      "check", "Check that a recorded history is linearizable");
  command->add_option("WORKLOAD", options->workload_directory, "The workload's directory")
      ->required();
  command->add_option("--history", options->history_files, "The history file of every replayer")
      ->required();
  command->add_option("--uid", options->uid, "The uid that ran the replay; 0 bypasses permissions")
      ->capture_default_str();
  command
      ->add_option("--clock-skew-us", options->settings.clock_skew_us,
                   "The most by which the clocks of two replayers differ")
      ->check(CLI::Range(int64_t{0}, kMaxTraceTimeUs))
      ->capture_default_str();
  command
      ->add_option("--work-limit", options->settings.work_limit,
                   "Backtracking steps for one result before the check is inconclusive")
      ->check(CLI::Range(uint64_t{0}, uint64_t{INT64_MAX}))
      ->capture_default_str();
  command->add_flag("--json", options->prints_json, "Print the report as JSON");
  command->callback([options] { run_check(*options); });
}

const CommandGroup kBenchCheckCommand(add_check_command);

}  // namespace
}  // namespace canopy
