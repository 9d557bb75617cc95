#include "cli/bench_commands.h"

#include "bench/driver/replayer.h"
#include "cli/report_output.h"

namespace canopy {
namespace {

constexpr uint32_t kMaxProcessCount = 4096;
constexpr double kMaxUnixTimeSeconds = 9e9;

}  // namespace

CLI::App& get_bench_group(CLI::App& program) {
  const auto groups =
      program.get_subcommands([](CLI::App* group) { return group->get_name() == "bench"; });
  if (!groups.empty()) return *groups.front();
  return *program.add_subcommand("bench", "Generate, run and check workloads")
              ->require_subcommand(1);
}

CLI::Validator make_range_validator(double minimum, double maximum) {
  const auto find_problem = [=](const std::string& text) {
    double value = 0;
    const bool is_valid =
        CLI::detail::lexical_cast(text, value) && value >= minimum && value <= maximum;
    return is_valid ? ""
                    : fmt::format("expected a number from {} to {}, found \"{}\"", minimum, maximum,
                                  escape_text(text));
  };
  return {find_problem, ""};
}

void add_processes_option(CLI::App& command, uint32_t& process_count) {
  add_number_option(command, "--processes", process_count, 1, kMaxProcessCount, "Client processes")
      ->default_str(process_count == 0 ? "automatic" : std::to_string(process_count));
}

void add_start_option(CLI::App& command, std::optional<Nanoseconds>& start_wall_ns,
                      const std::string& description) {
  const auto set_start = [&](double seconds) { start_wall_ns = seconds * kSecond; };
  command.add_option_function<double>("--start-at", set_start, description)
      ->type_name("SECONDS")
      ->check(make_range_validator(0, kMaxUnixTimeSeconds));
}

void set_report_callback(CLI::App& command, std::function<Report()> make_report) {
  const CLI::Option* json_flag =
      command.add_flag("--json")->description("Print the report as JSON");
  command.callback([json_flag, make_report = std::move(make_report)] {
    try {
      const Report report = make_report();
      fmt::print("{}",
                 json_flag->empty() ? format_report_text(report) : format_json(report) + '\n');
      require_correct_replay(report);
    } catch (const WrongResultError& error) {
      throw CommandError(ExitCode::kInconsistent, error.what());
    } catch (const UnavailableError& error) {
      throw CommandError(ExitCode::kUnavailable, error.what());
    } catch (const std::invalid_argument& error) {
      throw CommandError(ExitCode::kUsage, error.what());
    }
  });
}

}  // namespace canopy
