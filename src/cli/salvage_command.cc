#include "cli/salvage_command.h"

#include <fmt/core.h>

#include "bench/tsv_file.h"
#include "client/admin/fsck.h"
#include "client/admin/repair.h"
#include "client/admin/server_lifecycle.h"
#include "client/snapshots.h"

namespace canopy {
namespace {

void run_salvage(ClientSession& session, const SalvageShards& request) {
  for (const std::string& line : call_controller(session.get_client(), request))
    session.print_line(line);
  session.print_line(
      "the other replicas of these shards are discarded, and ranges that moved to them later are "
      "lost; the repair "
      "stops all shards while it reads the namespace, and ends all file locks; it deletes all "
      "snapshots unless the loss leaves them whole, and can lose their schedule");
  if (!request.accepts_loss) {
    throw CommandError(ExitCode::kUsage, "nothing was changed; to proceed, add --accept-data-loss");
  }
  finish_salvage(session);
}

// The salvage may have lost the catalog, or taken it back, so no loss can be named.
std::string describe_snapshots(const SnapshotCatalog& catalog) {
  const SnapshotSchedule& schedule = catalog.schedule;
  return fmt::format(
      "{} snapshots remain; {}", catalog.snapshots.size(),
      schedule.interval_seconds == 0
          ? "there is no schedule, so set any earlier one again with `canopy snapshot schedule`"
          : fmt::format("the schedule is every {} s, keeping the last {}",
                        schedule.interval_seconds, schedule.keep_count));
}

void add_salvage_command(CLI::App& program, const GlobalOptions& global_options) {
  const auto group = SessionCommands<SalvageShards>{&program, &global_options}.add_group(
      "shard", "Recover shards that have lost two disks");
  CLI::App* command = group.add_command(
      "salvage",
      "Serve each shard that cannot recover from its most recent replica, and repair the namespace",
      run_salvage);
  command->add_flag("--accept-data-loss", group.arguments->accepts_loss,
                    "Without it, only print what may be lost");
  command
      ->add_option("--absent", group.arguments->absent_servers,
                   "Servers that are powered off for good")
      ->delimiter(',');
}

const CommandGroup kSalvageCommand(add_salvage_command);

}  // namespace

void run_repair(ClientSession& session, bool is_json) {
  repair_cluster(session.get_client(), [&](const FsckProblem& problem) {
    const std::string line = fmt::format("repaired {}: {}\n", get_problem_name(problem.kind),
                                         escape_text(problem.description));
    is_json ? fmt::print(stderr, "{}", line) : session.print_text(line);
    std::fflush(stdout);
  });
}

void finish_salvage(ClientSession& session) {
  run_repair(session, /*is_json=*/false);
  const SnapshotCatalog catalog = fetch_snapshot_catalog(session.get_client());
  session.print_line(describe_snapshots(catalog));
  const FsckReport report = run_fsck(session.get_client());
  for (const std::string& warning : report.warnings)
    session.print_line("warning: " + escape_text(warning));
  if (!report.problems.empty())
    throw CommandError(ExitCode::kInconsistent, "problems remain; run `canopy fsck`");
  session.print_line(fmt::format("clean: {} paths", report.counts.entry_count));
  if (catalog.recovery) session.print_line(kUnsettledRecoveryCause);
}

}  // namespace canopy
