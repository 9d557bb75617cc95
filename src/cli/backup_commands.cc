// canopy backup.
#include <fmt/chrono.h>

#include "bench/tsv_file.h"
#include "cli/client_session.h"
#include "client/admin/backup.h"

namespace canopy {
namespace {

struct BackupArguments {
  std::string file;
  bool is_json = false;
  std::set<ShardId> skipped_shards;
};

std::string format_summary(std::string_view verb, const BackupSummary& summary, bool is_json) {
  if (is_json) {
    return format_json({{"entry_count", summary.entry_count}, {"time_ns", summary.hybrid_time_ns}});
  }
  return fmt::format("{} {} paths, as of {:%FT%TZ}", verb, summary.entry_count,
                     fmt::gmtime(summary.hybrid_time_ns / kSecond));
}

void print_created_backup(ClientSession& session, const CreatedBackup& backup, bool is_json) {
  if (backup.omitted_snapshot_count > 0) {
    fmt::print(stderr, "canopy: the backup does not contain the cluster's snapshots ({})\n",
               backup.omitted_snapshot_count);
  }
  session.print_line(format_summary("saved", backup, is_json));
}

void run_create(ClientSession& session, const BackupArguments& arguments) {
  if (arguments.skipped_shards.empty()) {
    return print_created_backup(session, create_backup(session.get_client(), arguments.file),
                                arguments.is_json);
  }
  const PartialBackup backup =
      create_partial_backup(session.get_client(), arguments.file, arguments.skipped_shards);
  for (const FsckProblem& problem : backup.problems) {
    fmt::print(stderr, "canopy: in the backup, {}\n", escape_text(problem.description));
  }
  fmt::print(stderr, "canopy: the backup lacks everything on shard {}\n",
             fmt::join(arguments.skipped_shards, ", "));
  print_created_backup(session, backup.summary, arguments.is_json);
}

void run_restore(ClientSession& session, const BackupArguments& arguments) {
  const BackupSummary summary = restore_backup(session.get_client(), arguments.file);
  fmt::print(stderr,
             "canopy: a backup has no snapshots and no schedule; set any earlier one again with "
             "`canopy snapshot schedule`\n");
  session.print_line(format_summary("restored", summary, arguments.is_json));
}

void run_abort(ClientSession& session, const BackupArguments& /*arguments*/) {
  switch (abort_restore(session.get_client())) {
    case AbortResult::kNoRestore:
      return session.print_line("no restore is in progress");
    case AbortResult::kAborted:
      return session.print_line("aborted the restore and erased what it had loaded");
    case AbortResult::kFinished:
      return session.print_line("finished the restore, because it had loaded every record");
  }
}

void run_verify(const BackupArguments& arguments) {
  const BackupSummary summary =
      verify_backup(arguments.file, [](Table, std::string_view, std::string_view) {});
  fmt::print("{}\n", format_summary("verified", summary, arguments.is_json));
}

void add_backup_commands(CLI::App& program, const GlobalOptions& global_options) {
  const auto group = SessionCommands<BackupArguments>{&program, &global_options}.add_group(
      "backup", "Save and restore the whole namespace");
  CLI::App* create = group.add_report(
      "create", "Write a consistent copy of the running cluster to a new file", run_create);
  create
      ->add_option("--skip-shards", group.arguments->skipped_shards,
                   "Leave out these shards, such as unavailable ones")
      ->delimiter(',')
      ->allow_extra_args(false);
  CLI::App* restore =
      group.add_report("restore", "Load a backup into an empty cluster", run_restore);
  group.add_command("abort-restore", "Erase what an unfinished restore has loaded", run_abort);
  CLI::App* verify = group.parent->add_subcommand(
      "verify", "Check that a backup can be restored; needs no cluster");
  verify->callback([arguments = group.arguments] { run_verify(*arguments); });
  verify->add_flag("--json", group.arguments->is_json, "Print JSON");
  for (CLI::App* command : {create, restore, verify}) {
    command->add_option("FILE", group.arguments->file, "Backup file")->required();
  }
}

const CommandGroup kBackupCommands(add_backup_commands);

}  // namespace
}  // namespace canopy
