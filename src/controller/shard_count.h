// The number of shards per server. See journal/several-shards-per-server.md.
#pragma once

#include <map>

#include "replication/control_messages.h"

namespace canopy {

// For a new cluster of the servers in `reports`. If all have the same host in their address, they
// divide its cores. Otherwise the result is 1: several shards give a server 2.6 times the peak
// rate, but lengthen the onset of a burst where packets are the limit. `--shards-per-server` suits
// a fast network and servers whose event loop is saturated.
uint32_t choose_shards_per_server(const std::map<ServerId, ServerReport>& reports);

// The preferred primary of each shard for which the disks of the servers in `reports` show one.
std::map<ShardId, ServerId> find_logged_primaries(const std::map<ServerId, ServerReport>& reports);

// The lowest number of servers that agrees with the disks of `reports`. A server with an unused
// data directory counts only if another disk records it, because it may never have joined.
uint32_t count_recorded_servers(const std::map<ServerId, ServerReport>& reports);

}  // namespace canopy
