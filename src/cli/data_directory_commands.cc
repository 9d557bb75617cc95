// canopy data-directory.
#include <fmt/core.h>

#include "bench/tsv_file.h"
#include "cli/client_session.h"
#include "cli/storage_option.h"
#include "fuse/data_directory_set.h"
#include "fuse/storage_check.h"

namespace canopy {
namespace {

struct DataDirectoryArguments {
  bool is_json = false;
  std::filesystem::path first_path;
  std::filesystem::path added_path;
  bool trusts_unknown_storage = false;
};

fuse::DataDirectory open_first_directory(ClientSession& session,
                                         const DataDirectoryArguments& arguments) {
  const uint64_t expected_id = get_data_directory_id(session.get_client().wait_for_cluster_map());
  fuse::DataDirectory first(std::filesystem::canonical(arguments.first_path),
                            session.get_identity().cluster_id, /*creates_subdirectory=*/false);
  if (expected_id != 0 && first.get_id() != expected_id) {
    throw ConfigurationError(
        fmt::format("{} is not this cluster's first data directory: its id is {}, expected {}",
                    arguments.first_path.native(), first.get_id(), expected_id));
  }
  return first;
}

void add_directory(ClientSession& session, const DataDirectoryArguments& arguments) {
  const fuse::DataDirectory first = open_first_directory(session, arguments);
  fuse::DataDirectorySet directories(first, [&](const fuse::DataDirectory& added) {
    fuse::check_storage(added, arguments.trusts_unknown_storage);
  });
  const uint16_t index = directories.add_directory(arguments.added_path);
  session.print_line(fmt::format("data directory {}: {}", index,
                                 escape_text(canonical(arguments.added_path).native())));
}

void list_directories(ClientSession& session, const DataDirectoryArguments& arguments) {
  const fuse::DataDirectory first = open_first_directory(session, arguments);
  fuse::DataDirectorySet directories(first);
  std::map<uint16_t, std::filesystem::path> paths = first.list_added_directories();
  paths.emplace(0, first.get_path().parent_path());
  ReportJson rows = ReportJson::array();
  for (const auto& [index, path] : paths) {
    ReportJson row{{"index", index}, {"path", escape_text(path.native())}};
    std::string state;
    try {
      const fuse::DataDirectory& directory = directories.open_directory(index);
      fuse::check_storage(directory, arguments.trusts_unknown_storage);
      Result<struct statvfs> usage = directory.read_usage();
      if (!usage.get_status().is_ok())
        throw std::system_error(usage.get_status().error, std::generic_category(), "statvfs");
      const uint64_t free_bytes = usage.get_value().f_bavail * usage.get_value().f_frsize;
      row["free_bytes"] = free_bytes;
      state = fmt::format("{} MiB free", free_bytes >> 20);
    } catch (const std::runtime_error& error) {
      row["error"] = state = escape_text(error.what());
      session.report_failure(fmt::format("this host cannot use data directory {}", index));
    }
    if (!arguments.is_json)
      session.print_line(fmt::format("{}\t{}\t{}", index, escape_text(path.native()), state));
    rows.push_back(std::move(row));
  }
  if (arguments.is_json) session.print_json({{"directories", rows}});
}

void add_data_directory_commands(CLI::App& program, const GlobalOptions& global_options) {
  const auto commands =
      SessionCommands<DataDirectoryArguments>{&program, &global_options, Role::kClient}.add_group(
          "data-directory", "Spread the mounts' file contents over several storage servers");
  DataDirectoryArguments& arguments = *commands.arguments;
  CLI::App* add = commands.add_command(
      "add", "Store new files also in PATH, or record that a directory has moved there",
      add_directory);
  add->add_option("PATH", arguments.added_path, "Must have this path on every host with a mount")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI::App* list = commands.add_report(
      "list", "Show the data directories, and fail if this host cannot use one", list_directories);
  for (CLI::App* command : {add, list}) {
    command->add_option("--data-directory", arguments.first_path, "That of `canopy mount`")
        ->required()
        ->check(CLI::ExistingDirectory);
    add_unknown_storage_option(*command, arguments.trusts_unknown_storage);
  }
}

const CommandGroup kDataDirectoryCommands(add_data_directory_commands);

}  // namespace
}  // namespace canopy
