// The number of shards per server. See journal/several-shards-per-server.md.
#pragma once

#include <map>

#include "replication/control_messages.h"

namespace canopy {

// For a new cluster of the servers in `reports`. Servers with the same host in their address divide
// its cores, and the server with the fewest decides.
uint32_t choose_shards_per_server(const std::map<ServerId, ServerReport>& reports);

}  // namespace canopy
