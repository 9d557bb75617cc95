#include "cli/command.h"

#include <vector>

namespace canopy {
namespace {

std::vector<CommandGroup::AddCommands>& get_registry() {
  static std::vector<CommandGroup::AddCommands> registry;
  return registry;
}

}  // namespace

std::filesystem::path GlobalOptions::get_configuration_file() const {
  if (config_option.empty()) {
    throw CommandError(ExitCode::kUsage,
                       "no configuration file: pass --config FILE or set CANOPY_CONFIG");
  }
  return config_option;
}

CommandGroup::CommandGroup(AddCommands add_commands) { get_registry().push_back(add_commands); }

void CommandGroup::add_all_commands(CLI::App& program, const GlobalOptions& global_options) {
  for (const AddCommands add_commands : get_registry()) add_commands(program, global_options);
}

}  // namespace canopy
