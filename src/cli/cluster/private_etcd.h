// A single-member etcd on loopback. Both of its ports require a key from its own certificate
// authority, which signs only its key and the controllers' key.
#pragma once

#include "cli/cluster/daemon.h"

namespace canopy {

// Writes <directory>/etcd.json, and generates <directory>/keys unless that exists.
void write_etcd_files(const std::filesystem::path& directory, uint16_t client_port,
                      uint16_t peer_port);

Daemon make_etcd_daemon(const std::filesystem::path& directory);

}  // namespace canopy
