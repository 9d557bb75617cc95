#include "cli/cluster/private_etcd.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "cli/cluster/ports.h"
#include "io/address.h"
#include "io/certificates.h"
#include "io/files.h"

namespace canopy {
namespace {

// etcd binds only to IP addresses.
std::string format_listen_url(const std::string& address) {
  const auto [host, port] = parse_address(address);
  return is_ip_address(host) ? "https://" + address : fmt::format("https://0.0.0.0:{}", port);
}

}  // namespace

std::string format_etcd_configuration(const EtcdMember& member,
                                      const std::vector<EtcdMember>& members,
                                      const std::filesystem::path& data_directory) {
  const TlsFiles keys = get_key_files("keys", "etcd");
  const nlohmann::json security = {{"trusted-ca-file", keys.ca_file},
                                   {"cert-file", keys.certificate_file},
                                   {"key-file", keys.key_file},
                                   {"client-cert-auth", true}};
  std::string peers;
  for (const EtcdMember& peer : members) {
    peers += fmt::format("{}{}=https://{}", peers.empty() ? "" : ",", peer.name, peer.peer_address);
  }
  const nlohmann::json configuration = {
      {"name", member.name},
      {"data-dir", data_directory},
      {"listen-client-urls", format_listen_url(member.client_address)},
      {"advertise-client-urls", "https://" + member.client_address},
      {"listen-peer-urls", format_listen_url(member.peer_address)},
      {"initial-advertise-peer-urls", "https://" + member.peer_address},
      {"initial-cluster", peers},
      {"client-transport-security", security},
      {"peer-transport-security", security},
      // An election takes one to two timeouts, which overlap the detection of a silent server.
      {"heartbeat-interval", 25},
      {"election-timeout", 250},
      {"pre-vote", true},  // Otherwise a member that returns forces an election.
      {"auto-compaction-mode", "revision"},
      {"auto-compaction-retention", "1000"},
      // etcd 3.4 and 3.5 otherwise keep 100,000 versions of the map in memory, despite compaction.
      {"snapshot-count", 1000},
      {"enable-grpc-gateway", true},
      {"logger", "zap"}};
  return configuration.dump(2) + "\n";
}

void write_etcd_files(const std::filesystem::path& directory, uint16_t client_port,
                      uint16_t peer_port) {
  const EtcdMember member{"canopy", format_loopback_address(client_port),
                          format_loopback_address(peer_port)};
  if (!std::filesystem::exists(directory / "keys")) {
    generate_etcd_keys(directory / "keys", {member.client_address});
  }
  write_private_file(directory / "etcd.json", format_etcd_configuration(member, {member}, "data"));
}

// With --config-file, etcd ignores the caller's ETCD_* environment variables.
Daemon make_etcd_daemon(const std::filesystem::path& directory) {
  return {directory, {"etcd", "--config-file", directory / "etcd.json"}};
}

}  // namespace canopy
