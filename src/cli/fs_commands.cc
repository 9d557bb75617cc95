#include "cli/fs_commands.h"

namespace canopy {
namespace {

void add_fs_commands(CLI::App& program, const GlobalOptions& global_options) {
  const FsCommands commands = FsCommands{&program, &global_options, Role::kClient}.add_group(
      "fs", "Read and change the namespace");
  add_fs_read_commands(commands);
  add_fs_write_commands(commands);
  add_fs_xattr_commands(commands.add_group("xattr", "Read and change extended attributes"));
}

const CommandGroup kFsCommands(add_fs_commands);

}  // namespace

CLI::Option* add_request_flag(CLI::App& command, FsArguments& arguments, const std::string& names,
                              RequestFlag flag, const std::string& description) {
  return command.add_flag_callback(
      names, [&arguments, flag] { arguments.flags |= flag; }, description);
}

}  // namespace canopy
