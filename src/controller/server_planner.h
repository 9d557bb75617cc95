// Decides the server entries of the next map.
#pragma once

#include "controller/planner.h"

namespace canopy {

// Whether the server has run since `entry` marked it as down. An earlier report proves nothing.
inline bool refutes_down_mark(const ServerReport& report, const ServerEntry& entry) {
  return !entry.is_up && report.map_version >= entry.changed_version;
}

// Registers the new process of `server`, or changes ServerEntry::is_up.
void plan_server(Plan& plan, ServerId server, const ServerMonitor& monitor);
// Changes ServerEntry::is_slow. Sets it only if `is_enabled`.
void plan_slow_servers(Plan& plan, const ServerMonitor& monitor, bool is_enabled);

}  // namespace canopy
