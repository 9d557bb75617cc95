#include "controller/request_planner.h"

#include <fmt/format.h>

#include <span>

#include "controller/shard_count.h"
#include "controller/shard_planner.h"
#include "replication/log_history.h"
#include "replication/membership.h"

namespace canopy {
namespace {

void check_server_exists(ServerId server, const ClusterMap& map) {
  if (map.version == 0) refuse_request("etcd has no cluster map; see `canopy status`");
  if (server < map.servers.size()) return;
  refuse_request("server {} does not exist: the ids are 0 to {}", server, map.servers.size() - 1);
}

void check_shards_per_server(uint32_t count, size_t server_count) {
  const size_t max_count =
      std::min<size_t>(kMaxShardsPerServer, kMaxClusterShardCount / server_count);
  if (count >= 1 && count <= max_count) return;
  refuse_request("expected 1 to {} shards for each of {} servers, found {}", max_count,
                 server_count, count);
}

}  // namespace

std::string describe_missing_servers(uint32_t server_count, const ServerMonitor& monitor) {
  std::vector<ServerId> missing;
  for (ServerId server = 0; server < server_count; ++server) {
    if (!monitor.is_up(server)) missing.push_back(server);
  }
  if (missing.empty()) return "";
  const size_t named_count = std::min<size_t>(missing.size(), 8);
  return fmt::format("a new cluster needs all of its {} servers; waiting for server {}{}",
                     server_count, fmt::join(std::span(missing).first(named_count), ", "),
                     named_count < missing.size() ? " and more" : "");
}

// Placement needs every failure domain, and any one server may hold data that etcd has lost.
Plan plan_creation(const CreateCluster& request, uint32_t server_count, const ClusterMap& map,
                   const ServerMonitor& monitor) {
  if (map.version != 0) return {.is_preview = true};
  for (const auto& [server, report] : monitor.get_reports()) {
    if (report.map_version == 0 && !report.has_used_directory && report.replicas.empty()) continue;
    refuse_request(
        "server {} has been part of this cluster, whose map etcd lacks; see `canopy controller "
        "rebuild-map`",
        server);
  }
  if (std::string cause = describe_missing_servers(server_count, monitor); !cause.empty())
    throw TemporaryRefusal(cause);
  const uint32_t shards_per_server =
      request.shards_per_server.value_or(choose_shards_per_server(monitor.get_reports()));
  check_shards_per_server(shards_per_server, server_count);
  return plan_first_map(server_count, shards_per_server, monitor);
}

Plan plan_shards_per_server(const SetShardsPerServer& request, const ClusterMap& map,
                            const ServerMonitor& monitor) {
  check_server_exists(0, map);
  check_shards_per_server(request.count, map.servers.size());
  const uint32_t previous_count = get_shards_per_server(map);
  if (request.count == previous_count) return {.is_preview = true};
  if (request.count < previous_count) {
    refuse_request(
        "each server has {} shards, and none can be removed; for {}, restore a backup into a new "
        "cluster",
        previous_count, request.count);
  }
  if (map.shards.front().is_frozen) refuse_request("a repair is running; see `canopy status`");
  // A new shard could start on disks that will be replaced.
  if (has_waiting_shard(map)) throw TemporaryRefusal("a shard waits at the cold-start barrier");
  for (ServerId server = 0; server < map.servers.size(); ++server) {
    if (map.servers[server].is_drained() || monitor.is_up(server)) continue;
    throw TemporaryRefusal(fmt::format("server {} is not running; start or drain it", server));
  }
  Plan plan{map, {fmt::format("{} shards per server by request", request.count)}};
  ++plan.map.version;
  ShardPlanner(plan.map, request.count, monitor).add_missing_shards();
  return plan;
}

Plan plan_absence(const DeclareAbsent& request, const ClusterMap& map) {
  check_server_exists(request.server, map);
  if (map.servers[request.server].changed_version > request.map_version) throw OutdatedRequest();
  Plan plan{map, {fmt::format("server {}: absent by request", request.server)}};
  ServerEntry& entry = plan.map.servers[request.server];
  entry.is_absent = true;
  entry.changed_version = ++plan.map.version;
  return plan;
}

Plan plan_server_mode(const SetServerMode& request, const ClusterMap& map) {
  check_server_exists(request.server, map);
  if (request.mode > ServerMode::kDrained) refuse_request("unknown server mode");
  Plan plan{map};
  ServerEntry& entry = plan.map.servers[request.server];
  if (request.map_version && entry.changed_version > *request.map_version) throw OutdatedRequest();
  if (entry.is_drained() && (request.preserves_drain || request.mode == ServerMode::kRestarting)) {
    return {.is_preview = true};
  }
  plan.events.push_back(
      fmt::format("server {}: {} by request", request.server, get_mode_name(request.mode)));
  const bool starts_drain = request.mode == ServerMode::kDrained && !entry.is_drained();
  entry.mode = request.mode;
  entry.is_absent &= entry.is_drained();
  entry.changed_version = ++plan.map.version;
  const size_t remaining_count = absl::c_count_if(plan.map.servers, [](const ServerEntry& other) {
    return other.is_up && !other.is_drained();
  });
  if (starts_drain && remaining_count < kMaxMemberCount) {
    refuse_request("draining server {} would leave {} running servers for {} replicas; {}",
                   request.server, remaining_count, kMaxMemberCount, kTooFewServersRefusal);
  }
  return plan;
}

Plan plan_key_revocation(const RevokeKey& request, const ClusterMap& map) {
  if (map.version == 0) refuse_request("etcd has no cluster map; see `canopy status`");
  Plan plan{map, {fmt::format("key {:016x}: revoked by request", request.key_id)}};
  ++plan.map.version;
  std::vector<uint64_t>& key_ids = plan.map.revoked_key_ids;
  if (!absl::c_binary_search(key_ids, request.key_id)) {
    key_ids.insert(absl::c_lower_bound(key_ids, request.key_id), request.key_id);
  }
  return plan;
}

Plan plan_request(const ControllerRequest& request, uint32_t initial_server_count,
                  const ClusterMap& map, const ServerMonitor& monitor, const Clock& clock) {
  if (const auto* rebuild = std::get_if<RebuildMap>(&request)) {
    return plan_map_rebuild(*rebuild, map, monitor, clock.get_wall_ns());
  }
  if (const auto* salvage = std::get_if<SalvageShards>(&request))
    return plan_salvage(*salvage, map, monitor);
  if (const auto* freeze = std::get_if<SetFrozen>(&request))
    return plan_freeze(*freeze, map, monitor);
  if (const auto* revocation = std::get_if<RevokeKey>(&request)) {
    return plan_key_revocation(*revocation, map);
  }
  if (const auto* absence = std::get_if<DeclareAbsent>(&request))
    return plan_absence(*absence, map);
  if (const auto* count = std::get_if<SetShardsPerServer>(&request))
    return plan_shards_per_server(*count, map, monitor);
  if (const auto* creation = std::get_if<CreateCluster>(&request))
    return plan_creation(*creation, initial_server_count, map, monitor);
  return plan_server_mode(std::get<SetServerMode>(request), map);
}

}  // namespace canopy
