// Replays a `canopy bench generate` workload in simulated time, on more servers than real machines
// allow. See docs/testing.md.
#include <CLI/CLI.hpp>

#include "simulation/backlog_timeline.h"
#include "simulation/simulated_replay.h"

// Read by jemalloc. Huge pages shorten a run, which is bound by TLB and cache misses.
extern "C" {
const char* malloc_conf = "thp:always,metadata_thp:always";
}

namespace canopy::simulation {
namespace {

struct ReplayArguments {
  std::string workload;
  std::string profile_name = "tunneled";
  SimulatedReplayOptions replay;
  std::optional<int64_t> kill_ms;
  std::optional<int64_t> pause_ms;
  std::vector<std::string> counted_prefixes;
  size_t slowest_count = 0;
  bool prints_timeline = false;
  bool prints_json = false;
};

void add_options(CLI::App& app, ReplayArguments& arguments) {
  SimulatedReplayOptions& replay = arguments.replay;
  app.add_option("WORKLOAD", arguments.workload)->required();
  app.add_option("--servers", replay.server_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--profile", arguments.profile_name, "Kind of machine and network")
      ->check(CLI::IsMember(list_machine_profiles()))
      ->capture_default_str();
  app.add_option("--processes", replay.process_count, "Client processes (0: one per client)");
  app.add_option("--client-machines", replay.client_machine_count,
                 "Machines that the processes share (0: one per process)");
  app.add_flag("!--cold-connections", replay.opens_connections, "Open no connection before time 0");
  app.add_option("--seconds", replay.max_seconds, "Omit the operations after this time")
      ->check(CLI::PositiveNumber);
  app.add_option("--relay-reads", replay.relays_reads, "As in the configuration of a server");
  app.add_option("--read-lease-ms", replay.read_lease_ms, "As in the configuration of a server");
  app.add_option("--seed", replay.seed);
  app.add_option("--kill-at-ms", arguments.kill_ms, "Kill server N/2")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--pause-at-ms", arguments.pause_ms, "Pause server N/4")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--count", arguments.counted_prefixes,
                 "Print each second's count of the trace points with these prefixes");
  app.add_option("--slowest", arguments.slowest_count, "List the slowest operations")
      ->check(CLI::Range(size_t{0}, kMaxSlowestCount));
  app.add_flag("--timeline", arguments.prints_timeline, "Print the backlogs every 10 ms");
  app.add_flag("--json", arguments.prints_json, "Print the report as JSON");
}

void schedule_faults(SimulatedReplay& replay, const ReplayArguments& arguments) {
  if (arguments.kill_ms) {
    replay.schedule_fault("kill", *arguments.kill_ms, [](SimulatedCluster& cluster) {
      cluster.crash_server(cluster.get_server_count() / 2);
    });
  }
  if (arguments.pause_ms) {
    replay.schedule_fault("pause", *arguments.pause_ms, [](SimulatedCluster& cluster) {
      cluster.get_host(make_server_node(cluster.get_server_count() / 4)).set_paused(true);
    });
  }
}

// The increase from `previous` to `current` of each trace point that starts with one of `prefixes`.
std::string format_counts(const TracePointCounts& current, TracePointCounts& previous,
                          const std::vector<std::string>& prefixes) {
  std::string text;
  for (const auto& [name, count] : current) {
    const auto is_prefix = [&name = name](const auto& prefix) { return name.starts_with(prefix); };
    if (count == previous[name] || std::ranges::none_of(prefixes, is_prefix)) continue;
    text += fmt::format(", {} {}", name, count - std::exchange(previous[name], count));
  }
  return text;
}

int run_command(int argument_count, char** argument_values) {
  ReplayArguments arguments;
  CLI::App app("Replay a workload in the simulator");
  add_options(app, arguments);
  CLI11_PARSE(app, argument_count, argument_values);
  arguments.replay.profile = list_machine_profiles().at(arguments.profile_name);
  SimulatedReplay replay(arguments.replay, arguments.workload);
  schedule_faults(replay, arguments);
  std::optional<BacklogTimeline> timeline;
  if (arguments.prints_timeline) timeline.emplace(replay.get_cluster());
  const TracePointCounts& counts = replay.get_cluster().get_trace_point_counts();
  TracePointCounts printed_counts = counts;
  replay.run_operations([&](int64_t second) {
    fmt::print(stderr, "second {}{}\n", second,
               format_counts(counts, printed_counts, arguments.counted_prefixes));
  });
  const Report report = replay.make_report(arguments.slowest_count);
  fmt::print("{}", arguments.prints_json ? report.dump(2) + '\n' : format_report_text(report));
  std::fflush(stdout);
  std::_Exit(0);  // The destructors of a million connections take longer than a burst.
}

}  // namespace
}  // namespace canopy::simulation

int main(int argument_count, char** arguments) {
  try {
    return canopy::simulation::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
