// An etcd for one cluster only. Both of its ports require a key from its own certificate
// authority, which signs only its key and the controllers' key.
#pragma once

#include "cli/cluster/daemon.h"

namespace canopy {

struct EtcdMember {
  std::string name;
  std::string client_address;
  std::string peer_address;
};

// Returns the contents of etcd's --config-file for `member`, which is one of `members`. The key
// "etcd" must be in ./keys.
std::string format_etcd_configuration(const EtcdMember& member,
                                      const std::vector<EtcdMember>& members,
                                      const std::filesystem::path& data_directory);

// Configures a single member on loopback: writes <directory>/etcd.json, and generates
// <directory>/keys unless that exists.
void write_etcd_files(const std::filesystem::path& directory, uint16_t client_port,
                      uint16_t peer_port);

Daemon make_etcd_daemon(const std::filesystem::path& directory);

}  // namespace canopy
