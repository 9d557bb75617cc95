// Replays a `canopy bench generate` workload in simulated time, on more servers than real machines
// allow. See docs/testing.md.
#include <CLI/CLI.hpp>

#include "simulation/backlog_timeline.h"
#include "simulation/message_counter.h"
#include "simulation/server_faults.h"
#include "simulation/simulated_replay.h"
#include "simulation/trial_runner.h"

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
  std::string fault_name;
  std::vector<int64_t> fault_times_ms;  // The fault, and the begins of further report periods.
  std::optional<int64_t> repair_ms;
  ServerId fault_server = 0;
  std::string fault_trace_point;
  std::vector<std::string> counted_prefixes;
  std::string owner_fault_name;
  uint32_t trial_count = 0;
  uint32_t job_count = 1;
  uint32_t trial = 0;
  size_t slowest_count = 0;
  bool prints_timeline = false;
  bool counts_messages = false;
  bool prints_json = false;
};

void add_trial_options(CLI::App& app, ReplayArguments& arguments) {
  AdverseCases& adverse = arguments.replay.adverse;
  app.add_flag("--slow-owner", adverse.has_slow_owner, "The burst's owner has the slowest machine");
  app.add_option("--starved-percent", adverse.starved_percent,
                 "One client machine stalls for this share of the time")
      ->check(CLI::Range(0, 99));
  app.add_flag("--full-size", adverse.has_full_size_limit, "The size limit of 2 billion files");
  app.add_flag("--false-failover", adverse.has_false_failover, "One precedes the workload");
  app.add_option("--owner-fault", arguments.owner_fault_name, "A fault of the burst's owner")
      ->check(CLI::IsMember(list_server_faults()));
  app.add_option("--owner-fault-ms", adverse.owner_fault_ms, "Its time after the burst's start")
      ->needs("--owner-fault");
  app.add_flag("--rack-fault", adverse.has_rack_fault, "It hits the owner's whole rack")
      ->needs("--owner-fault", "--racks");
  app.add_option("--trials", arguments.trial_count, "Run the bursts N times after one warmup");
  app.add_option("--jobs", arguments.job_count, "Concurrent trials")->check(CLI::PositiveNumber);
  app.add_option("--trial", arguments.trial, "Run only this trial, and print its whole report")
      ->excludes("--trials");
}

void add_options(CLI::App& app, ReplayArguments& arguments) {
  SimulatedReplayOptions& replay = arguments.replay;
  app.add_option("WORKLOAD", arguments.workload)->required();
  app.add_option("--servers", replay.server_count)->required()->check(CLI::PositiveNumber);
  app.add_option("--profile", arguments.profile_name, "Kind of machine and network")
      ->check(CLI::IsMember(list_machine_profiles()))
      ->capture_default_str();
  app.add_option("--shards-per-server", replay.shards_per_server)
      ->check(CLI::Range(1U, kMaxShardsPerServer));
  app.add_option("--server-machines", replay.server_machine_count,
                 "Machines that the servers share (0: one per server)");
  app.add_option("--racks", replay.rack_count, "Failure domains")->check(CLI::PositiveNumber);
  app.add_option("--processes", replay.process_count, "Client processes (0: one per client)");
  app.add_option("--client-machines", replay.client_machine_count,
                 "Machines that the processes share (0: one per process)");
  app.add_flag("!--cold-connections", replay.opens_connections, "Open no connection before time 0");
  app.add_option("--seconds", replay.max_seconds, "Omit the operations after this time")
      ->check(CLI::PositiveNumber);
  app.add_option("--relay-reads", replay.relays_reads, "As in the configuration of a server");
  app.add_option("--quota", replay.inode_limit, "The file limit of a quota on the root directory");
  app.add_option("--snapshots", replay.snapshot_count, "Take N snapshots while loading the tree");
  app.add_option("--seed", replay.seed);
  CLI::Option* times = app.add_option("--fault-at-ms", arguments.fault_times_ms,
                                      "Time of the fault, and further times that divide the report")
                           ->check(CLI::NonNegativeNumber);
  app.add_option("--fault", arguments.fault_name, "A fault of one server")
      ->check(CLI::IsMember(list_server_faults()))
      ->needs(times);
  app.add_option("--repair-at-ms", arguments.repair_ms)->check(CLI::NonNegativeNumber);
  app.add_option("--fault-server", arguments.fault_server)->capture_default_str();
  app.add_option("--fault-trace-point", arguments.fault_trace_point,
                 "Choose the server that has marked this trace point last");
  app.add_option("--count", arguments.counted_prefixes,
                 "Print each second's count of the trace points with these prefixes");
  app.add_option("--slowest", arguments.slowest_count, "List the slowest operations")
      ->check(CLI::Range(size_t{0}, kMaxSlowestCount));
  app.add_flag("--timeline", arguments.prints_timeline, "Print the backlogs every 10 ms")
      ->excludes("--fault-trace-point");
  app.add_flag("--count-messages", arguments.counts_messages,
               "Print each second's messages per server, by type");
  app.add_flag("--json", arguments.prints_json, "Print the report as JSON");
}

