#include "controller/server_monitor.h"

namespace canopy {

ServerMonitor::ServerMonitor(const ControllerSettings& settings, const Clock& clock)
    : settings_(settings), detector_clock_(clock, get_check_interval_ns()) {}

bool ServerMonitor::record_report(ServerId server, ServerReport report) {
  heard_ns_[server] = detector_clock_.read_ns();
  ServerReport& stored = reports_[server];
  // Every server reports each new version; planning for each would be quadratic.
  stored.map_version = report.map_version;
  if (stored == report) return false;
  stored = std::move(report);
  return true;
}

bool ServerMonitor::record_disconnect(ServerId server) { return reports_.erase(server) > 0; }

void ServerMonitor::expire_reports() {
  checked_ns_ = detector_clock_.read_ns();
  std::erase_if(reports_, [&](const auto& report) {
    return get_silence_ns(report.first) >= settings_.report_timeout_ns;
  });
}

void ServerMonitor::discard_superseded_reports(const ClusterMap& map) {
  std::erase_if(reports_, [&](const auto& report) {
    return report.second.is_registered && report.first < map.servers.size() &&
           report.second.address != map.servers[report.first].address;
  });
}

const ServerReport* ServerMonitor::find_report(ServerId server) const {
  const auto report = reports_.find(server);
  return report == reports_.end() ? nullptr : &report->second;
}

const ReplicaReport* ServerMonitor::find_replica(ServerId server, ShardId shard) const {
  const ServerReport* report = find_report(server);
  if (report == nullptr) return nullptr;
  for (const ReplicaReport& replica : report->replicas) {
    if (replica.shard == shard) return &replica;
  }
  return nullptr;
}

Nanoseconds ServerMonitor::get_silence_ns(ServerId server) const {
  const auto heard = heard_ns_.find(server);
  return checked_ns_ - (heard == heard_ns_.end() ? 0 : heard->second);
}

bool ServerMonitor::is_down(ServerId server) const {
  return !is_up(server) && (heard_ns_.contains(server) || has_waited_for_reports());
}

bool ServerMonitor::is_lost(ServerId server) const {
  return is_down(server) && get_silence_ns(server) >= settings_.replacement_delay_ns;
}

}  // namespace canopy
