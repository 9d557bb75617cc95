// canopy fsck.
#include <fmt/core.h>

#include "bench/tsv_file.h"
#include "cli/client_session.h"
#include "client/admin/fsck.h"

namespace canopy {
namespace {

struct FsckArguments {
  bool is_json = false;
};

ReportJson make_fsck_json(const FsckReport& report) {
  ReportJson problems = ReportJson::array();
  for (const FsckProblem& problem : report.problems) {
    problems.push_back({{"kind", get_problem_name(problem.kind)},
                        {"description", escape_text(problem.description)}});
  }
  ReportJson warnings = ReportJson::array();
  for (const std::string& warning : report.warnings) warnings.push_back(escape_text(warning));
  return {{"is_consistent", report.problems.empty()},
          {"problems", problems},
          {"warnings", warnings},
          {"entry_count", report.counts.entry_count},
          {"directory_count", report.counts.directory_count},
          {"file_count", report.counts.file_count},
          {"shard_count", report.shard_count},
          {"matching_replica_count", report.matching_replica_count}};
}

void print_fsck_text(ClientSession& session, const FsckReport& report) {
  for (const FsckProblem& problem : report.problems) {
    session.print_line(
        fmt::format("{}: {}", get_problem_name(problem.kind), escape_text(problem.description)));
  }
  for (const std::string& warning : report.warnings)
    session.print_line("warning: " + escape_text(warning));
  session.print_line(
      fmt::format("{}: {} paths, {} directories and {} files on {} shards; {} replicas agree",
                  report.problems.empty() ? "clean" : "inconsistent", report.counts.entry_count,
                  report.counts.directory_count, report.counts.file_count, report.shard_count,
                  report.matching_replica_count));
}

void run_fsck_command(ClientSession& session, const FsckArguments& arguments) {
  const FsckReport report = run_fsck(session.get_client());
  arguments.is_json ? session.print_json(make_fsck_json(report)) : print_fsck_text(session, report);
  if (report.problems.empty()) return;
  throw CommandError(ExitCode::kInconsistent,
                     fmt::format("fsck found {} problems", report.problems.size()));
}

void add_fsck_command(CLI::App& program, const GlobalOptions& global_options) {
  SessionCommands<FsckArguments>{&program, &global_options}.add_report(
      "fsck", "Check the ownership, the tree and the replicas; changes nothing", run_fsck_command);
}

const CommandGroup kFsckCommand(add_fsck_command);

}  // namespace
}  // namespace canopy
