// The options that select entries for `canopy fs find` and `canopy fs du`.
#pragma once

#include <CLI/CLI.hpp>

#include "canopy/query.h"

namespace canopy {

// `filter` must outlive the parsing. A bad value is a CLI::ValidationError that names its cause.
void add_filter_options(CLI::App& command, EntryFilter& filter);

}  // namespace canopy
