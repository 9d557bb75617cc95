#include "cli/decimal_options.h"

#include <regex>

namespace canopy {

void make_integer_options_decimal(CLI::App& command) {
  // The descriptions of the validators follow a colon.
  static const std::regex integer_type("(U?INT|N|I/N|ID|AGE)(:.*)?");
  static const std::regex leading_zeros(R"((^[\s+-]*|/)0+(?=\d))");
  const auto remove_leading_zeros = [](const std::string& text) {
    return std::regex_replace(text, leading_zeros, "$1");
  };
  for (CLI::Option* option : command.get_options()) {
    if (std::regex_match(option->get_type_name(), integer_type))
      option->transform(remove_leading_zeros);
  }
  for (CLI::App* subcommand : command.get_subcommands({}))
    make_integer_options_decimal(*subcommand);
}

}  // namespace canopy
