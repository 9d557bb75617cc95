#include "client/admin/status_poll.h"

#include <map>
#include <set>

#include "client/admin/replica_checker.h"

namespace canopy {
namespace {

using Statuses = std::vector<std::optional<ServerStatus>>;

constexpr Nanoseconds kMaxSettlingNs = 300 * kMillisecond;
constexpr Nanoseconds kRepeatIntervalNs = 50 * kMillisecond;
constexpr Nanoseconds kMinPauseNs = 500 * kMillisecond;

// Those that have answered, and whose status may show only a change in progress.
std::set<ServerId> list_unsettled_servers(const ClusterMap& map, const Statuses& statuses) {
  std::set<ServerId> servers;
  for (ServerId server = 0; server < statuses.size(); ++server) {
    const std::optional<ServerStatus>& status = statuses[server];
    if (status && (status->request_relay || !map.servers[server].is_up ||
                   std::ranges::any_of(status->replicas, [](const ReplicaStatus& replica) {
                     return !replica.problem.empty();
                   }))) {
      servers.insert(server);
    }
  }
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ServerId primary = map.shards[shard].primary;
    const ReplicaStatus* replica = find_replica_status(statuses, primary, shard);
    if (statuses[primary] && (replica == nullptr || replica->state != ReplicaState::kServing))
      servers.insert(primary);
  }
  return servers;
}

// A server that does not answer in time keeps its previous status.
void refresh_statuses(BlockingClient& client, const std::set<ServerId>& servers,
                      Statuses& statuses) {
  const auto results = std::make_shared<std::map<ServerId, std::optional<ServerStatus>>>();
  for (const ServerId server : servers) {
    client.get_core().fetch_server_status(server, kMaxSettlingNs,
                                          [results, server](std::optional<ServerStatus> status) {
                                            results->emplace(server, std::move(status));
                                          });
  }
  client.wait_until([&] { return results->size() == servers.size(); });
  for (auto& [server, status] : *results) {
    if (status) statuses[server] = std::move(status);
  }
}

}  // namespace

ProcessStatuses fetch_settled_statuses(BlockingClient& client, Nanoseconds timeout_ns) {
  const Nanoseconds start_ns = client.get_monotonic_ns();
  ProcessStatuses statuses = client.fetch_process_statuses(timeout_ns);
  if (client.get_monotonic_ns() - start_ns >= timeout_ns + kMinPauseNs)
    statuses = client.fetch_process_statuses(timeout_ns);
  const Nanoseconds deadline_ns = client.get_monotonic_ns() + kMaxSettlingNs;
  while (true) {
    const ClusterMap& map = client.get_core().get_cluster_map();
    statuses.servers.resize(map.servers.size());
    const std::set<ServerId> servers = list_unsettled_servers(map, statuses.servers);
    if (servers.empty() || client.get_monotonic_ns() >= deadline_ns) return statuses;
    client.wait_until([] { return false; }, client.get_monotonic_ns() + kRepeatIntervalNs);
    refresh_statuses(client, servers, statuses.servers);
  }
}

}  // namespace canopy
