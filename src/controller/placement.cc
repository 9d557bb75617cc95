#include "controller/placement.h"

#include <algorithm>
#include <map>
#include <string_view>

#include "replication/membership.h"

namespace canopy {
namespace {

// Orders the servers so that those of each domain are evenly spaced.
std::vector<ServerId> make_ring(const std::vector<ServerEntry>& servers) {
  std::map<std::string_view, std::vector<ServerId>> domains;
  for (ServerId server = 0; server < servers.size(); ++server) {
    domains[servers[server].failure_domain].push_back(server);
  }
  std::multimap<double, ServerId> positions;
  for (const auto& [name, domain] : domains) {
    for (size_t rank = 0; rank < domain.size(); ++rank) {
      positions.emplace(static_cast<double>(rank) / domain.size(), domain[rank]);
    }
  }
  std::vector<ServerId> ring;
  ring.reserve(servers.size());
  for (const auto& [position, server] : positions) ring.push_back(server);
  return ring;
}

// The nearest servers from `start` on, with as few domain conflicts as possible.
std::vector<ServerId> choose_members(const std::vector<ServerEntry>& servers,
                                     const std::vector<ServerId>& ring, size_t start) {
  const size_t member_count = std::min(kMaxMemberCount, ring.size());
  std::vector<ServerId> members;
  for (size_t step = 0; members.size() < member_count; ++step) {
    const ServerId server = ring[(start + step) % ring.size()];
    const size_t allowed_conflict_count = step / ring.size();
    if (!contains_server(members, server) &&
        count_domain_conflicts(servers, server, members) <= allowed_conflict_count) {
      members.push_back(server);
    }
  }
  return members;
}

}  // namespace

std::vector<std::vector<ServerId>> place_initial_shards(const std::vector<ServerEntry>& servers) {
  const std::vector<ServerId> ring = make_ring(servers);
  std::vector<std::vector<ServerId>> shards(servers.size());
  for (size_t start = 0; start < ring.size(); ++start) {
    shards[ring[start]] = choose_members(servers, ring, start);
  }
  return shards;
}

}  // namespace canopy
