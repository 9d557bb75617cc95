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
  // False if controllers may disagree on all of its changes, as on ServerEntry::is_up.
  bool justifies_takeover = false;
  bool is_preview = false;  // `map` is not written; the reply has only `events`.
};

// `map` has its new version.
void freeze_shards(ClusterMap& map, uint64_t repair_id);

// The map of a new cluster. Servers [0, `server_count`) are up.
Plan plan_first_map(uint32_t server_count, uint32_t shards_per_server,
                    const ServerMonitor& monitor);
// Returns std::nullopt if `map` needs no change. Reports may be stale or missing: only the
// activation of new members relies on one for safety, and what that one says stays true. With
// `records_all_commits`, a later committed position is a change too.
std::optional<Plan> plan_next_map(const ClusterMap& map, const ServerMonitor& monitor,
                                  const ControllerSettings& settings, bool records_all_commits);
// Changes only the committed positions. Returns std::nullopt if `map` has them all.
std::optional<Plan> plan_commit_record(const ClusterMap& map, const ServerMonitor& monitor);

}  // namespace canopy
