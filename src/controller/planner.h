// The controller's decisions, as a pure function.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/server_monitor.h"

namespace canopy {

struct Plan {
  ClusterMap map;                   // The next version.
  std::vector<std::string> events;  // One line per change, with its reason.
  // False if the plan only changes ServerEntry::is_up, on which controllers may disagree.
  bool justifies_takeover = false;
};

// Returns std::nullopt if `map` needs no change. Reports may be stale or missing: only the
// activation of new members relies on one for safety, and what that one says stays true.
std::optional<Plan> plan_next_map(const ClusterMap& map, const ServerMonitor& monitor,
                                  const ControllerSettings& settings);

}  // namespace canopy
