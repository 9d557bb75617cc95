// The changes of the cluster map that an administrator requests.
#pragma once

#include <fmt/core.h>

#include <stdexcept>

#include "controller/planner.h"
#include "model/controller_messages.h"

namespace canopy {

// The message tells the administrator the cause and what to do.
class RequestRefusal : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// The same request may succeed in a few seconds.
class TemporaryRefusal : public RequestRefusal {
 public:
  using RequestRefusal::RequestRefusal;
};

// The request's `map_version` is too old. Its sender may repeat it with the current one.
class OutdatedRequest : public TemporaryRefusal {
 public:
  OutdatedRequest() : TemporaryRefusal("the cluster map has changed") {}
};

template <typename... Arguments>
[[noreturn]] void refuse_request(fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  throw RequestRefusal(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// The answer to a request that accepts a loss while has_unrepaired_salvage holds: the reply to an
// earlier attempt was lost, or its command was interrupted.
Plan plan_repeated_salvage();

// Names those of servers [0, `server_count`) that are not up, or returns the empty string.
std::string describe_missing_servers(uint32_t server_count, const ServerMonitor& monitor);

// All throw RequestRefusal. `map` was just read from etcd.
Plan plan_request(const ControllerRequest& request, uint32_t initial_server_count,
                  const ClusterMap& map, const ServerMonitor& monitor, const Clock& clock);
Plan plan_server_mode(const SetServerMode& request, const ClusterMap& map);
Plan plan_absence(const DeclareAbsent& request, const ClusterMap& map);
Plan plan_creation(const CreateCluster& request, uint32_t server_count, const ClusterMap& map,
                   const ServerMonitor& monitor);
Plan plan_shards_per_server(const SetShardsPerServer& request, const ClusterMap& map,
                            const ServerMonitor& monitor);
Plan plan_key_revocation(const RevokeKey& request, const ClusterMap& map);
Plan plan_salvage(const SalvageShards& request, const ClusterMap& map,
                  const ServerMonitor& monitor);
Plan plan_freeze(const SetFrozen& request, const ClusterMap& map, const ServerMonitor& monitor);
Plan plan_map_rebuild(const RebuildMap& request, const ClusterMap& map,
                      const ServerMonitor& monitor, Nanoseconds wall_ns);

}  // namespace canopy
