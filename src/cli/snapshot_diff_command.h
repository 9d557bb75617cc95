// canopy snapshot diff.
#pragma once

#include "cli/command.h"

namespace canopy {

void add_snapshot_diff_command(CLI::App& group, const GlobalOptions& global_options);

}  // namespace canopy
