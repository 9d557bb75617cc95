// The option --unknown-storage of the commands that use a data directory without mounting.
#pragma once

#include <CLI/CLI.hpp>

namespace canopy {

inline CLI::Option* add_unknown_storage_option(CLI::App& command, bool& trusts_unknown_type) {
  return command
      .add_option_function<std::string>(
          "--unknown-storage",
          [&](const std::string& value) { trusts_unknown_type = value == "trust"; },
          "As for `canopy mount`")
      ->check(CLI::IsMember({"refuse", "trust"}))
      ->default_str("refuse");
}

}  // namespace canopy
