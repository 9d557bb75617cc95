// A bare TCP echo with the schedule of a workload: the latency that the machines allow.
#pragma once

#include "bench/driver/worker_pool.h"
#include "bench/trace_format.h"

namespace canopy {

// Serves in one thread until the process is killed.
void serve_echo(const std::string& address);

struct EchoOptions {
  std::vector<std::string> servers;
  Partition part;  // Clients are assigned to parts and processes as in a replay.
  uint32_t process_count = 1;
  Nanoseconds start_wall_ns = 0;
};

// Sends one message of 128 bytes for each operation, to a uniformly chosen server. Each client has
// one outstanding. Returns a history in which a reply counts as the operation's expected result.
std::string replay_echo(const OperationTrace& trace, const EchoOptions& options);

}  // namespace canopy
