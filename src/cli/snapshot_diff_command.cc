#include "cli/snapshot_diff_command.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include "bench/tsv_file.h"
#include "cli/attribute_output.h"
#include "cli/mount_path.h"
#include "client/admin/snapshot_diff.h"
#include "client/path.h"
#include "client/snapshots.h"

namespace canopy {
namespace {

struct DiffArguments {
  std::string old_name;
  std::string new_name;
  std::string path = "/";
  bool is_json = false;
};

Era find_snapshot_number(const SnapshotCatalog& catalog, const std::string& name) {
  if (const Snapshot* snapshot = catalog.find_snapshot(&Snapshot::name, name))
    return snapshot->number;
  throw CommandError(ExitCode::kFailure,
                     fmt::format(R"(the snapshot "{}" does not exist)", escape_text(name)));
}

// A path that led elsewhere would match no change. `path` is normalized.
void check_path(ClientSession& session, const DiffArguments& arguments, const std::string& path) {
  const auto is_literal_in = [&](const std::string& name) {
    Location location{{}, fmt::format("/{}/{}", kSnapshotDirectoryName, name)};
    for (const auto& component : std::filesystem::path(path).relative_path()) {
      const Response directory =
          session.execute_request({.location = location, .flags = kSkipDirectoryTimes});
      if (directory.error == kOutcomeUnknown) session.report_error(path, directory.error);
      if (!S_ISDIR(directory.attributes.mode) || component == "..") return false;
      location = {directory.handle, component};
    }
    return session.execute_request({.location = location, .flags = kSkipDirectoryTimes}).error == 0;
  };
  if (is_literal_in(arguments.old_name) || is_literal_in(arguments.new_name)) return;
  throw CommandError(ExitCode::kFailure,
                     fmt::format(R"({} is in neither snapshot, or has a symlink or ".."{})",
                                 escape_text(path), make_mount_path_hint(path)));
}

std::string format_change(const SnapshotChange& change, bool is_json) {
  constexpr std::array<const char*, 4> kNames = {"removed", "renamed", "created", "modified"};
  const char* name = kNames[static_cast<size_t>(change.kind)];
  const char* type = get_file_type_name(change.file_type).word;
  const bool is_rename = change.kind == ChangeKind::kRenamed;
  if (!is_json) {
    return fmt::format("{}\t{}\t{}{}", name, type,
                       is_rename ? escape_text(change.old_path) + '\t' : "",
                       escape_text(change.path));
  }
  std::string line = fmt::format(R"({{"change":"{}","type":"{}",)", name, type);
  append_bytes_member(line, "path", change.path);
  if (is_rename) append_bytes_member(line.append(","), "old_path", change.old_path);
  return line + '}';
}

void run_snapshot_diff(ClientSession& session, const DiffArguments& arguments) {
  const SnapshotCatalog catalog = fetch_snapshot_catalog(session.get_client());
  const Era old_number = find_snapshot_number(catalog, arguments.old_name);
  const Era new_number = find_snapshot_number(catalog, arguments.new_name);
  const std::string path = normalize_path(arguments.path);
  std::vector<SnapshotChange> changes =
      compare_snapshots(session.get_client(), old_number, new_number);
  select_changes(changes, path);
  if (changes.empty() && path != "/") check_path(session, arguments, path);
  for (const SnapshotChange& change : changes)
    session.print_line(format_change(change, arguments.is_json));
}

}  // namespace

void add_snapshot_diff_command(CLI::App& group, const GlobalOptions& global_options) {
  const SessionCommands<DiffArguments> commands{&group, &global_options};
  CLI::App* command =
      commands.add_report("diff", "List what differs between two snapshots", run_snapshot_diff);
  command->add_option("OLD", commands.arguments->old_name)->required();
  command->add_option("NEW", commands.arguments->new_name)->required();
  command->add_option("PATH", commands.arguments->path, "Default: /")->check(check_absolute_path);
}

}  // namespace canopy
