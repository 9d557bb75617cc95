// What one controller knows about the servers.
#pragma once

#include <map>
#include <optional>

#include "controller/controller.h"
#include "replication/control_messages.h"
#include "replication/detector_clock.h"

namespace canopy {

// Keeps the latest report of each server that is up.
class ServerMonitor {
 public:
  ServerMonitor(const ControllerSettings& settings, const Clock& clock);

  // The owner calls expire_reports this often.
  Nanoseconds get_check_interval_ns() const { return settings_.report_timeout_ns / 4; }

  // Each returns whether the change can affect a plan.
  bool record_report(ServerId server, ServerReport report);
  bool record_disconnect(ServerId server);
  void expire_reports();

  const std::map<ServerId, ServerReport>& get_reports() const { return reports_; }
  // Both return null if the server is not known to be up.
  const ServerReport* find_report(ServerId server) const;
  const ReplicaReport* find_replica(ServerId server, ShardId shard) const;
  // A server can be neither up nor down just after this controller has started.
  bool is_up(ServerId server) const { return reports_.contains(server); }
  bool is_down(ServerId server) const;
  // Whether the server has been down for `replacement_delay_ns`.
  bool is_lost(ServerId server) const;

 private:
  Nanoseconds get_silence_ns(ServerId server) const;

  const ControllerSettings& settings_;
  DetectorClock detector_clock_;
  Nanoseconds checked_ns_ = 0;  // On the DetectorClock, as is `heard_ns_`.
  std::map<ServerId, ServerReport> reports_;
  std::map<ServerId, Nanoseconds> heard_ns_;
};

}  // namespace canopy
