// `canopy cluster up|start|dashboard|down`: a whole cluster on this machine.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <thread>

#include "cli/cluster/init_command.h"
#include "cli/cluster/ports.h"
#include "cli/cluster/readiness.h"
#include "cli/command.h"
#include "cli/lifecycle_commands.h"
#include "cli/monitoring/dashboard_token.h"
#include "cli/report_output.h"
#include "io/configuration.h"
#include "io/cpu_affinity.h"
#include "io/files.h"

namespace canopy {
namespace {

constexpr std::chrono::milliseconds kListenPollInterval(5);

struct ClusterOptions {
  std::string directory;
  std::optional<uint32_t> server_count;
  std::optional<uint32_t> shards_per_server;
  std::optional<std::string> balancer;
  std::optional<std::string> adaptive_failover;
  ServerId server = 0;
  bool is_json = false;

  std::filesystem::path get_directory() const {
    return weakly_canonical(std::filesystem::absolute(directory));
  }
};

// Serializes the commands on one cluster.
FileDescriptor lock_directory(const std::filesystem::path& directory) {
  FileDescriptor descriptor = open_file(directory, O_RDONLY | O_DIRECTORY);
  check_system_call(flock(descriptor.get(), LOCK_EX), "flock");
  return descriptor;
}

PortReservation assign_ports(ClusterLayout& layout) {
  PortReservation reservation = reserve_ports(layout.get_port_count(), layout.directory);
  layout.first_port = reservation.first_port;
  layout.write_configuration();
  return reservation;
}

PortReservation prepare_new_cluster(const ClusterOptions& options, ClusterLayout& layout) {
  layout = {.directory = options.get_directory(),
            .server_count = options.server_count.value_or(kMinServerCount),
            .shards_per_server = options.shards_per_server,
            .is_balancer_enabled = options.balancer != "off",
            .is_failover_adaptive = options.adaptive_failover != "off"};
  layout.create_directory();
  return assign_ports(layout);
}

PortReservation prepare_existing_cluster(const ClusterOptions& options, ClusterLayout& layout) {
  layout = ClusterLayout::load_from(options.get_directory());
  if (options.server_count && options.server_count != layout.server_count) {
    throw CommandError(ExitCode::kUsage,
                       fmt::format("--servers {}: the cluster in {} has {} servers",
                                   *options.server_count, options.directory, layout.server_count));
  }
  const std::vector<Daemon> daemons = layout.get_all_daemons();
  const bool is_stopped =
      std::none_of(daemons.begin(), daemons.end(), std::mem_fn(&Daemon::is_running));
  const auto apply_switch = [&](const char* name, const std::optional<std::string>& value,
                                bool& is_on) {
    if (!value || (value == "on") == is_on) return;
    if (!is_stopped) {
      throw CommandError(ExitCode::kUsage,
                         fmt::format("{}: run `canopy cluster down` before changing it", name));
    }
    is_on = !is_on;
    layout.write_configuration();
  };
  apply_switch("--balancer", options.balancer, layout.is_balancer_enabled);
  apply_switch("--adaptive-failover", options.adaptive_failover, layout.is_failover_adaptive);
  if (!is_stopped ||
      try_reuse_ports({layout.first_port, layout.get_port_count()}, layout.directory))
    return {};
  fmt::print(stderr,
             "a port of this cluster is in use or assigned to another cluster; rewriting its "
             "configuration\n");
  return assign_ports(layout);
}

void run_cluster_up(const ClusterOptions& options) {
  std::filesystem::create_directories(options.get_directory());
  const FileDescriptor lock = lock_directory(options.get_directory());
  ClusterLayout layout;
  const PortReservation reservation = ClusterLayout::exists_in(options.get_directory())
                                          ? prepare_existing_cluster(options, layout)
                                          : prepare_new_cluster(options, layout);
  disable_preemption_if_oversubscribed(layout.server_count);
  std::vector<Daemon> started_daemons;
  try {
    for (const Daemon& daemon : layout.get_all_daemons()) {
      if (!daemon.is_running()) started_daemons.emplace_back(daemon).start();
    }
    wait_until_serving(layout);
  } catch (const std::exception&) {
    Daemon::stop_all(started_daemons);
    throw;
  }
  const std::string file = layout.get_client_configuration_file();
  if (options.is_json) {
    fmt::print("{}\n", format_json({{"server_count", layout.server_count}, {"config", file}}));
  } else {
    fmt::print("{} servers are running. Client configuration: {}\n", layout.server_count, file);
  }
}

void run_cluster_start(const ClusterOptions& options) {
  const FileDescriptor lock = lock_directory(options.get_directory());
  const ClusterLayout layout = ClusterLayout::load_from(options.get_directory());
  if (options.server >= layout.server_count) {
    throw CommandError(ExitCode::kUsage, fmt::format("--server {}: the cluster has servers 0 to {}",
                                                     options.server, layout.server_count - 1));
  }
  const Daemon daemon = layout.get_servers()[options.server];
  if (daemon.is_running())
    return fmt::print(stderr, "server {} is already running\n", options.server);
  disable_preemption_if_oversubscribed(layout.server_count);
  daemon.start();
  flock(lock.get(), LOCK_UN);  // Recovery from a large data directory can take a minute.
  do {
    std::this_thread::sleep_for(kListenPollInterval);
    daemon.check_running();
  } while (!is_port_listening(layout.get_server_port(options.server)));
}

void run_cluster_down(const ClusterOptions& options) {
  const FileDescriptor lock = lock_directory(options.get_directory());
  const ClusterLayout layout = ClusterLayout::load_from(options.get_directory());
  Daemon::stop_all(layout.get_controllers());  // First, so that no failover starts.
  Daemon::stop_all(layout.get_all_daemons());
}

void run_cluster_dashboard(const ClusterOptions& options) {
  const ClusterLayout layout = ClusterLayout::load_from(options.get_directory());
  const std::string token = load_dashboard_token(layout.directory / kDashboardTokenFile);
  for (uint32_t index = 0; index < ClusterLayout::kControllerCount; ++index) {
    const uint16_t port = layout.get_dashboard_port(index);
    if (!is_serving_http(port)) continue;
    return fmt::print("http://{}/#token={}\n", format_loopback_address(port), token);
  }
  throw CommandError(ExitCode::kUnavailable,
                     fmt::format("no controller serves the dashboard; run `canopy cluster up {}`",
                                 layout.directory.string()));
}

void add_cluster_commands(CLI::App& program, const GlobalOptions& global_options) {
  CLI::App* group = program.add_subcommand("cluster", "Initialize a cluster, or run one locally");
  group->require_subcommand(1);
  add_init_command(*group);
  add_create_command(*group, global_options);
  add_resize_command(*group, global_options);
  auto options = std::make_shared<ClusterOptions>();
  const auto add_command = [&](const char* name, const char* description, auto* run_command) {
    CLI::App* command = group->add_subcommand(name, description);
    command->add_option("DIR", options->directory, "Holds configuration, keys, data and logs")
        ->required();
    return command->callback([options, run_command] { run_command(*options); });
  };

  CLI::App* up = add_command("up", "Create or resume a cluster; returns once all shards serve",
                             run_cluster_up);
  up->add_option("--servers", options->server_count, "Number of servers (new cluster: 3)")
      ->check(CLI::Range(kMinServerCount, kMaxServerCount));
  add_shards_per_server_option(*up, options->shards_per_server);
  up->add_option("--balancer", options->balancer, "Automatic migration (new cluster: on)")
      ->check(CLI::IsMember({"on", "off"}));
  up->add_option("--adaptive-failover", options->adaptive_failover,
                 "Early failover, and handover from slow servers (new cluster: on)")
      ->check(CLI::IsMember({"on", "off"}));
  up->add_flag("--json", options->is_json, "Print the result as JSON");
  add_command("start", "Start a stopped server; does not wait for a quorum", run_cluster_start)
      ->add_option("--server", options->server, "Server ID")
      ->required();
  add_command("dashboard", "Print the dashboard's address, with its token", run_cluster_dashboard);
  add_command("down", "Stop all processes and keep the data", run_cluster_down);
}

const CommandGroup kClusterCommands(add_cluster_commands);

}  // namespace
}  // namespace canopy
