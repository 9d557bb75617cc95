// The files, ports and processes of a local cluster. See docs/local-cluster.md.
#pragma once

#include "base/ids.h"
#include "cli/cluster/daemon.h"

namespace canopy {

struct ClusterLayout {
  static constexpr uint32_t kControllerCount = 3;

  static bool exists_in(const std::filesystem::path& directory);
  // Throws ConfigurationError.
  static ClusterLayout load_from(const std::filesystem::path& directory);

  // Generates the keys of a new cluster. Throws if write_configuration would replace any file.
  void create_directory() const;
  // Writes every configuration file, and last the manifest that load_from reads.
  void write_configuration() const;

  std::filesystem::path get_client_configuration_file() const { return directory / "client.toml"; }
  // Exists until the first cluster map does, so that no later start creates an empty cluster.
  std::filesystem::path get_creation_marker() const { return directory / "uncreated"; }

  uint32_t get_process_count() const { return kControllerCount + server_count; }
  // etcd has the first and the last port, so that the port of a killed server is never at the edge
  // of a free range, where a cluster of another user could take it.
  uint32_t get_port_count() const { return 2 * get_process_count() + kControllerCount + 2; }
  uint16_t get_controller_port(uint32_t index) const { return first_port + 1 + index; }
  uint16_t get_server_port(ServerId server) const {
    return get_controller_port(kControllerCount) + server;
  }
  // `port` is that of a controller or a server.
  uint16_t get_metrics_port(uint16_t port) const { return port + get_process_count(); }
  uint16_t get_dashboard_port(uint32_t index) const {
    return get_controller_port(index) + 2 * get_process_count();
  }

  Daemon get_etcd() const;
  std::vector<Daemon> get_controllers() const;
  std::vector<Daemon> get_servers() const;
  std::vector<Daemon> get_all_daemons() const;

  std::filesystem::path directory;  // Absolute.
  uint32_t server_count = 0;
  std::optional<uint32_t> shards_per_server;  // For the creation. Without it, the cores decide.
  uint16_t first_port = 0;
  bool is_balancer_enabled = true;
  bool is_failover_adaptive = true;
};

}  // namespace canopy
