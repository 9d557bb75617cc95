// The parts of scripts/series that need compiled code.
#include <CLI/CLI.hpp>

#include "bench/report/report.h"
#include "series/echo.h"
#include "series/pause_monitor.h"

namespace canopy {
namespace {

void write_file(const std::string& path, std::string content) {
  TsvWriter writer(path);
  writer.get_buffer() = std::move(content);
  writer.flush();
}

// Reads history.tsv, whichever release wrote it. Writes its summary, and calls.tsv with the columns
// client, op, is_write, time_us, start_us, end_us and tag_index. Prints the report.
void summarize_history(const OperationTrace& trace) {
  HistoryListing history = read_history_file("history.tsv", trace.operations.size());
  std::ranges::sort(history.rows, {}, &HistoryRow::index);
  SummaryRecorder recorder(trace);
  std::string calls;
  for (const HistoryRow& row : history.rows) {
    recorder.record_row(row);
    const TraceOperation& operation = trace.operations[row.index];
    calls += fmt::format("{}\t{}\t{:d}\t{}\t{}\t{}\t{}\n", operation.client,
                         get_call_name(operation.call), is_write(operation.call), operation.time_us,
                         row.start_us, row.end_us, operation.tag_index);
  }
  write_file("calls.tsv", std::move(calls));
  write_file("summary", encode_summary_file(recorder.get_summary()));
  fmt::print("{}\n", make_replay_report(recorder.get_summary(), 0).dump());
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Measure machines for scripts/series");
  app.require_subcommand(1);
  std::filesystem::path workload;
  std::string address;
  EchoOptions echo;

  CLI::App* command = app.add_subcommand("pauses", "Print the pauses of each CPU");
  command->callback(monitor_pauses);

  command = app.add_subcommand("echo-server", "Return every message");
  command->add_option("ADDRESS", address)->required();
  command->callback([&] { serve_echo(address); });

  command = app.add_subcommand("echo-client", "Replay a schedule, and write history.tsv");
  command->add_option("WORKLOAD", workload)->required();
  command->add_option("--servers", echo.servers)->required();
  command->add_option("--part-index", echo.part.index);
  command->add_option("--part-count", echo.part.count)->check(CLI::PositiveNumber);
  command->add_option("--processes", echo.process_count)->check(CLI::PositiveNumber);
  command->add_option("--start-at-ns", echo.start_wall_ns)->required();
  command->callback([&] {
    write_file("history.tsv", replay_echo(read_operations_file(workload / "ops.tsv"), echo));
  });

  command = app.add_subcommand("summarize", "Reduce history.tsv");
  command->add_option("WORKLOAD", workload)->required();
  command->callback([&] { summarize_history(read_operations_file(workload / "ops.tsv")); });
  CLI11_PARSE(app, argument_count, arguments);
  return 0;
}

}  // namespace
}  // namespace canopy

int main(int argument_count, char** arguments) {
  try {
    return canopy::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
