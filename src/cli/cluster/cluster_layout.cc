#include "cli/cluster/cluster_layout.h"

#include <fmt/format.h>
#include <unistd.h>

#include "cli/cluster/configuration_text.h"
#include "cli/cluster/ports.h"
#include "cli/cluster/private_etcd.h"
#include "cli/monitoring/dashboard_token.h"
#include "io/certificates.h"
#include "io/toml_reader.h"
#include "model/cluster_map.h"

namespace canopy {
namespace {

constexpr const char* kManifestName = "cluster.toml";
constexpr const char* kUnprivilegedClientName = "unprivileged-client.toml";

// `kind` is "server" or "controller".
std::filesystem::path get_process_file(const std::filesystem::path& directory,
                                       const std::string& kind, uint32_t index) {
  return directory / fmt::format("{0}-{1}/{0}.toml", kind, index);
}

std::vector<Daemon> make_daemons(const std::filesystem::path& directory, const std::string& kind,
                                 uint32_t count) {
  const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<Daemon> daemons;
  for (uint32_t index = 0; index < count; ++index) {
    const auto file = get_process_file(directory, kind, index);
    daemons.push_back({file.parent_path(), {program, kind, "run", "--config", file}});
  }
  return daemons;
}

std::string format_loopback_array(std::string_view key, uint16_t first_port, uint32_t count) {
  std::vector<std::string> addresses(count);
  for (std::string& address : addresses) address = format_loopback_address(first_port++);
  return format_address_array(key, addresses);
}

std::string format_controller_array(const ClusterLayout& layout) {
  return format_loopback_array("controllers", layout.get_controller_port(0),
                               ClusterLayout::kControllerCount);
}

std::string format_client_file(const ClusterLayout& layout, Role role) {
  return format_controller_array(layout) +
         format_loopback_array("servers", layout.get_server_port(0), layout.server_count) +
         format_tls_table("tls", "keys", get_role_name(role));
}

std::string format_metrics_address(const ClusterLayout& layout, uint16_t port) {
  return format_loopback_address(layout.get_metrics_port(port));
}

std::string format_server_file(const ClusterLayout& layout, ServerId server) {
  // All servers share one disk, which completes a limited number of syncs per second.
  const uint32_t sync_interval_us = std::max(250U, 60 * layout.server_count);
  return fmt::format(
             "id = {0}\n"
             "address = {1:?}\n"
             "failure_domain = \"server-{0}\"\n"
             "data_directory = \"data\"\n"
             "balancer = {2}\n"
             "root_uid = {3}\n"
             "root_gid = {4}\n"
             "sync_interval_us = {5}\n",
             server, format_loopback_address(layout.get_server_port(server)),
             layout.is_balancer_enabled, geteuid(), getegid(), sync_interval_us) +
         format_metrics_key(format_metrics_address(layout, layout.get_server_port(server))) +
         format_controller_array(layout) + format_tls_table("tls", "../keys", "server");
}

std::string format_controller_file(const ClusterLayout& layout, uint32_t index) {
  return fmt::format("id = {}\nserver_count = {}\nadaptive_failover = {}\n", index,
                     layout.server_count, layout.is_failover_adaptive) +
         format_metrics_key(format_metrics_address(layout, layout.get_controller_port(index))) +
         format_controller_array(layout) + format_tls_table("tls", "../keys", "server") +
         format_dashboard_table(format_loopback_address(layout.get_dashboard_port(index)),
                                std::string("../") + kDashboardTokenFile) +
         "\n[etcd]\n" + format_loopback_array("endpoints", layout.first_port, 1) +
         format_tls_table("etcd.tls", "../etcd/keys", "controller");
}

void check_absent(const std::filesystem::path& path) {
  if (!std::filesystem::exists(std::filesystem::symlink_status(path))) return;
  throw std::runtime_error(fmt::format("{} exists without a {} beside it; choose another directory",
                                       path.string(), kManifestName));
}

}  // namespace

bool ClusterLayout::exists_in(const std::filesystem::path& directory) {
  return std::filesystem::exists(directory / kManifestName);
}

ClusterLayout ClusterLayout::load_from(const std::filesystem::path& directory) {
  if (!exists_in(directory)) {
    throw ConfigurationError(
        fmt::format("{} is not a local cluster: it has no {}", directory.string(), kManifestName));
  }
  const TomlReader manifest(
      directory / kManifestName,
      {"server_count", "shards_per_server", "first_port", "balancer", "adaptive_failover"});
  ClusterLayout layout{directory};
  layout.server_count = manifest.read_integer("server_count", kMinServerCount, kMaxServerCount);
  if (manifest.has_key("shards_per_server"))
    layout.shards_per_server = manifest.read_integer("shards_per_server", 1, kMaxShardsPerServer);
  layout.first_port = manifest.read_integer("first_port", 1, 65'536 - layout.get_port_count());
  layout.is_balancer_enabled = manifest.read_boolean("balancer");
  layout.is_failover_adaptive =
      !manifest.has_key("adaptive_failover") || manifest.read_boolean("adaptive_failover");
  return layout;
}

void ClusterLayout::create_directory() const {
  for (const Daemon& daemon : get_all_daemons()) check_absent(daemon.get_directory());
  check_absent(get_client_configuration_file());
  check_absent(directory / kUnprivilegedClientName);
  check_absent(directory / "keys");
  check_absent(directory / kPrometheusTargetsFile);
  generate_cluster_keys(directory / "keys");
  write_configuration_file(get_creation_marker(), "");
  generate_dashboard_token(directory / kDashboardTokenFile);
}

void ClusterLayout::write_configuration() const {
  write_etcd_files(get_etcd().get_directory(), first_port, first_port + get_port_count() - 1);
  for (uint32_t index = 0; index < kControllerCount; ++index) {
    write_configuration_file(get_process_file(directory, "controller", index),
                             format_controller_file(*this, index));
  }
  for (ServerId server = 0; server < server_count; ++server) {
    write_configuration_file(get_process_file(directory, "server", server),
                             format_server_file(*this, server));
  }
  write_configuration_file(get_client_configuration_file(),
                           format_client_file(*this, Role::kAdministrator));
  write_configuration_file(directory / kUnprivilegedClientName,
                           format_client_file(*this, Role::kClient));
  std::vector<std::string> targets(get_process_count());
  for (uint32_t index = 0; index < targets.size(); ++index) {
    targets[index] = format_metrics_address(*this, get_controller_port(0) + index);
  }
  write_prometheus_targets(directory, targets);
  write_configuration_file(
      directory / kManifestName,
      fmt::format("# Written by `canopy cluster up`. Do not edit.\n"
                  "server_count = {}\nfirst_port = {}\nbalancer = {}\n"
                  "adaptive_failover = {}\n",
                  server_count, first_port, is_balancer_enabled, is_failover_adaptive) +
          (shards_per_server ? fmt::format("shards_per_server = {}\n", *shards_per_server) : ""));
}

Daemon ClusterLayout::get_etcd() const { return make_etcd_daemon(directory / "etcd"); }

std::vector<Daemon> ClusterLayout::get_controllers() const {
  return make_daemons(directory, "controller", kControllerCount);
}

std::vector<Daemon> ClusterLayout::get_servers() const {
  return make_daemons(directory, "server", server_count);
}

std::vector<Daemon> ClusterLayout::get_all_daemons() const {
  std::vector<Daemon> daemons = {get_etcd()};
  for (const auto& group : {get_controllers(), get_servers()}) {
    daemons.insert(daemons.end(), group.begin(), group.end());
  }
  return daemons;
}

}  // namespace canopy
