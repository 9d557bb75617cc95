// canopy fsck.
#include <fmt/core.h>

#include "bench/tsv_file.h"
#include "cli/client_session.h"
#include "cli/salvage_command.h"
#include "cli/storage_option.h"
#include "client/admin/fsck.h"
#include "client/admin/repair.h"
#include "fuse/object_checker.h"
#include "fuse/storage_check.h"

namespace canopy {
namespace {

struct FsckArguments {
  bool is_json = false;
  std::filesystem::path data_directory;
  bool trusts_unknown_storage = false;
  // These two are off because a check must change nothing, and a repair stops all shards and ends
  // all file locks. Settle after a restore or a salvage, so that files get the sizes of their
  // objects. Repair if the check reports a problem. See journal/salvage.md.
  bool settles_sizes = false;
  bool repairs = false;
};

ReportJson make_fsck_json(const FsckReport& report) {
  ReportJson problems = ReportJson::array();
  for (const FsckProblem& problem : report.problems) {
    problems.push_back({{"kind", get_problem_name(problem.kind)},
                        {"description", escape_text(problem.description)}});
  }
  ReportJson warnings = ReportJson::array();
  for (const std::string& warning : report.warnings) warnings.push_back(escape_text(warning));
  ReportJson directories = ReportJson::array();
  for (const auto& [index, path] : report.data_directories)
    directories.push_back({{"index", index}, {"path", escape_text(path)}});
  return {{"is_consistent", report.problems.empty()},
          {"problems", problems},
          {"warnings", warnings},
          {"data_directories", directories},
          {"entry_count", report.counts.entry_count},
          {"directory_count", report.counts.directory_count},
          {"file_count", report.counts.file_count},
          {"shard_count", report.shard_count},
          {"snapshot_count", report.snapshot_count},
          {"matching_replica_count", report.matching_replica_count}};
}

void print_fsck_text(ClientSession& session, const FsckReport& report) {
  for (const FsckProblem& problem : report.problems) {
    session.print_line(
        fmt::format("{}: {}", get_problem_name(problem.kind), escape_text(problem.description)));
  }
  for (const std::string& warning : report.warnings)
    session.print_line("warning: " + escape_text(warning));
  // A copy of the first directory still names the originals of the others.
  if (report.data_directories.size() > 1) {
    for (const auto& [index, path] : report.data_directories)
      session.print_line(fmt::format("data directory {} checked: {}", index, escape_text(path)));
  }
  if (report.snapshot_count > 0)
    session.print_line(fmt::format("snapshots checked: {}", report.snapshot_count));
  session.print_line(
      fmt::format("{}: {} paths, {} directories and {} files on {} shards; {} replicas agree",
                  report.problems.empty() ? "clean" : "inconsistent", report.counts.entry_count,
                  report.counts.directory_count, report.counts.file_count, report.shard_count,
                  report.matching_replica_count));
}

FsckReport check_cluster(ClientSession& session, const FsckArguments& arguments) {
  if (arguments.data_directory.empty()) return run_fsck(session.get_client());
  const fuse::DataDirectory data(arguments.data_directory, session.get_identity().cluster_id,
                                 /*creates_subdirectory=*/false);
  fuse::DataDirectorySet directory_set(data);
  const std::vector<const fuse::DataDirectory*> directories = directory_set.open_directories();
  for (const fuse::DataDirectory* directory : directories)
    fuse::check_storage(*directory, arguments.trusts_unknown_storage);
  fuse::ObjectChecker checker(session.get_client(), data, arguments.settles_sizes);
  FsckReport report = run_fsck(session.get_client(), &checker);
  for (const fuse::DataDirectory* directory : directories)
    report.data_directories[directory->get_index()] = directory->get_path().parent_path();
  return report;
}

void run_fsck_command(ClientSession& session, const FsckArguments& arguments) {
  if (arguments.repairs && needs_repair(session.get_client())) {
    check_repair_keeps_snapshots(session.get_client());
    run_repair(session, arguments.is_json);
  }
  const FsckReport report = check_cluster(session, arguments);
  arguments.is_json ? session.print_json(make_fsck_json(report)) : print_fsck_text(session, report);
  if (report.problems.empty()) return;
  throw CommandError(ExitCode::kInconsistent,
                     fmt::format("fsck found {} problems", report.problems.size()));
}

void add_fsck_command(CLI::App& program, const GlobalOptions& global_options) {
  const SessionCommands<FsckArguments> commands{&program, &global_options};
  CLI::App* command = commands.add_report("fsck",
                                          "Check the ownership, the tree and the replicas; changes "
                                          "nothing without --settle or --repair",
                                          run_fsck_command);
  command->add_flag("--repair", commands.arguments->repairs,
                    "If the shards are frozen, or a check finds a problem or a warning, first "
                    "stop all shards and repair them, which ends all file locks");
  CLI::Option* data_directory = command->add_option(
      "--data-directory", commands.arguments->data_directory,
      "Also compare the files with their objects in the mounts' data directory");
  command
      ->add_flag("--settle", commands.arguments->settles_sizes,
                 "Give each file the size of its object")
      ->needs(data_directory);
  add_unknown_storage_option(*command, commands.arguments->trusts_unknown_storage)
      ->needs(data_directory);
}

const CommandGroup kFsckCommand(add_fsck_command);

}  // namespace
}  // namespace canopy
