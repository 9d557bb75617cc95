// How a source file in this directory adds commands to the canopy program:
//
//   void add_fs_commands(CLI::App& program, const GlobalOptions& global_options) {
//     CLI::App* group = program.add_subcommand("fs", "...")->require_subcommand(1);
//     auto path = std::make_shared<std::string>();
//     CLI::App* command = group->add_subcommand("stat", "...");
//     command->add_option("PATH", *path)->required();
//     command->callback([path, &global_options] { ... });
//   }
//   const CommandGroup kFsCommands(add_fs_commands);
//
// A command fails by throwing; the program prints "canopy: <what()>" to stderr.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <stdexcept>
#include <string>

namespace canopy {

enum class ExitCode : int {
  kSuccess = 0,
  kFailure = 1,        // The operation failed. Any exception that is not listed below.
  kUsage = 2,          // Invalid command line. CLI::ParseError.
  kConfiguration = 3,  // Invalid configuration or key file, or a rejected key. ConfigurationError.
  kUnavailable = 4,    // The cluster did not answer before the timeout.
  kInconsistent = 5,   // A check found a wrong result or a damaged namespace.
};

class CommandError : public std::runtime_error {
 public:
  CommandError(ExitCode exit_code, const std::string& message)
      : std::runtime_error(message), exit_code_(exit_code) {}
  ExitCode get_exit_code() const { return exit_code_; }

 private:
  ExitCode exit_code_;
};

// Filled in before any command's callback runs.
struct GlobalOptions {
  std::string config_option;  // --config, else CANOPY_CONFIG, else empty.

  // Throws CommandError if no configuration file was named.
  std::filesystem::path get_configuration_file() const;
};

// Define one at namespace scope to register commands.
class CommandGroup {
 public:
  using AddCommands = void (*)(CLI::App& program, const GlobalOptions& global_options);
  explicit CommandGroup(AddCommands add_commands);

  static void add_all_commands(CLI::App& program, const GlobalOptions& global_options);
};

}  // namespace canopy
