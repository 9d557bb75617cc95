// canopy_simulator: replays one random simulation, or runs a range of seeds.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <regex>
#include <thread>

#include "simulation/seed_runner.h"

namespace canopy::simulation {
namespace {

SeedRange parse_seed_range(const std::string& text) {
  std::smatch match;
  if (std::regex_match(text, match, std::regex(R"((\d{1,18})\.\.(\d{1,18}))"))) {
    const SeedRange range{std::stoull(match[1]), std::stoull(match[2])};
    if (range.first <= range.last) return range;
  }
  throw std::invalid_argument("--seeds: expected FIRST..LAST with FIRST <= LAST, got " + text);
}

void print_counts(const TracePointCounts& counts) {
  for (const auto& [name, count] : counts) fmt::print("{:>12} {}\n", count, name);
}

int replay_seed(uint64_t seed, SimulationMode mode) {
  const SimulationResult result = run_random_simulation(seed, mode);
  print_counts(result.counts);
  fmt::print("seed {} passed, digest {:016x}\n", seed, result.traffic_digest);
  return 0;
}

int run_seed_range(SeedRange seeds, uint32_t job_count, SimulationMode mode) {
  const SeedReport report = run_seeds(
      seeds, job_count, [mode](uint64_t seed) { return run_random_simulation(seed, mode); });
  print_counts(report.counts);
  fmt::print("{} seeds passed, {} failed\n", report.passed_count, report.failures.size());
  if (report.failures.empty()) return 0;
  fmt::print("replay: canopy_simulator --seed {} --verbose{}{}{}{}\n",
             report.failures.begin()->first, mode.is_congested ? " --congested" : "",
             mode.is_recovery ? " --recovery" : "", mode.has_features ? " --features" : "",
             mode.has_several_shards ? " --several-shards" : "");
  return 1;
}

}  // namespace
}  // namespace canopy::simulation

int main(int argc, char** argv) {
  CLI::App app("Runs a Canopy cluster under random load and faults, and checks the result.");
  uint64_t seed = 0;
  std::string seeds;
  uint32_t job_count = std::thread::hardware_concurrency();
  canopy::simulation::SimulationMode simulation_mode;
  CLI::App* mode = app.add_option_group("mode")->require_option(1);
  CLI::Option* seed_option = mode->add_option("--seed", seed, "Replay one seed");
  CLI::Option* seeds_option = mode->add_option("--seeds", seeds, "Run the seeds FIRST..LAST");
  app.add_flag("--verbose", simulation_mode.is_verbose,
               "Print settings, faults, calls and trace points")
      ->needs(seed_option);
  app.add_flag("--congested", simulation_mode.is_congested, "Use slow links and large records");
  app.add_flag(
      "--recovery", simulation_mode.is_recovery,
      "Combine lasting faults with restarts and drains, start on old disks, and lose etcd's data");
  app.add_flag("--features", simulation_mode.has_features,
               "Add mounts, the trash, quotas, seals, snapshots and queries");
  app.add_flag("--several-shards", simulation_mode.has_several_shards,
               "Give each server several shards");
  app.add_option("--jobs", job_count, "Parallel processes (default: one per core)")
      ->check(CLI::Range(1, 1024))
      ->needs(seeds_option);
  CLI11_PARSE(app, argc, argv);

  if (!simulation_mode.is_verbose) spdlog::set_level(spdlog::level::off);  // Of the mounts.
  namespace simulation = canopy::simulation;
  try {
    if (*seed_option) return simulation::replay_seed(seed, simulation_mode);
    return simulation::run_seed_range(simulation::parse_seed_range(seeds), job_count,
                                      simulation_mode);
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
  }
}
