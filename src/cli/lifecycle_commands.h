// The administrator's subcommands of `canopy server`, `canopy controller` and `canopy cluster`.
#pragma once

#include <optional>

#include "cli/command.h"

namespace canopy {

// Adds drain, undrain and restart.
void add_server_lifecycle_commands(CLI::App& server_group, const GlobalOptions& global_options);
void add_create_command(CLI::App& cluster_group, const GlobalOptions& global_options);
void add_resize_command(CLI::App& cluster_group, const GlobalOptions& global_options);
void add_shards_per_server_option(CLI::App& command, std::optional<uint32_t>& count);
void add_rebuild_map_command(CLI::App& controller_group, const GlobalOptions& global_options);

}  // namespace canopy
