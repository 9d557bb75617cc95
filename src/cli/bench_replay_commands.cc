// canopy bench setup, replay, verify and report
#include "bench/driver/replayer.h"
#include "bench/driver/system_calls.h"
#include "bench/report/report_html.h"
#include "cli/bench_commands.h"
#include "cli/prefaulted_heap.h"
#include "io/cpu_affinity.h"

namespace canopy {
namespace {

struct ReplayArguments {
  std::string workload_directory;
  // Thousands of location caches in one process would otherwise miss the TLB on each request.
  ReplayOptions replay{.prepare_process = install_prefaulted_heap};
  bool has_cluster = true;  // Otherwise `replay.mounts` are of any file system.
  bool skips_setup = false;
  bool skips_verification = false;
  std::string history_file;
  std::string summary_file;
  std::string html_file;
  size_t slowest_count = 0;
  int64_t timeout_seconds = ClientSettings().timeout_ns / kSecond;
  std::vector<std::string> input_histories;
  std::vector<std::string> input_summaries;

  // For the phases that are not timed.
  uint32_t get_setup_process_count() const {
    return replay.process_count > 0 ? std::min(replay.process_count, get_core_count())
                                    : get_default_process_count();
  }
};

Partition parse_part(const std::string& text) {
  const std::vector<std::string> numbers = CLI::detail::split(text, '/');
  uint16_t index = 0;
  uint16_t count = 0;
  if (numbers.size() != 2 || !CLI::detail::lexical_cast(numbers[0], index) ||
      !CLI::detail::lexical_cast(numbers[1], count) || index >= count) {
    throw CLI::ValidationError("--part", "expected I/N with 0 <= I < N, such as 0/4");
  }
  return {index, count};
}

// Null if `file` is empty. Called before the work, so that an unwritable path wastes no run.
std::unique_ptr<TsvWriter> open_output(const ReplayArguments& arguments, const std::string& file) {
  if (file.empty()) return nullptr;
  std::vector<std::string> inputs = arguments.input_histories;
  inputs.insert(inputs.end(), arguments.input_summaries.begin(), arguments.input_summaries.end());
  for (const char* name : {"/setup.tsv", "/ops.tsv", "/final.tsv"}) {
    inputs.push_back(arguments.workload_directory + name);
  }
  for (const std::string& input : inputs) {
    if (std::error_code ignored; std::filesystem::equivalent(file, input, ignored)) {
      throw CommandError(ExitCode::kUsage, "the output would overwrite the input " + input);
    }
  }
  return std::make_unique<TsvWriter>(file);
}

void write_output(TsvWriter& writer, std::string_view content) {
  writer.get_buffer() += content;
  writer.flush();
}

void write_html(TsvWriter& writer, const ReplayArguments& arguments, const Report& report,
                const ReplaySummary& summary) {
  const std::string title = "Canopy replay of " + escape_text(arguments.workload_directory);
  write_output(writer, format_report_html(title, report, summary));
}

// Without `access`, this and run_replay use the first mount.
Report run_setup(const ClusterAccess* access, const TreeListing& setup,
                 const ReplayArguments& arguments, Partition part) {
  const Nanoseconds start_ns = SystemClock().get_monotonic_ns();
  const uint64_t existing_count =
      access != nullptr
          ? create_entries(*access, setup.entries, part, arguments.get_setup_process_count())
          : create_local_entries(arguments.replay.mounts.directories.front(), setup.entries);
  if (existing_count > 0) {
    fmt::print(stderr, "warning: {} files of setup.tsv already existed; was it replayed before?\n",
               existing_count);
  }
  const size_t size = setup.entries.size();
  return {{"setup",
           {{"entries", part.get_end(size) - part.get_begin(size)},
            {"duration_s", make_ratio(SystemClock().get_monotonic_ns() - start_ns, kSecond)}}}};
}

Report run_replay(const ClusterAccess* access, const Workload& workload,
                  const ReplayArguments& arguments) {
  const auto history_writer = open_output(arguments, arguments.history_file);
  const auto summary_writer = open_output(arguments, arguments.summary_file);
  const auto html_writer = open_output(arguments, arguments.html_file);
  const bool is_whole = arguments.replay.part.count == 1;
  Report report = Report::object();
  if (is_whole && !arguments.skips_setup) report = run_setup(access, workload.setup, arguments, {});
  const ReplaySummary summary =
      replay_trace(access, workload.trace, arguments.replay, history_writer.get()).summary;
  if (summary_writer) write_output(*summary_writer, encode_summary_file(summary));
  report.update(make_replay_report(summary, arguments.slowest_count));
  // After an unknown outcome the tree is not determined, and the replay has failed anyway.
  if (is_whole && !arguments.skips_verification && summary.get_unknown_count() == 0) {
    if (access != nullptr) {
      verify_final_tree(*access, workload, arguments.get_setup_process_count(), report);
    } else {
      verify_local_tree(arguments.replay.mounts.directories.front(), workload, report);
    }
  }
  if (html_writer) write_html(*html_writer, arguments, report, summary);
  return report;
}

Report run_verification(const ClusterAccess& access, const ReplayArguments& arguments) {
  const Workload workload(arguments.workload_directory);
  if (!workload.final_tree) {
    throw std::runtime_error(arguments.workload_directory + " has no final.tsv");
  }
  Report report;
  verify_final_tree(access, workload, arguments.get_setup_process_count(), report);
  return report;
}

Report merge_parts(const ReplayArguments& arguments) {
  const OperationTrace trace = read_operations_file(arguments.workload_directory + "/ops.tsv");
  const auto html_writer = open_output(arguments, arguments.html_file);
  const ReplaySummary summary = arguments.input_summaries.empty()
                                    ? merge_history_files(trace, arguments.input_histories)
                                    : merge_summary_files(trace, arguments.input_summaries);
  Report report = make_replay_report(summary, arguments.slowest_count);
  if (html_writer) write_html(*html_writer, arguments, report, summary);
  return report;
}

CLI::App& add_workload_command(CLI::App& program, const std::string& name,
                               const std::string& description, ReplayArguments& arguments) {
  CLI::App& command = *get_bench_group(program).add_subcommand(name, description);
  command.add_option("WORKLOAD", arguments.workload_directory, "Directory of the workload")
      ->required();
  return command;
}

void add_part_option(CLI::App& command, ReplayArguments& arguments,
                     const std::string& description) {
  const auto set_part = [&](const std::string& text) { arguments.replay.part = parse_part(text); };
  command.add_option_function<std::string>("--part", set_part, description)->type_name("I/N");
}

void add_report_options(CLI::App& command, ReplayArguments& arguments) {
  command.add_option("--report", arguments.html_file, "Write an HTML page with plots")
      ->type_name("FILE");
  add_number_option(command, "--slowest", arguments.slowest_count, 0, kMaxSlowestCount,
                    "List the slowest operations");
}

void add_mount_options(CLI::App& command, ReplayArguments& arguments) {
  MountTargets& mounts = arguments.replay.mounts;
  CLI::Option* directories =
      command.add_option("--mount", mounts.directories, "Make system calls on these mounts of /")
          ->type_name("DIR")
          ->check(CLI::ExistingDirectory.description(""))
          ->excludes("--cold-connections");
  add_number_option(command, "--file-bytes", mounts.file_size, 0, 1 << 30,
                    "Bytes that each create on a mount writes")
      ->needs(directories);
  command
      .add_flag("!--no-cluster", arguments.has_cluster,
                "Use only the mounts, which may be of any file system")
      ->needs(directories)
      ->excludes("--live");
}

void add_replay_options(CLI::App& command, ReplayArguments& arguments) {
  command
      .add_option("--history", arguments.history_file, "Write each operation's times and result")
      ->type_name("FILE");
  add_processes_option(command, arguments.replay.process_count);
  add_report_options(command, arguments);
  command.add_flag("--live", arguments.replay.is_live, "Print each server's load during the run");
  command.add_flag("!--cold-connections", arguments.replay.opens_connections,
                   "Open no connection before time 0");
  add_number_option(command, "--timeout-seconds", arguments.timeout_seconds, 1, 600,
                    "Time after which a request's outcome counts as unknown");
  add_mount_options(command, arguments);
  command.add_flag("--skip-setup", arguments.skips_setup, "setup.tsv is already loaded");
  command.add_flag("--skip-verify", arguments.skips_verification, "Do not check final.tsv");
  add_part_option(command, arguments,
                  "Run only clients whose number modulo N is I, without setup and verification");
  add_start_option(command, arguments.replay.start_wall_ns, "Unix time of time 0");
  command.add_option("--summary", arguments.summary_file, "Write a summary for `bench report`")
      ->type_name("FILE");
}

void add_merge_options(CLI::App& command, ReplayArguments& arguments) {
  CLI::Option* histories =
      command.add_option("HISTORY", arguments.input_histories, "The history of each part")
          ->check(CLI::ExistingFile);
  command.add_option("--summary", arguments.input_summaries, "The summary of each part")
      ->check(CLI::ExistingFile)
      ->excludes(histories);
  add_report_options(command, arguments);
}

void add_replay_commands(CLI::App& program, const GlobalOptions& global_options) {
  const auto arguments = std::make_shared<ReplayArguments>();
  const auto load_access = [&] { return ClusterAccess(global_options.get_configuration_file()); };

  CLI::App& replay = add_workload_command(
      program, "replay", "Load a workload's tree, run its operations and check them", *arguments);
  add_replay_options(replay, *arguments);
  set_report_callback(replay, [=] {
    const Workload workload(arguments->workload_directory);
    if (!arguments->has_cluster) return run_replay(nullptr, workload, *arguments);
    ClusterAccess access = load_access();
    access.request_timeout_ns = arguments->timeout_seconds * kSecond;
    return run_replay(&access, workload, *arguments);
  });

  CLI::App& setup = add_workload_command(program, "setup", "Only load setup.tsv", *arguments);
  add_processes_option(setup, arguments->replay.process_count);
  add_part_option(setup, *arguments, "Load only share I of N; the shares can run at the same time");
  set_report_callback(setup, [=] {
    const ClusterAccess access = load_access();
    return run_setup(&access, read_setup_file(arguments->workload_directory + "/setup.tsv"),
                     *arguments, arguments->replay.part);
  });

  CLI::App& verify =
      add_workload_command(program, "verify", "Only compare the tree with final.tsv", *arguments);
  add_processes_option(verify, arguments->replay.process_count);
  set_report_callback(verify, [=] { return run_verification(load_access(), *arguments); });

  CLI::App& report = add_workload_command(
      program, "report", "Report a finished replay from its histories or summaries", *arguments);
  add_merge_options(report, *arguments);
  set_report_callback(report, [=] { return merge_parts(*arguments); });
}

const CommandGroup kReplayCommands(add_replay_commands);

}  // namespace
}  // namespace canopy
