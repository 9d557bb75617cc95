// Samples the counters of every shard and server while other workers apply load.
#pragma once

#include "bench/driver/bench_client.h"
#include "bench/driver/worker_pool.h"
#include "bench/report/cluster_load.h"

namespace canopy {

struct MonitorOptions {
  Nanoseconds start_ns = 0;  // The monotonic time of time 0.
  int64_t interval_us = 0;
  bool is_live = false;  // Print each server's rate on stderr as the run goes on.
  std::function<void()> on_start = [] {};
};

// Marks `worker` as finished and returns once all workers are. The result is empty if the key is
// not an administrator's. Requests may remain outstanding, so `client` must not run again.
ClusterLoad monitor_load(BenchClient& client, Worker& worker, const MonitorOptions& options);

}  // namespace canopy
