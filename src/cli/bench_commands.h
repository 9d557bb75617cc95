// Shared by the files that add `canopy bench` commands.
#pragma once

#include "cli/command.h"

namespace canopy {

// Returns the `bench` command group, which the first call adds to `program`.
inline CLI::App& get_bench_group(CLI::App& program) {
  const auto groups =
      program.get_subcommands([](CLI::App* group) { return group->get_name() == "bench"; });
  if (!groups.empty()) return *groups.front();
  return *program.add_subcommand("bench", "Generate, run and check workloads")
              ->require_subcommand(1);
}

}  // namespace canopy
