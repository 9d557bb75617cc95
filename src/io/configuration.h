// The TOML configuration files of clients, servers and controllers. See docs/configuration.md.
#pragma once

#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/ids.h"

namespace canopy {

inline constexpr uint32_t kMinServerCount = 3;
inline constexpr uint32_t kMaxServerCount = 4096;

// A configuration or key file is unreadable or invalid. The message names the file.
class ConfigurationError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// PEM files.
struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

// Every address is "host:port" or "[IPv6 address]:port".
struct ClientConfiguration {
  TlsFiles tls;
  std::vector<std::string> controllers;  // Indexed by controller index. Not empty.
  std::vector<std::string> servers;      // Indexed by ServerId. May be empty or a prefix.
};

struct ServerConfiguration {
  ServerId id = 0;
  std::string address;         // Advertised to peers and clients.
  std::string listen_address;  // Defaults to `address`.
  std::string failure_domain;  // Defaults to the host of `address`.
  std::filesystem::path data_directory;
  std::vector<std::string> controllers;
  bool is_balancer_enabled = true;
  uint32_t root_uid = 0;  // Owner of "/" in a new cluster.
  uint32_t root_gid = 0;
  std::optional<Nanoseconds> failure_timeout_ns;
  std::optional<Nanoseconds> sync_interval_ns;
  std::optional<bool> relays_reads;  // By default, not under the load of many client processes.
  uint32_t sender_thread_count = 3;
  uint64_t memory_limit_bytes = UINT64_MAX;
  std::optional<uint64_t> trash_limit_bytes;
  std::optional<uint64_t> shard_thread_input_bytes;
  uint64_t disk_limit_bytes = UINT64_MAX;
  // Serves /metrics and /health. Empty by default, because the port has no authentication; set it
  // where Prometheus or a health check can reach it. See journal/monitoring.md.
  std::string metrics_address;
  TlsFiles tls;
};

struct EtcdConfiguration {
  std::vector<std::string> endpoints;  // Not empty.
  TlsFiles tls;
};

struct DashboardConfiguration {
  std::string address;
  std::filesystem::path token_file;
};

struct ControllerConfiguration {
  uint32_t id = 0;  // Index into `controllers`.
  std::vector<std::string> controllers;
  std::string listen_address;  // Defaults to controllers[id].
  uint32_t server_count = 0;   // Of a new cluster.
  std::optional<Nanoseconds> replacement_delay_ns;
  bool is_failover_adaptive = true;
  TlsFiles tls;
  EtcdConfiguration etcd;
  std::string metrics_address;  // As in ServerConfiguration.
  // Shows load, moves and failovers in a browser. Off by default, because it sends paths over plain
  // HTTP; enable it on loopback or behind a TLS proxy. See journal/monitoring.md.
  std::optional<DashboardConfiguration> dashboard;
};

// These throw ConfigurationError. Paths in the result are absolute.
ClientConfiguration load_client_configuration(const std::filesystem::path& file);
ServerConfiguration load_server_configuration(const std::filesystem::path& file);
ControllerConfiguration load_controller_configuration(const std::filesystem::path& file);

}  // namespace canopy
