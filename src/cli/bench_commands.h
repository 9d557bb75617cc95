// Shared by the files that add `canopy bench` commands.
#pragma once

#include <functional>

#include "bench/report/report.h"
#include "cli/command.h"

namespace canopy {

inline constexpr double kMaxBenchRate = 1e8;
inline constexpr double kMaxBenchSeconds = 86'400;
inline constexpr double kMaxBenchFileCount = 2e9;
inline constexpr double kMaxBenchClientCount = 1e7;

// Returns the `bench` command group, which the first call adds to `program`.
CLI::App& get_bench_group(CLI::App& program);

// Unlike CLI::Range, rejects NaN.
CLI::Validator make_range_validator(double minimum, double maximum);

template <typename Number>
CLI::Option* add_number_option(CLI::App& command, const std::string& name, Number& value,
                               double minimum, double maximum, const std::string& description) {
  return command.add_option(name, value, description)
      ->type_name("N")
      ->capture_default_str()
      ->check(make_range_validator(minimum, maximum));
}

void add_processes_option(CLI::App& command, uint32_t& process_count);
void add_start_option(CLI::App& command, std::optional<Nanoseconds>& start_wall_ns,
                      const std::string& description);

// Adds --json, and makes `command` print the result of `make_report`. It then exits with
// ExitCode::kInconsistent after a wrong result, and ExitCode::kUnavailable after an unknown one.
void set_report_callback(CLI::App& command, std::function<Report()> make_report);

}  // namespace canopy
