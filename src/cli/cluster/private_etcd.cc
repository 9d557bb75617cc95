#include "cli/cluster/private_etcd.h"

#include <nlohmann/json.hpp>

#include "cli/cluster/ports.h"
#include "io/certificates.h"
#include "io/files.h"

namespace canopy {

void write_etcd_files(const std::filesystem::path& directory, uint16_t client_port,
                      uint16_t peer_port) {
  if (!std::filesystem::exists(directory / "keys")) generate_etcd_keys(directory / "keys");
  const TlsFiles keys = get_key_files("keys", "etcd");
  const nlohmann::json security = {{"trusted-ca-file", keys.ca_file},
                                   {"cert-file", keys.certificate_file},
                                   {"key-file", keys.key_file},
                                   {"client-cert-auth", true}};
  const std::string client_url = "https://" + format_loopback_address(client_port);
  const std::string peer_url = "https://" + format_loopback_address(peer_port);
  const nlohmann::json configuration = {{"name", "canopy"},
                                        {"data-dir", "data"},
                                        {"listen-client-urls", client_url},
                                        {"advertise-client-urls", client_url},
                                        {"listen-peer-urls", peer_url},
                                        {"initial-advertise-peer-urls", peer_url},
                                        {"initial-cluster", "canopy=" + peer_url},
                                        {"client-transport-security", security},
                                        {"peer-transport-security", security},
                                        // A restart takes up to two election timeouts.
                                        {"heartbeat-interval", 50},
                                        {"election-timeout", 250},
                                        {"auto-compaction-mode", "revision"},
                                        {"auto-compaction-retention", "1000"},
                                        {"enable-grpc-gateway", true},
                                        {"logger", "zap"}};
  write_private_file(directory / "etcd.json", configuration.dump(2) + "\n");
}

// With --config-file, etcd ignores the caller's ETCD_* environment variables.
Daemon make_etcd_daemon(const std::filesystem::path& directory) {
  return {directory, {"etcd", "--config-file", directory / "etcd.json"}};
}

}  // namespace canopy
