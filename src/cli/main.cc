// The canopy program: parses the command line and turns exceptions into exit codes.
#include <fcntl.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <cstdio>

#include "cli/command.h"
#include "cli/decimal_options.h"
#include "io/configuration.h"
#include "io/file_descriptor.h"
#include "io/tls_network.h"

namespace canopy {
namespace {

// Otherwise a later descriptor would get one of these numbers, and receive the output or be
// replaced by a daemon's /dev/null. Reads of stdin and writes of the other two still fail with
// EBADF.
void reserve_standard_descriptors() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(stream, F_GETFD) < 0)
      check_system_call(open("/dev/null", stream == STDIN_FILENO ? O_WRONLY : O_RDONLY),
                        "/dev/null");
  }
}

void configure_logging() {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("canopy"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%f%z %l %v");
  spdlog::cfg::load_env_levels();
}

void run_command(int argument_count, char** arguments) {
  GlobalOptions global_options;
  CLI::App program("Canopy, a metadata server cluster for shared file systems", "canopy");
  program.set_version_flag("--version", "canopy " CANOPY_VERSION);
  program.add_option("--config", global_options.config_option, "Configuration file")
      ->envname("CANOPY_CONFIG")
      ->type_name("FILE");
  // Subcommands inherit `fallthrough`, which lets --config follow them.
  program.fallthrough()->require_subcommand(1);
  CommandGroup::add_all_commands(program, global_options);
  make_integer_options_decimal(program);
  try {
    program.parse(argument_count, arguments);
  } catch (const CLI::Success& help_or_version) {
    program.exit(help_or_version);
  } catch (const CLI::RequiredError&) {
    // CLI11 reports a misspelled subcommand as a missing one.
    if (program.remaining_size(true) > 0) throw CLI::ExtrasError(program.remaining(true));
    throw;
  }
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    throw std::runtime_error("cannot write to standard output");
  }
}

int report_error(ExitCode exit_code, const char* message, const char* suffix = "") {
  std::fprintf(stderr, "canopy: %s%s\n", message, suffix);
  return static_cast<int>(exit_code);
}

}  // namespace
}  // namespace canopy

int main(int argc, char** argv) {
  using canopy::ExitCode;
  try {
    canopy::reserve_standard_descriptors();
    canopy::configure_logging();
    canopy::raise_descriptor_limit();
    canopy::run_command(argc, argv);
    return static_cast<int>(ExitCode::kSuccess);
  } catch (const CLI::ParseError& error) {
    return canopy::report_error(ExitCode::kUsage, error.what(), " (see --help)");
  } catch (const canopy::CommandError& error) {
    return canopy::report_error(error.get_exit_code(), error.what());
  } catch (const canopy::ConfigurationError& error) {
    return canopy::report_error(ExitCode::kConfiguration, error.what());
  } catch (const std::exception& error) {
    return canopy::report_error(ExitCode::kFailure, error.what());
  }
}
