// TCP ports on 127.0.0.1.
#pragma once

#include <cstdint>
#include <vector>

#include "cli/cluster/port_registry.h"
#include "io/file_descriptor.h"

namespace canopy {

// Consecutive ports that no other reservation can get while this one exists. A process that sets
// SO_REUSEADDR can listen on them.
struct PortReservation {
  uint16_t first_port = 0;
  std::vector<FileDescriptor> sockets;
};

// Picks random ports and assigns them to `owner` in the PortRegistry. Avoids the ranges of other
// owners, and the ephemeral range, in which any outgoing connection could take the port of a
// restarting process. Throws std::runtime_error.
PortReservation reserve_ports(uint32_t port_count, const std::filesystem::path& owner);

// Assigns `range` to `owner` again. Returns false if a port has another owner or a listener.
bool try_reuse_ports(const PortRange& range, const std::filesystem::path& owner);

bool is_port_listening(uint16_t port);
// Whether a GET of "/" succeeds within two seconds. A paused process still listens.
bool is_serving_http(uint16_t port);

// Returns "127.0.0.1:<port>".
std::string format_loopback_address(uint16_t port);

}  // namespace canopy
