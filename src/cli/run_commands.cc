// `canopy server run` and `canopy controller run`.
//
// All that they acknowledge is durable, so any signal may end them at once. After SIGTERM, a
// controller first records the committed positions, which reveal old disks.
#include <spdlog/spdlog.h>

#include <fstream>

#include "cli/lifecycle_commands.h"
#include "cli/monitoring/dashboard.h"
#include "cli/monitoring/metrics.h"
#include "cli/prefaulted_heap.h"
#include "cli/shard_threads.h"
#include "cli/termination_handler.h"
#include "controller/controller.h"
#include "io/cpu_affinity.h"
#include "io/etcd_store.h"
#include "io/file_disk.h"
#include "io/random.h"
#include "io/resource_limits.h"
#include "io/tls_network.h"
#include "server/server.h"

namespace canopy {
namespace {

TlsContext load_server_key(const TlsFiles& files) {
  TlsContext context(files);
  if (context.get_role() != Role::kServer) {
    throw ConfigurationError(fmt::format("{}: expected the role 'server', found '{}'",
                                         files.certificate_file.string(),
                                         get_role_name(context.get_role())));
  }
  return context;
}

void log_event(std::string_view event) { spdlog::info("{}", event); }

void add_process_usage(ServerStatus& status) {
  status.cpu_ns = read_system_clock(CLOCK_PROCESS_CPUTIME_ID);
  uint64_t virtual_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  status.resident_bytes = resident_page_count * sysconf(_SC_PAGESIZE);
}

ServerSettings make_server_settings(const ServerConfiguration& configuration, uint64_t cluster_id) {
  ServerSettings settings;
  settings.server = configuration.id;
  settings.address = configuration.address;
  settings.failure_domain = configuration.failure_domain;
  settings.cluster_id = cluster_id;
  settings.controller_count = configuration.controllers.size();
  settings.random_seed = generate_random_id();
  settings.core_count = get_core_count();
  settings.shard.file_system.random_handle_secret = {generate_random_id(), generate_random_id()};
  settings.shard.file_system.root_uid = configuration.root_uid;
  settings.shard.file_system.root_gid = configuration.root_gid;
  settings.balancer.is_enabled = configuration.is_balancer_enabled;
  settings.log.sync_interval_ns =
      configuration.sync_interval_ns.value_or(settings.log.sync_interval_ns);
  if (configuration.failure_timeout_ns) {
    settings.replication.failure_timeout_ns = *configuration.failure_timeout_ns;
    settings.replication.heartbeat_interval_ns =
        std::min(settings.replication.heartbeat_interval_ns, *configuration.failure_timeout_ns / 4);
  }
  settings.replication.relays_reads = configuration.relays_reads.value_or(true);
  settings.replication.relays_reads_under_load = configuration.relays_reads.value_or(false);
  settings.min_shard_task_bytes =
      configuration.shard_thread_input_bytes.value_or(settings.min_shard_task_bytes);
  settings.log_event = log_event;
  settings.add_process_usage = add_process_usage;
  return settings;
}

ControllerSettings make_controller_settings(const ControllerConfiguration& configuration,
                                            uint64_t cluster_id) {
  ControllerSettings settings;
  settings.index = configuration.id;
  if (configuration.dashboard) settings.dashboard_address = configuration.dashboard->address;
  settings.controller_count = configuration.controllers.size();
  settings.initial_server_count = configuration.server_count;
  settings.cluster_id = cluster_id;
  settings.replacement_delay_ns =
      configuration.replacement_delay_ns.value_or(settings.replacement_delay_ns);
  settings.is_failover_adaptive = configuration.is_failover_adaptive;
  settings.log_event = log_event;
  return settings;
}

void run_server(const ServerConfiguration& configuration) {
  permit_termination_of_init_process();
  const TlsContext context = load_server_key(configuration.tls);
  EventLoop loop;
  TlsNetwork network(loop, context, make_server_node(configuration.id),
                     {.sender_thread_count = configuration.sender_thread_count});
  for (uint32_t index = 0; index < configuration.controllers.size(); ++index) {
    network.set_address(make_controller_node(index), configuration.controllers[index]);
  }
  FileDisk disk(configuration.data_directory, std::bind_front(&EventLoop::post, &loop));
  install_prefaulted_heap();
  defer_heap_release_at_exit();
  const DiskUsageMonitor disk_monitor(configuration.data_directory, configuration.disk_limit_bytes);
  // The rest is for a state transfer (see Capacity::has_memory_for_state_transfer) and for
  // fragmentation.
  const uint64_t memory_limit_bytes =
      std::min(configuration.memory_limit_bytes, read_available_memory() / 3 * 2);
  ServerSettings settings = make_server_settings(configuration, context.get_cluster_id());
  // With three replicas and their indexes, the trash takes about a tenth of the memory limit.
  if (configuration.trash_limit_bytes) {
    settings.shard.file_system.trash_limit_bytes = *configuration.trash_limit_bytes;
  } else {
    settings.shared_trash_limit_bytes = memory_limit_bytes / 32;
  }
  settings.measure_capacity = [&] {
    Capacity capacity = disk_monitor.get_capacity();
    capacity.memory = {measure_heap_bytes(), memory_limit_bytes};
    if (disk.is_waiting_for_space()) capacity.free_disk_bytes = 0;  // A quota, for example.
    return capacity;
  };
  ShardThreads shard_threads;
  shard_threads.install_task_starters(settings, loop);
  settings.replication.start_load_task = [](std::function<void()> task) {
    return std::async(std::launch::async, std::move(task));
  };
  Server server(settings, loop.get_clock(), network, disk);
  // Turns that are much more frequent than syncs complete no write sooner.
  loop.set_coalescing_interval(std::min(settings.log.sync_interval_ns / 2, kMillisecond));
  const auto metrics = serve_metrics(configuration.metrics_address, loop, server);
  // Only after recovery: until then, peers get a refusal at once instead of a timeout.
  network.listen_on(configuration.listen_address);
  spdlog::info("server {} of cluster {:016x} is listening on {}", configuration.id,
               context.get_cluster_id(), configuration.listen_address);
  try {
    loop.run(server);
  } catch (const SupersededError& error) {
    throw ConfigurationError(error.what());  // systemd does not restart after this exit code.
  }
}

void run_controller(const ControllerConfiguration& configuration) {
  permit_termination_of_init_process();
  const TlsContext context = load_server_key(configuration.tls);
  EventLoop loop;
  TlsNetwork network(loop, context, make_controller_node(configuration.id));
  EtcdStore store(loop, configuration.etcd);
  Controller controller(make_controller_settings(configuration, context.get_cluster_id()),
                        loop.get_clock(), network, store);
  network.listen_on(configuration.listen_address);
  const auto metrics = serve_metrics(configuration.metrics_address, loop, controller);
  const auto dashboard = serve_dashboard(configuration, context, loop, controller);
  const TerminationHandler termination_handler(
      [&] { loop.post([&] { controller.record_commits(TerminationHandler::end_process); }); });
  spdlog::info("controller {} of cluster {:016x} is listening on {}", configuration.id,
               context.get_cluster_id(), configuration.listen_address);
  loop.run(controller);
}

void add_run_commands(CLI::App& program, const GlobalOptions& global_options) {
  CLI::App* server_group = program.add_subcommand("server", "Manage metadata servers");
  server_group->require_subcommand(1)
      ->add_subcommand("run", "Run the server that --config FILE describes, in the foreground")
      ->callback([&global_options] {
        run_server(load_server_configuration(global_options.get_configuration_file()));
      });
  add_server_lifecycle_commands(*server_group, global_options);
  CLI::App* controller_group = program.add_subcommand("controller", "Manage controllers");
  controller_group->require_subcommand(1)
      ->add_subcommand("run", "Run the controller that --config FILE describes, in the foreground")
      ->callback([&global_options] {
        run_controller(load_controller_configuration(global_options.get_configuration_file()));
      });
  add_rebuild_map_command(*controller_group, global_options);
}

const CommandGroup kRunCommands(add_run_commands);

}  // namespace
}  // namespace canopy
