// Filters over lists of servers.
#pragma once

#include <functional>
#include <vector>

#include "base/check.h"
#include "replication/control_messages.h"
#include "replication/membership.h"

namespace canopy {

template <typename Predicate>
std::vector<ServerId> filter_servers(std::vector<ServerId> servers, Predicate is_kept) {
  std::erase_if(servers, std::not_fn(is_kept));
  return servers;
}

inline std::vector<ServerId> exclude_servers(std::vector<ServerId> servers,
                                             const std::vector<ServerId>& excluded) {
  return filter_servers(std::move(servers),
                        [&](ServerId server) { return !contains_server(excluded, server); });
}

inline std::optional<ServerId> find_duplicate_server(const std::vector<ServerId>& servers) {
  for (const ServerId server : servers) {
    if (absl::c_count(servers, server) > 1) return server;
  }
  return std::nullopt;
}

// Keeps the first occurrence of each.
inline std::vector<ServerId> remove_duplicate_servers(const std::vector<ServerId>& servers) {
  std::vector<ServerId> distinct;
  for (const ServerId server : servers) {
    if (!contains_server(distinct, server)) distinct.push_back(server);
  }
  return distinct;
}

template <typename CostFunction>
ServerId choose_cheapest(const std::vector<ServerId>& servers, CostFunction get_cost) {
  CHECK_INVARIANT(!servers.empty(), "there is no server to choose from");
  ServerId cheapest = servers.front();
  auto min_cost = get_cost(cheapest);
  for (const ServerId server : servers) {
    if (auto cost = get_cost(server); cost < min_cost) {
      min_cost = std::move(cost);
      cheapest = server;
    }
  }
  return cheapest;
}

inline std::vector<ServerId> list_ready_members(const ShardEntry& entry,
                                                const ReplicaReport& primary) {
  return filter_servers(primary.ready_backups,
                        [&](ServerId backup) { return contains_server(entry.members, backup); });
}

}  // namespace canopy