void schedule_faults(SimulatedReplay& replay, ReplayArguments& arguments) {
  if (arguments.fault_name.empty()) return;
  if (arguments.fault_server >= arguments.replay.server_count)
    throw std::invalid_argument("--fault-server must be less than --servers");
  replay.get_cluster().set_trace_point_listener([&arguments](NodeId node, std::string_view name) {
    if (name == arguments.fault_trace_point && node.kind == NodeKind::kServer)
      arguments.fault_server = node.index;
  });
  const auto repair_fault = std::make_shared<std::function<void()>>([] {});
  const auto inject_fault = [&arguments, repair_fault](SimulatedCluster& cluster) {
    fmt::print(stderr, "{} of server {}\n", arguments.fault_name, arguments.fault_server);
    *repair_fault = inject_server_fault(cluster, arguments.fault_server,
                                        list_server_faults().at(arguments.fault_name));
  };
  replay.schedule_fault(arguments.fault_name, arguments.fault_times_ms.front(), inject_fault);
  for (const int64_t time_ms : std::span(arguments.fault_times_ms).subspan(1))
    replay.schedule_fault(fmt::format("from {} ms", time_ms), time_ms, [](SimulatedCluster&) {});
  if (!arguments.repair_ms) return;
  replay.schedule_fault("repair", *arguments.repair_ms,
                        [repair_fault](SimulatedCluster&) { (*repair_fault)(); });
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
  add_trial_options(app, arguments);
  CLI11_PARSE(app, argument_count, argument_values);
  arguments.replay.profile = list_machine_profiles().at(arguments.profile_name);
  if (!arguments.owner_fault_name.empty())
    arguments.replay.adverse.owner_fault = list_server_faults().at(arguments.owner_fault_name);
  SimulatedReplay replay(arguments.replay, arguments.workload);
  schedule_faults(replay, arguments);
  std::optional<BacklogTimeline> timeline;
  if (arguments.prints_timeline) timeline.emplace(replay.get_cluster());
  const TracePointCounts& counts = replay.get_cluster().get_trace_point_counts();
  TracePointCounts printed_counts = counts;
  std::optional<MessageCounter> message_counter;
  if (arguments.counts_messages) message_counter.emplace(replay.get_cluster());
  const auto report_second = [&](int64_t second) {
    fmt::print(stderr, "second {}{}\n", second,
               format_counts(counts, printed_counts, arguments.counted_prefixes));
    if (message_counter)
      fmt::print(stderr, "{}", format_report_text({{"messages", message_counter->take_rates()}}));
  };
  replay.run_warmup(report_second);
  const auto run_trial = [&](uint32_t trial) {
    TracePointCounts initial_counts = counts;
    replay.run_trial(trial, [](int64_t) {});
    const std::string text = format_counts(counts, initial_counts, arguments.counted_prefixes);
    if (!text.empty()) fmt::print(stderr, "trial {}{}\n", trial, text);
    return replay.make_trial_row();
  };
  if (arguments.trial_count == 0) replay.run_trial(arguments.trial, report_second);
  const Report report = arguments.trial_count == 0
                            ? replay.make_report(arguments.slowest_count)
                            : run_trials(arguments.trial_count, arguments.job_count, run_trial);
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
