// canopy import.
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <future>
#include <mutex>

#include "cli/client_session.h"
#include "cli/prefaulted_heap.h"
#include "cli/storage_option.h"
#include "client/client_thread.h"
#include "import/importer.h"

namespace canopy {
namespace {

using importer::ImportCounters;

struct ImportArguments {
  bool is_json = false;
  std::filesystem::path data_directory;
  importer::ImportOptions options{.thread_count = 16};
};

std::string format_counters(const ImportCounters& counters) {
  return fmt::format(
      "{} entries ({} from earlier runs), {} files copied ({:.1f} MiB), {} adopted, {} errors",
      counters.entry_count.load(), counters.existing_entry_count.load(),
      counters.copied_file_count.load(), static_cast<double>(counters.copied_bytes) / (1 << 20),
      counters.adopted_file_count.load(), counters.problem_count.load());
}

ReportJson make_summary_json(const ImportCounters& counters, bool is_finished) {
  return {{"is_finished", is_finished},
          {"entry_count", counters.entry_count.load()},
          {"existing_entry_count", counters.existing_entry_count.load()},
          {"copied_file_count", counters.copied_file_count.load()},
          {"copied_bytes", counters.copied_bytes.load()},
          {"adopted_file_count", counters.adopted_file_count.load()},
          {"error_count", counters.problem_count.load()}};
}

// Prints the problems and the progress on stderr.
bool import_with_progress(importer::ImportOptions options, const fuse::DataDirectory& data,
                          ImportCounters& counters) {
  ProgressLine progress;
  std::mutex output_mutex;
  options.report_problem = [&](const importer::ImportProblem& problem) {
    const std::lock_guard lock(output_mutex);
    progress.erase_line();
    const std::string subject = problem.source_path + ": " + problem.description;
    fmt::print(stderr, "canopy: {}\n", format_errno_message(subject, problem.error));
  };
  std::future<bool> is_finished = std::async(
      std::launch::async, [&] { return importer::import_tree(options, data, counters); });
  while (is_finished.wait_for(std::chrono::milliseconds(100)) != std::future_status::ready) {
    const std::lock_guard lock(output_mutex);
    progress.show_progress("importing: " + format_counters(counters));
  }
  return is_finished.get();
}

void run_import_command(ClientSession& session, const ImportArguments& arguments) {
  try {
    install_prefaulted_heap();  // Otherwise the threads wait for each other's mmap calls.
  } catch (const std::system_error& error) {
    spdlog::debug("using the default heap: {}", error.what());
  }
  const fuse::DataDirectory data(std::filesystem::canonical(arguments.data_directory),
                                 session.get_identity().cluster_id);
  const Nanoseconds timeout_ns = ClientSettings().timeout_ns;
  ClientThread connection(session.get_configuration(), timeout_ns, timeout_ns);
  importer::ImportOptions options = arguments.options;
  const std::shared_ptr<LocationCache> cache = make_location_cache();
  options.execute_requests = std::bind_front(&ClientThread::execute_requests, &connection, cache);
  options.start_requests = std::bind_front(&ClientThread::start_requests, &connection, cache);
  ImportCounters counters;
  const bool is_finished = import_with_progress(std::move(options), data, counters);
  if (arguments.is_json) {
    session.print_json(make_summary_json(counters, is_finished));
  } else {
    session.print_line((is_finished ? "imported: " : "unfinished: ") + format_counters(counters));
  }
  if (is_finished) return;
  throw CommandError(ExitCode::kFailure,
                     "only root can enter the destination; fix the errors and repeat this command, "
                     "or repeat it with --ignore-errors");
}

void add_import_command(CLI::App& program, const GlobalOptions& global_options) {
  const SessionCommands<ImportArguments> commands{&program, &global_options};
  importer::ImportOptions& options = commands.arguments->options;
  CLI::App* command = commands.add_report(
      "import", "Load a local directory tree into the cluster; repeat the command to resume",
      run_import_command);
  command->add_option("SOURCE", options.source, "Local directory")
      ->required()
      ->check(CLI::ExistingDirectory);
  command->add_option("PATH", options.destination, "New or empty directory of the cluster")
      ->required()
      ->check(check_absolute_path);
  command
      ->add_option("--data-directory", commands.arguments->data_directory,
                   "The mounts' directory for file contents")
      ->required()
      ->check(CLI::ExistingDirectory);
  add_unknown_storage_option(*command, options.trusts_unknown_storage);
  command->add_flag("--adopt", options.adopts_contents,
                    "Hard-link the contents instead of copying them; remove SOURCE afterwards");
  command->add_flag("--accept-changed-source", options.accepts_changed_source,
                    "Resume although imported entries have left SOURCE or differ there");
  command->add_flag("--ignore-errors", options.ignores_problems,
                    "Finish the import without what could not be read or stored");
  command
      ->add_option("--skip-xattr", options.skipped_xattr_prefixes,
                   "Omit the xattrs whose name starts with PREFIX; may be repeated")
      ->type_name("PREFIX")
      ->allow_extra_args(false);
  command->add_option("--threads", options.thread_count, "Threads that read the source")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
}

const CommandGroup kImportCommand(add_import_command);

}  // namespace
}  // namespace canopy
