#include "io/configuration.h"

#include <fmt/core.h>

#include "io/address.h"
#include "io/toml_reader.h"

namespace canopy {
namespace {

constexpr uint32_t kMaxUserId = UINT32_MAX - 1;  // Linux reserves (uid_t) -1.

TlsFiles read_tls_files(const TomlReader& parent) {
  const TomlReader table = parent.read_table("tls", {"ca_file", "certificate_file", "key_file"});
  return {table.read_path("ca_file"), table.read_path("certificate_file"),
          table.read_path("key_file")};
}

std::string read_listen_address(const TomlReader& table, const std::string& default_address) {
  return table.has_key("listen_address") ? table.read_address("listen_address") : default_address;
}

std::optional<Nanoseconds> read_duration(const TomlReader& table, std::string_view key,
                                         uint32_t minimum, uint32_t maximum, Nanoseconds unit_ns) {
  if (!table.has_key(key)) return std::nullopt;
  return table.read_integer(key, minimum, maximum) * unit_ns;
}

uint64_t read_limit_bytes(const TomlReader& table, std::string_view key) {
  return table.has_key(key) ? uint64_t{table.read_integer(key, 1, UINT32_MAX)} << 20 : UINT64_MAX;
}

}  // namespace

ClientConfiguration load_client_configuration(const std::filesystem::path& file) {
  const TomlReader table(file, {"controllers", "servers", "tls"});
  ClientConfiguration result;
  result.controllers = table.read_addresses("controllers");
  if (table.has_key("servers"))
    result.servers = table.read_addresses("servers", /*allows_gaps=*/true);
  result.tls = read_tls_files(table);
  return result;
}

ServerConfiguration load_server_configuration(const std::filesystem::path& file) {
  // `read_lease_ms` has no effect. Files of earlier releases may have it.
  const TomlReader table(file, {"id",
                                "address",
                                "listen_address",
                                "failure_domain",
                                "data_directory",
                                "controllers",
                                "balancer",
                                "root_uid",
                                "root_gid",
                                "failure_timeout_ms",
                                "sync_interval_us",
                                "relay_reads",
                                "read_lease_ms",
                                "sender_threads",
                                "memory_limit_mib",
                                "shard_thread_input_bytes",
                                "trash_limit_mib",
                                "disk_limit_mib",
                                "metrics_address",
                                "tls"});
  ServerConfiguration result;
  result.id = table.read_integer("id", 0, kMaxServerCount - 1);
  result.address = table.read_address("address");
  const std::string host = parse_address(result.address).host;
  if (host == "0.0.0.0" || host == "::") {
    table.reject_value("address", "peers cannot connect to a wildcard; use it in listen_address");
  }
  result.listen_address = read_listen_address(table, result.address);
  result.failure_domain =
      table.has_key("failure_domain") ? table.read_string("failure_domain") : host;
  // etcd limits the size of the cluster map, which contains this value.
  if (result.failure_domain.size() > kMaxHostSize) {
    table.reject_value("failure_domain", fmt::format("expected at most {} bytes", kMaxHostSize));
  }
  result.data_directory = table.read_path("data_directory");
  result.controllers = table.read_addresses("controllers");
  if (table.has_key("balancer")) result.is_balancer_enabled = table.read_boolean("balancer");
  if (table.has_key("root_uid")) result.root_uid = table.read_integer("root_uid", 0, kMaxUserId);
  if (table.has_key("root_gid")) result.root_gid = table.read_integer("root_gid", 0, kMaxUserId);
  result.failure_timeout_ns = read_duration(table, "failure_timeout_ms", 40, 60'000, kMillisecond);
  result.sync_interval_ns = read_duration(table, "sync_interval_us", 1, 1'000'000, kMicrosecond);
  if (table.has_key("relay_reads")) result.relays_reads = table.read_boolean("relay_reads");
  if (table.has_key("sender_threads")) {
    result.sender_thread_count = table.read_integer("sender_threads", 0, 64);
  }
  if (table.has_key("trash_limit_mib"))
    result.trash_limit_bytes = read_limit_bytes(table, "trash_limit_mib");
  if (table.has_key("shard_thread_input_bytes"))
    result.shard_thread_input_bytes = table.read_integer("shard_thread_input_bytes", 1, 1 << 20);
  result.memory_limit_bytes = read_limit_bytes(table, "memory_limit_mib");
  result.disk_limit_bytes = read_limit_bytes(table, "disk_limit_mib");
  if (table.has_key("metrics_address"))
    result.metrics_address = table.read_address("metrics_address");
  result.tls = read_tls_files(table);
  return result;
}

ControllerConfiguration load_controller_configuration(const std::filesystem::path& file) {
  const TomlReader table(
      file, {"id", "controllers", "listen_address", "server_count", "replacement_delay_ms",
             "adaptive_failover", "metrics_address", "dashboard", "tls", "etcd"});
  ControllerConfiguration result;
  result.controllers = table.read_addresses("controllers");
  result.id = table.read_integer("id", 0, result.controllers.size() - 1);
  result.listen_address = read_listen_address(table, result.controllers[result.id]);
  result.server_count = table.read_integer("server_count", kMinServerCount, kMaxServerCount);
  result.replacement_delay_ns =
      read_duration(table, "replacement_delay_ms", 1000, 86'400'000, kMillisecond);
  if (table.has_key("adaptive_failover"))
    result.is_failover_adaptive = table.read_boolean("adaptive_failover");
  result.tls = read_tls_files(table);
  const TomlReader etcd = table.read_table("etcd", {"endpoints", "tls"});
  result.etcd = {etcd.read_addresses("endpoints"), read_tls_files(etcd)};
  if (table.has_key("metrics_address"))
    result.metrics_address = table.read_address("metrics_address");
  if (table.has_key("dashboard")) {
    const TomlReader dashboard = table.read_table("dashboard", {"address", "token_file"});
    result.dashboard = {dashboard.read_address("address"), dashboard.read_path("token_file")};
  }
  return result;
}

}  // namespace canopy
