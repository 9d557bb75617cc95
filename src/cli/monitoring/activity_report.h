// The report that `canopy top` and the dashboard show. See docs/monitoring.md.
#pragma once

#include "cli/monitoring/cluster_sample.h"
#include "cli/report_output.h"
#include "client/admin/cluster_health.h"

namespace canopy {

// A table of more servers shows only a selection.
inline constexpr size_t kMaxFullyListedServerCount = 64;
inline constexpr ptrdiff_t kSelectedServerCount = 20;

// Not thread-safe. The methods throw UnavailableError.
class ActivityReporter {
 public:
  explicit ActivityReporter(BlockingClient& client) : client_(client) {}

  // Begins the interval that the next report's utilization and latency cover.
  void start_interval() { previous_ = take_cluster_sample(client_, {}); }
  // Also begins the next interval.
  ReportJson make_report();

 private:
  void omit_relays_of_restarts(ClusterSample& sample);

  BlockingClient& client_;
  ClusterSample previous_;
  DirectoryPaths paths_;  // Kept while a shard is unavailable.
  std::map<ServerId, Nanoseconds> reconnect_deadlines_ns_;
};

ReportJson make_health_json(const std::vector<HealthFinding>& findings);
// The busiest client processes of `sample`. "host" is empty without a direct connection.
ReportJson make_clients_json(const ClusterSample& sample);
// The blocked requests of `sample`, longest wait first.
ReportJson make_blocked_json(const ClusterSample& sample);

}  // namespace canopy
