// CLI11 reads an integer with a leading zero as octal, but scripts pad decimal ids with zeros.
#pragma once

#include <CLI/CLI.hpp>

namespace canopy {

// Removes leading zeros from the values of the integer options of `command` and its subcommands.
// Such an option keeps CLI11's type name, or has one of N, I/N, ID and AGE.
// Also refuses an empty value of these and of each long option, which would mean 0 or its absence.
void make_integer_options_decimal(CLI::App& command);

}  // namespace canopy
