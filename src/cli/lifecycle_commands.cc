#include "cli/lifecycle_commands.h"

#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include "cli/client_session.h"
#include "cli/salvage_command.h"
#include "client/admin/server_lifecycle.h"
#include "io/address.h"
#include "replication/membership.h"

namespace canopy {
namespace {

struct ServerArguments {
  ServerId server = 0;
  std::vector<ServerId> servers;
  std::string restart_command;
};

void run_drain(ClientSession& session, const ServerArguments& arguments) {
  drain_server(session.get_client(), arguments.server);
  session.print_line(fmt::format("server {} is drained and can be stopped", arguments.server));
}

void run_undrain(ClientSession& session, const ServerArguments& arguments) {
  undrain_server(session.get_client(), arguments.server);
  session.print_line(fmt::format("server {} is active", arguments.server));
}

std::vector<ServerId> select_servers(const ClusterMap& map, std::vector<ServerId> servers) {
  for (const ServerId server : servers) {
    if (server < map.servers.size() && !map.servers[server].is_drained()) continue;
    throw CommandError(ExitCode::kUsage,
                       fmt::format("server {} does not exist or is drained", server));
  }
  if (!servers.empty()) return servers;
  for (ServerId server = 0; server < map.servers.size(); ++server) {
    if (!map.servers[server].is_drained()) servers.push_back(server);
  }
  return servers;
}

void run_shell_command(const std::string& command) {
  std::fflush(stdout);
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): the administrator supplies the command.
  if (std::system(command.c_str()) != 0) {
    throw std::runtime_error(fmt::format("the command `{}` failed", command));
  }
}

void run_restart(ClientSession& session, const ServerArguments& arguments) {
  const ClusterMap& map = session.get_client().wait_for_cluster_map();
  for (const ServerId server : select_servers(map, arguments.servers)) {
    // parse_address admits no shell metacharacter.
    const std::string command = absl::StrReplaceAll(
        arguments.restart_command, {{"{id}", std::to_string(server)},
                                    {"{host}", parse_address(map.servers[server].address).host}});
    const bool is_restarted =
        restart_server(session.get_client(), server, [&] { run_shell_command(command); });
    session.print_line(fmt::format(
        "server {} {}", server,
        is_restarted ? "has restarted and caught up" : "is skipped, because it has been drained"));
  }
}

void run_create(ClientSession& session, const CreateCluster& request) {
  const bool is_created = !call_controller(session.get_client(), request).empty();
  session.print_line(is_created ? "created the cluster; check `canopy status`"
                                : "the cluster exists already");
}

void run_resize(ClientSession& session, const SetShardsPerServer& request) {
  set_shards_per_server(session.get_client(), request.count);
  session.print_line(fmt::format("each server has {} shards", request.count));
}

void run_rebuild_map(ClientSession& session, const RebuildMap& request) {
  const std::vector<std::string> events = call_controller(session.get_client(), request);
  if (request.accepts_loss && has_unrepaired_salvage(session.get_client().wait_for_cluster_map())) {
    for (const std::string& line : events) session.print_line(line);
    return finish_salvage(session);
  }
  session.print_line("rebuilt the cluster map; check `canopy status`, then run `canopy fsck`");
}

}  // namespace

void add_server_lifecycle_commands(CLI::App& server_group, const GlobalOptions& global_options) {
  const SessionCommands<ServerArguments> commands{&server_group, &global_options};
  ServerArguments& arguments = *commands.arguments;
  for (CLI::App* command :
       {commands.add_command("drain", "Move a server's replicas to other servers", run_drain),
        commands.add_command("undrain", "Return a drained server to service", run_undrain)}) {
    command->add_option("ID", arguments.server, "Server ID")->required();
  }
  CLI::App* restart = commands.add_command(
      "restart", "Restart servers one at a time, each after a planned handover", run_restart);
  restart->add_option("ID", arguments.servers, "Server IDs (default: all that are not drained)");
  restart
      ->add_option("--command", arguments.restart_command,
                   "Shell command that restarts one server; {id} and {host} are replaced")
      ->required();
}

void add_shards_per_server_option(CLI::App& command, std::optional<uint32_t>& count) {
  command
      .add_option(
          "--shards-per-server", count,
          "For a new cluster; each has a thread (default: from the cores on one host, else 1)")
      ->envname("CANOPY_SHARDS_PER_SERVER")
      ->check(CLI::Range(1U, kMaxShardsPerServer));
}

void add_create_command(CLI::App& cluster_group, const GlobalOptions& global_options) {
  const SessionCommands<CreateCluster> commands{&cluster_group, &global_options};
  CLI::App* command = commands.add_command(
      "create", "Create the empty file system, once the processes of `cluster init` run",
      run_create);
  add_shards_per_server_option(*command, commands.arguments->shards_per_server);
}

void add_resize_command(CLI::App& cluster_group, const GlobalOptions& global_options) {
  const SessionCommands<SetShardsPerServer> commands{&cluster_group, &global_options};
  commands.add_command("resize", "Give each server more shards; cannot be undone", run_resize)
      ->add_option("--shards-per-server", commands.arguments->count, "The new number")
      ->required()
      ->check(CLI::Range(1U, kMaxShardsPerServer));
}

void add_rebuild_map_command(CLI::App& controller_group, const GlobalOptions& global_options) {
  const SessionCommands<RebuildMap> commands{&controller_group, &global_options};
  CLI::App* command = commands.add_command(
      "rebuild-map", "Rebuild the cluster map after the loss of etcd's data", run_rebuild_map);
  command
      ->add_option("--servers", commands.arguments->server_count,
                   "Number of servers, drained and absent ones included")
      ->required()
      ->check(CLI::Range(kMinServerCount, kMaxServerCount));
  command
      ->add_option("--absent", commands.arguments->absent_servers,
                   "Servers that are powered off; they become drained")
      ->delimiter(',');
  command->add_flag(
      "--accept-data-loss", commands.arguments->accepts_loss,
      "Salvage the shards that may lack acknowledged writes, and repair the namespace");
}

}  // namespace canopy
