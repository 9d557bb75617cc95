// `canopy cluster init`: the keys and configuration of a cluster on separate machines.
#pragma once

#include <CLI/CLI.hpp>

namespace canopy {

void add_init_command(CLI::App& cluster_group);

}  // namespace canopy
