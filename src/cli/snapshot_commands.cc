// The `canopy snapshot` commands.
#include <fmt/chrono.h>

#include "cli/client_session.h"
#include "cli/snapshot_diff_command.h"
#include "client/admin/snapshot_scanner.h"
#include "client/snapshots.h"

namespace canopy {
namespace {

struct SnapshotArguments {
  std::string name;
  std::optional<uint32_t> interval_seconds;
  uint32_t keep_count = 0;
  bool is_off = false;
  // Shows the memory that each snapshot retains. It is off because it reads all stored versions.
  // Turn it on to choose a snapshot to delete. See journal/snapshot-diff.md.
  bool shows_retained = false;
  bool is_json = false;
};

void print_snapshot(ClientSession& session, const Snapshot& snapshot, bool is_json,
                    const RetainedMetadata* retained = nullptr) {
  if (!is_json) {
    const std::string columns =
        retained == nullptr ? ""
                            : fmt::format("{:>12} {:>14} {:>14} ", retained->record_count,
                                          retained->byte_count, retained->exclusive_byte_count);
    return session.print_line(fmt::format("{:%FT%TZ} {}{}", fmt::gmtime(snapshot.time_ns / kSecond),
                                          columns, format_name(snapshot.name)));
  }
  ReportJson object{{"time_ns", snapshot.time_ns}, {"scheduled", snapshot.is_scheduled}};
  if (retained != nullptr) {
    object["retained_records"] = retained->record_count;
    object["retained_bytes"] = retained->byte_count;
    object["exclusive_bytes"] = retained->exclusive_byte_count;
  }
  set_bytes_field(object, "name", snapshot.name);
  session.print_json(object);
}

void run_snapshot_create(ClientSession& session, const SnapshotArguments& arguments) {
  print_snapshot(session, create_snapshot(session.get_client(), arguments.name), arguments.is_json);
}

void run_snapshot_list(ClientSession& session, const SnapshotArguments& arguments) {
  const std::vector<Snapshot> snapshots = fetch_snapshot_catalog(session.get_client()).snapshots;
  std::vector<RetainedMetadata> retained;
  if (arguments.shows_retained && !snapshots.empty()) {
    std::vector<Era> numbers(snapshots.size());
    std::ranges::transform(snapshots, numbers.begin(), &Snapshot::number);
    retained = measure_retained_metadata(session.get_client(), numbers);
    if (!arguments.is_json) {
      session.print_line(
          fmt::format("{:20} {:>12} {:>14} {:>14} NAME", "TIME", "RECORDS", "BYTES", "EXCLUSIVE"));
    }
  }
  for (size_t index = 0; index < snapshots.size(); ++index)
    print_snapshot(session, snapshots[index], arguments.is_json,
                   retained.empty() ? nullptr : &retained[index]);
}

void run_snapshot_delete(ClientSession& session, const SnapshotArguments& arguments) {
  delete_snapshot(session.get_client(), arguments.name);
  if (!arguments.is_json) return;
  ReportJson object{{"deleted", true}};
  set_bytes_field(object, "name", arguments.name);
  session.print_json(object);
}

// The last scheduled snapshot, if it has failed.
const SnapshotFailure* find_schedule_failure(const SnapshotCatalog& catalog) {
  const SnapshotFailure* last = nullptr;
  for (const SnapshotFailure& failure : catalog.failures) {
    if (failure.snapshot.is_scheduled) last = &failure;
  }
  const auto is_later = [&](const Snapshot& snapshot) {
    return snapshot.is_scheduled && snapshot.time_ns > last->snapshot.time_ns;
  };
  return last == nullptr || std::ranges::any_of(catalog.snapshots, is_later) ? nullptr : last;
}

void run_snapshot_schedule(ClientSession& session, const SnapshotArguments& arguments) {
  if (arguments.interval_seconds || arguments.is_off) {
    set_snapshot_schedule(session.get_client(),
                          {arguments.interval_seconds.value_or(0), arguments.keep_count});
  }
  const SnapshotCatalog catalog = fetch_snapshot_catalog(session.get_client());
  const SnapshotSchedule& schedule = catalog.schedule;
  const bool is_enabled = schedule.interval_seconds != 0;
  const SnapshotFailure* failure = is_enabled ? find_schedule_failure(catalog) : nullptr;
  if (arguments.is_json) {
    return session.print_json(
        {{"enabled", is_enabled},
         {"interval_seconds", schedule.interval_seconds},
         {"keep_count", schedule.keep_count},
         {"last_failure", failure ? ReportJson(failure->cause) : ReportJson()}});
  }
  session.print_line(is_enabled ? fmt::format("every {} s, keeping the last {}",
                                              schedule.interval_seconds, schedule.keep_count)
                                : "no schedule");
  if (failure != nullptr)
    session.print_line(fmt::format("{} has failed: {}", failure->snapshot.name, failure->cause));
}

void add_schedule_options(CLI::App& command, SnapshotArguments& arguments) {
  const std::map<std::string, uint32_t> units{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 24 * 3600}};
  CLI::Option* every =
      command.add_option("--every", arguments.interval_seconds, "Interval, such as 15m, 1h or 1d")
          ->transform(
              CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description(""))
          ->check(CLI::Range(1U, kMaxSnapshotIntervalSeconds).description(""))
          ->type_name("INTERVAL");
  CLI::Option* keep =
      command.add_option("--keep", arguments.keep_count, "Delete older scheduled snapshots")
          ->check(CLI::Range(size_t{1}, kMaxSnapshotCount - 1));
  every->needs(keep);
  keep->needs(every);
  command.add_flag("--off", arguments.is_off, "End the schedule, and keep its snapshots")
      ->excludes(every);
}

void add_snapshot_commands(CLI::App& program, const GlobalOptions& global_options) {
  const auto commands = SessionCommands<SnapshotArguments>{&program, &global_options}.add_group(
      "snapshot", "Keep read-only states of the whole namespace in /.snapshots");
  SnapshotArguments& arguments = *commands.arguments;
  for (CLI::App* command :
       {commands.add_report("create", "Take a snapshot", run_snapshot_create),
        commands.add_report("delete", "Delete a snapshot", run_snapshot_delete)}) {
    command->add_option("NAME", arguments.name)->required();
  }
  commands.add_report("list", "List the snapshots, oldest first", run_snapshot_list)
      ->add_flag("--retained", arguments.shows_retained,
                 "Also sum the old records that each one keeps in the servers' memory");
  add_snapshot_diff_command(*commands.parent, global_options);
  add_schedule_options(
      *commands.add_report("schedule", "Show or set the schedule", run_snapshot_schedule),
      arguments);
}

const CommandGroup kSnapshotCommands(add_snapshot_commands);

}  // namespace
}  // namespace canopy
