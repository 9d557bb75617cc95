// canopy bench generate
#include "bench/workload/generator.h"
#include "cli/bench_commands.h"

namespace canopy {
namespace {

constexpr double kMinSeconds = 0.001;

struct GenerateArguments {
  const WorkloadKind* kind = nullptr;
  std::string directory;
  WorkloadOptions options;
};

void add_background_options(CLI::App& command, WorkloadOptions& options) {
  command.add_option("--seed", options.seed, "Random seed")->type_name("N")->capture_default_str();
  command.add_option("--root", options.root, "Top-level directory of the workload")
      ->capture_default_str();
  add_number_option(command, "--clients", options.client_count, 1, kMaxBenchClientCount,
                    "Logical clients");
  add_number_option(command, "--rate", options.background_rate, 0, kMaxBenchRate,
                    "Background operations per second");
  add_number_option(command, "--seconds", options.minimum_seconds, 0, kMaxBenchSeconds,
                    "Minimum duration of the background traffic");
  add_number_option(command, "--ramp-seconds", options.ramp_seconds, 0, kMaxBenchSeconds,
                    "Time in which the background rate rises from 0");
  add_number_option(command, "--projects", options.project_count, 1, 1e6, "Project trees");
  add_number_option(command, "--files", options.file_count, 0, kMaxBenchFileCount,
                    "Files over all project trees");
  add_number_option(command, "--skew", options.zipf_exponent, 0, 10,
                    "Zipf exponent of the background traffic");
}

void add_burst_options(CLI::App& command, WorkloadOptions& options) {
  add_number_option(command, "--bursts", options.burst_count, 0, 10'000, "Number of bursts");
  add_number_option(command, "--burst-rate", options.burst_rate, 1, kMaxBenchRate,
                    "Creates per second in a burst (purge: unlinks)");
  add_number_option(command, "--burst-seconds", options.burst_seconds, kMinSeconds,
                    kMaxBenchSeconds, "Duration of a burst");
  add_number_option(command, "--burst-interval", options.burst_interval_seconds, 0,
                    kMaxBenchSeconds, "Seconds between the starts of two bursts");
  add_number_option(command, "--burst-clients", options.burst_client_count, 0, kMaxBenchClientCount,
                    "Clients that take part in a burst (0: all)");
  add_number_option(command, "--burst-files", options.burst_file_count, 0, kMaxBenchFileCount,
                    "Files that each burst's tree holds before the run");
  command.add_flag("--new-burst-clients", options.has_new_burst_clients,
                   "Each burst's clients have sent nothing before it");
  add_number_option(command, "--burst-parents", options.burst_parent_count, 0, 1e6,
                    "Existing directories that hold the tasks' directories (0: the burst's own)");
  add_number_option(command, "--burst-depth", options.burst_depth, kMinBurstDepth, 100,
                    "Components of the path of a burst's tree");
  add_number_option(command, "--burst-listings", options.burst_listing_rate, 0, 1000,
                    "Listings of a burst's directory per second, each by a new client");
  add_number_option(command, "--pulse-seconds", options.pulse_seconds, 0, kMaxBenchSeconds,
                    "Length of a burst's pulses and pauses (0: continuous)");
  add_number_option(command, "--warmup-seconds", options.warmup_seconds, 0, kMaxBenchSeconds,
                    "Start of the first burst");
}

Report run_generator(const GenerateArguments& arguments) {
  fmt::print(stderr, "generating {}\n", arguments.kind->name);
  const WorkloadSize size =
      generate_workload(*arguments.kind, arguments.options, arguments.directory);
  return {{"workload",
           {{"setup_entries", size.setup_entry_count},
            {"operations", size.operation_count},
            {"duration_s", make_ratio(size.duration_us, 1e6)},
            {"has_final_tree", size.has_final_tree}}}};
}

void add_generate_command(CLI::App& program, const GlobalOptions&) {
  const auto arguments = std::make_shared<GenerateArguments>();
  CLI::App& command =
      *get_bench_group(program).add_subcommand("generate", "Write a seeded workload");
  std::vector<std::string> names;
  std::string footer = "Workloads, some of which change the defaults above:";
  for (const WorkloadKind& kind : list_workload_kinds()) {
    names.emplace_back(kind.name);
    footer += fmt::format("\n  {:18}{}", kind.name, kind.description);
  }
  // Options are applied in the order of their definition, so the others override these defaults.
  const auto select_kind = [arguments](const std::string& name) {
    arguments->kind = &find_workload_kind(name);
    arguments->options = arguments->kind->defaults;
  };
  command.add_option_function<std::string>("NAME", select_kind, "Kind of workload")
      ->required()
      ->check(CLI::IsMember(names).description(""));
  command.add_option("DIR", arguments->directory, "Output directory")->required();
  add_background_options(command, arguments->options);
  add_burst_options(command, arguments->options);
  command.footer(footer);
  set_report_callback(command, [arguments] { return run_generator(*arguments); });
}

const CommandGroup kGenerateCommand(add_generate_command);

}  // namespace
}  // namespace canopy
