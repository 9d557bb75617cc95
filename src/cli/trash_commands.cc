// The `canopy trash` commands.
#include <fmt/chrono.h>

#include <set>

#include "cli/client_session.h"
#include "cli/mount_path.h"
#include "client/trash.h"

namespace canopy {
namespace {

struct TrashArguments {
  std::string path;
  std::string destination;
  std::string id;
  uint32_t day_count = kDefaultRetentionSeconds / kSecondsPerDay;
  std::optional<uint32_t> max_age_seconds;
  std::optional<uint32_t> min_age_seconds;
  bool is_json = false;
};

TrashContext make_trash_context(ClientSession& session) {
  // Several removals can have one path.
  auto report_once = [&session, reported = std::set<std::string>()](const std::string& path,
                                                                    int error) mutable {
    if (!reported.insert(path).second) return;
    session.report_error(error == EEXIST ? path + " (choose another path with --to)" : path, error);
  };
  return {session.get_client(), session.get_credentials(), std::move(report_once)};
}

TrashFilter make_trash_filter(ClientSession& session, const TrashArguments& arguments) {
  const Nanoseconds now_ns = fetch_cluster_time(make_trash_context(session));
  TrashFilter filter;
  if (arguments.max_age_seconds) filter.min_time_ns = now_ns - *arguments.max_age_seconds * kSecond;
  if (arguments.min_age_seconds) filter.max_time_ns = now_ns - *arguments.min_age_seconds * kSecond;
  if (!arguments.id.empty()) filter.id = std::stoull(arguments.id, nullptr, 16);
  return filter;
}

void print_trash_policy(ClientSession& session, const TrashArguments& arguments,
                        const std::optional<TrashPolicy>& policy) {
  if (!policy) return;
  const double day_count = static_cast<double>(policy->retention_seconds) / kSecondsPerDay;
  if (arguments.is_json)
    return session.print_json({{"enabled", policy->is_enabled()}, {"days", day_count}});
  const std::string state =
      policy->is_enabled() ? fmt::format("kept for {} day{}", day_count, day_count == 1 ? "" : "s")
                           : "not kept";
  session.print_line(fmt::format("{}: removed files are {}", format_name(arguments.path), state));
}

void run_trash_enable(ClientSession& session, const TrashArguments& arguments) {
  print_trash_policy(session, arguments,
                     set_trash_policy(make_trash_context(session), arguments.path,
                                      arguments.day_count * kSecondsPerDay));
}

void run_trash_disable(ClientSession& session, const TrashArguments& arguments) {
  const auto policy = set_trash_policy(make_trash_context(session), arguments.path, 0);
  print_trash_policy(session, arguments, policy);
  if (policy && policy->is_enabled())
    throw CommandError(ExitCode::kFailure, "the trash of an ancestor directory still applies");
}

void run_trash_status(ClientSession& session, const TrashArguments& arguments) {
  print_trash_policy(session, arguments,
                     get_trash_policy(make_trash_context(session), arguments.path));
}

void print_trash_item(ClientSession& session, const TrashItem& item, bool is_json) {
  const TrashEntry& entry = item.entry;
  const std::string id = fmt::format("{:016x}", item.get_id());
  if (!is_json) {
    return session.print_line(fmt::format(
        "{} {:%FT%TZ} {:>6} {:>12} {}{}", id, fmt::gmtime(entry.removal.time_ns / kSecond),
        entry.removal.uid, entry.size, format_name(item.path), S_ISDIR(entry.mode) ? "/" : ""));
  }
  ReportJson object{{"id", id},
                    {"removed_ns", entry.removal.time_ns},
                    {"removed_by_uid", entry.removal.uid},
                    {"expiry_ns", item.expiry_ns},
                    {"inode_number", entry.address.inode_number},
                    {"mode", entry.mode},
                    {"uid", entry.uid},
                    {"size", entry.size}};
  set_bytes_field(object, "path", item.path);
  session.print_json(object);
}

void run_trash_list(ClientSession& session, const TrashArguments& arguments) {
  const auto items = list_trash(make_trash_context(session), arguments.path,
                                make_trash_filter(session, arguments));
  for (const TrashItem& item : items) print_trash_item(session, item, arguments.is_json);
  if (const std::string hint = items.empty() ? make_mount_path_hint(arguments.path) : "";
      !hint.empty())
    fmt::print(stderr, "canopy: the trash holds nothing for this path{}\n", hint);
}

void run_trash_restore(ClientSession& session, const TrashArguments& arguments) {
  const RestoreCounts counts =
      restore_from_trash(make_trash_context(session), arguments.path,
                         make_trash_filter(session, arguments), arguments.destination);
  if (arguments.is_json) {
    return session.print_json(
        {{"restored_count", counts.restored_count}, {"skipped_count", counts.skipped_count}});
  }
  session.print_line(fmt::format("restored: {}, skipped because the name exists: {}",
                                 counts.restored_count, counts.skipped_count));
}

void run_trash_purge(ClientSession& session, const TrashArguments& arguments) {
  const uint64_t count = purge_trash(make_trash_context(session), arguments.path,
                                     make_trash_filter(session, arguments));
  if (arguments.is_json) return session.print_json({{"purged_count", count}});
  session.print_line(fmt::format("purged: {}", count));
}

std::string check_trash_id(const std::string& id) {
  const bool is_valid = id.size() == 16 && id.find_first_not_of("0123456789abcdef") == id.npos;
  return is_valid ? "" : "expected the 16 hexadecimal digits that `trash list` prints";
}

void add_age_option(CLI::App& command, const std::string& name, std::optional<uint32_t>& seconds,
                    const std::string& description) {
  const std::map<std::string, uint32_t> units{
      {"s", 1}, {"m", 60}, {"h", 3600}, {"d", kSecondsPerDay}};
  command.add_option(name, seconds, description + ", such as 90s, 10m, 2h or 3d")
      ->transform(
          CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description(""))
      ->type_name("AGE");
}

void add_trash_commands(CLI::App& program, const GlobalOptions& global_options) {
  const auto commands =
      SessionCommands<TrashArguments>{&program, &global_options, Role::kClient}.add_group(
          "trash", "Keep removed files, and restore them");
  TrashArguments& arguments = *commands.arguments;
  const auto add_command = [&](const char* name, const char* description, auto* run) {
    CLI::App* command = commands.add_report(name, description, run);
    command->add_option("PATH", arguments.path)->required()->check(check_absolute_path);
    return command;
  };
  add_command("enable", "Keep what is removed or replaced below a directory", run_trash_enable)
      ->add_option("--days", arguments.day_count, "Retention period")
      ->capture_default_str()
      ->check(CLI::Range(1U, kMaxRetentionSeconds / kSecondsPerDay));
  add_command("disable", "Stop keeping removed files; those in the trash stay until they expire",
              run_trash_disable);
  add_command("status", "Show the retention period of a directory", run_trash_status);
  CLI::App* list = add_command("list", "List what was removed at or below a path", run_trash_list);
  CLI::App* restore = add_command("restore", "Restore a removed file or tree", run_trash_restore);
  CLI::App* purge =
      add_command("purge", "Permanently delete the trash at or below a path", run_trash_purge);
  for (CLI::App* command : {list, restore, purge}) {
    add_age_option(*command, "--within", arguments.max_age_seconds, "Only removals up to this age");
    command->add_option("--id", arguments.id, "Only this removal of PATH")->check(check_trash_id);
  }
  for (CLI::App* command : {list, purge})
    add_age_option(*command, "--older-than", arguments.min_age_seconds, "Only older removals");
  restore->add_option("--to", arguments.destination, "Restore to this new path")
      ->check(check_absolute_path);
}

const CommandGroup kTrashCommands(add_trash_commands);

}  // namespace
}  // namespace canopy
