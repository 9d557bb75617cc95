// canopy bench peak, move and load
#include "bench/driver/bulk_load.h"
#include "bench/driver/move_benchmark.h"
#include "bench/driver/peak_benchmark.h"
#include "bench/driver/worker_pool.h"
#include "cli/bench_commands.h"

namespace canopy {
namespace {

constexpr uint32_t kMaxConnectionCount = 4096;
constexpr uint32_t kMaxPipelineDepth = 32'768;
constexpr uint32_t kUnpipelinedConnectionCount = 256;  // To each server, over all processes.

void add_root_option(CLI::App& command, std::string& root) {
  root = make_unique_root(command.get_name());
  command.add_option("--root", root, "Directory to create for the files (default: a new name)");
}

void add_peak_command(CLI::App& bench, const GlobalOptions& global_options) {
  static const std::map<std::string, PeakKind> kKinds = {
      {"create", PeakKind::kCreate},
      {"create-flat", PeakKind::kCreateFlat},
      {"stat", PeakKind::kStat},
      {"rename-file", PeakKind::kRenameFile},
      {"rename-directory", PeakKind::kRenameDirectory}};
  const auto options = std::make_shared<PeakOptions>();
  options->process_count = get_default_process_count();
  CLI::App& command =
      *bench.add_subcommand("peak", "Measure the closed-loop rate of one operation");
  const CLI::Option* kind =
      command.add_option("KIND", "Operation")->required()->check(CLI::IsMember(kKinds));
  add_processes_option(command, options->process_count);
  const CLI::Option* connections =
      add_number_option(command, "--connections", options->connection_count, 1, kMaxConnectionCount,
                        "Connections from each process to each server");
  CLI::Option* depth =
      add_number_option(command, "--depth", options->pipeline_depth, 1, kMaxPipelineDepth,
                        "Outstanding requests per set of connections");
  const CLI::Option* one_per_message =
      command.add_flag("--one-per-message")
          ->description("Depth 1 on 256 connections to each server")
          ->excludes(depth);
  add_number_option(command, "--seconds", options->seconds, 0.1, kMaxBenchSeconds, "Measured time");
  add_number_option(command, "--warmup-seconds", options->warmup_seconds, 0, kMaxBenchSeconds,
                    "Time under load before the measurement");
  add_number_option(command, "--files", options->file_count, 1, kMaxBenchFileCount,
                    "Files in the tree before create and stat, 10 per directory");
  command.add_option("--shard", options->shard, "Pin the tree to this shard during the run");
  add_start_option(command, options->start_wall_ns, "Unix time at which the warm-up starts");
  add_root_option(command, options->root);
  set_report_callback(command, [=, &global_options] {
    options->kind = kKinds.at(kind->as<std::string>());
    if (!one_per_message->empty()) options->pipeline_depth = 1;
    if (!one_per_message->empty() && connections->empty()) {
      options->connection_count =
          std::max(1U, kUnpipelinedConnectionCount / options->process_count);
    }
    return run_peak_benchmark(ClusterAccess(global_options.get_configuration_file()), *options);
  });
}

void add_move_command(CLI::App& bench, const GlobalOptions& global_options) {
  const auto options = std::make_shared<MoveOptions>();
  CLI::App& command =
      *bench.add_subcommand("move", "Measure a subtree's move under open-loop creates");
  add_number_option(command, "--files", options->file_count, 1, kMaxBenchFileCount,
                    "Files in the subtree, 10 per directory");
  add_number_option(command, "--rate", options->create_rate, 1, kMaxBenchRate,
                    "Creates per second in the subtree");
  add_number_option(command, "--background-rate", options->background_rate, 0, kMaxBenchRate,
                    "Operations per second on the exporter's other files");
  add_number_option(command, "--clients", options->client_count, 1, kMaxBenchClientCount,
                    "Logical clients");
  add_number_option(command, "--seconds", options->seconds, 0.5, kMaxBenchSeconds,
                    "Duration of the creates")
      ->default_str("automatic");
  add_number_option(command, "--from", options->exporter, 0, kMaxServerCount, "Exporting shard");
  add_number_option(command, "--to", options->importer, 0, kMaxServerCount, "Importing shard");
  add_processes_option(command, options->process_count);
  add_root_option(command, options->root);
  set_report_callback(command, [options, &global_options] {
    if (options->exporter == options->importer) {
      throw CommandError(ExitCode::kUsage, "--from and --to name the same shard");
    }
    return run_move_benchmark(ClusterAccess(global_options.get_configuration_file()), *options);
  });
}

void add_load_command(CLI::App& bench, const GlobalOptions& global_options) {
  const auto layout = std::make_shared<BulkTree>(BulkTree{{.file_count = 1'000'000}});
  const auto process_count = std::make_shared<uint32_t>(get_default_process_count());
  CLI::App& command = *bench.add_subcommand("load", "Create a large tree and measure its memory");
  add_number_option(command, "--files", layout->tree.file_count, 1, kMaxBenchFileCount,
                    "Files with 24-byte names, 10 per directory");
  command.add_flag("--flat", layout->is_flat, "Put all files in one directory");
  add_processes_option(command, *process_count);
  add_root_option(command, layout->tree.root);
  set_report_callback(command, [=, &global_options] {
    return run_load_benchmark(ClusterAccess(global_options.get_configuration_file()), *layout,
                              *process_count);
  });
}

void add_rate_commands(CLI::App& program, const GlobalOptions& global_options) {
  add_peak_command(get_bench_group(program), global_options);
  add_move_command(get_bench_group(program), global_options);
  add_load_command(get_bench_group(program), global_options);
}

const CommandGroup kRateCommands(add_rate_commands);

}  // namespace
}  // namespace canopy
