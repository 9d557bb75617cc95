// Fetches another server's report for a controller that does not hear it. See
// journal/indirect-probes.md.
#pragma once

#include <map>

#include "replication/control_messages.h"
#include "replication/replica_context.h"

namespace canopy {

// Answers each request: with the server's report, or without one if the connection to the server
// fails or the request's timeout ends.
class ReportWitness {
 public:
  ReportWitness(const ClusterMap& map, ProcessContext& process) : map_(map), process_(process) {}

  void handle_request(ReportRequest request);
  void relay_report(const RelayedReport& relayed);
  void handle_disconnect(ServerId server);
  // Returns the monotonic time by which it must be called again.
  Nanoseconds finish_turn();

 private:
  // Ends the requests for which `has_failed(server, deadline_ns)` is true.
  template <typename Predicate>
  void fail_requests(Predicate has_failed);
  void send_to_controller(const RelayedReport& relayed);

  const ClusterMap& map_;
  ProcessContext& process_;
  std::map<std::pair<ServerId, uint32_t>, Nanoseconds> deadlines_ns_;  // By server and controller.
  Nanoseconds next_deadline_ns_ = kNoDeadline;                         // A lower bound of those.
};

}  // namespace canopy
