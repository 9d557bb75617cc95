#include "cli/decimal_options.h"

#include <regex>

namespace canopy {

void make_integer_options_decimal(CLI::App& command) {
  // The descriptions of the validators follow a colon.
  static const std::regex integer_type("(U?INT|N|I/N|ID|AGE|INTERVAL)(:.*)?");
  static const std::regex leading_zeros(R"((^[\s+-]*|/)0+(?=\d))");
  const auto remove_leading_zeros = [](const std::string& text) {
    return std::regex_replace(text, leading_zeros, "$1");
  };
  const auto require_nonempty_value = [](const std::string& text) {
    if (text.empty()) throw CLI::ValidationError("the value is empty");
    return text;
  };
  for (CLI::Option* option : command.get_options()) {
    const bool is_integer = std::regex_match(option->get_type_name(), integer_type);
    if (is_integer) option->transform(remove_leading_zeros);
    if (is_integer || (option->get_expected_min() > 0 && !option->get_lnames().empty()))
      option->transform(require_nonempty_value);
  }
  for (CLI::App* subcommand : command.get_subcommands({}))
    make_integer_options_decimal(*subcommand);
}

}  // namespace canopy
