#include "model/failure_domains.h"

#include <algorithm>
#include <map>
#include <set>
#include <string_view>

namespace canopy {

size_t count_domain_conflicts(const std::vector<ServerEntry>& servers, ServerId server,
                              const std::vector<ServerId>& others) {
  const std::string& domain = servers[server].failure_domain;
  if (domain.empty()) return 0;
  return std::ranges::count_if(
      others, [&](ServerId other) { return servers[other].failure_domain == domain; });
}

size_t count_domains(const std::vector<ServerEntry>& servers,
                     const std::vector<ServerId>& members) {
  std::set<std::string_view> domains;
  return std::ranges::count_if(members, [&](ServerId member) {
    const std::string& domain = servers[member].failure_domain;
    return domain.empty() || domains.insert(domain).second;
  });
}

std::vector<std::vector<ServerId>> group_by_domain(const std::vector<ServerEntry>& servers,
                                                   const std::vector<ServerId>& members) {
  std::map<std::string_view, std::vector<ServerId>> groups_by_name;
  for (const ServerId member : members)
    groups_by_name[servers[member].failure_domain].push_back(member);
  std::vector<std::vector<ServerId>> groups;
  groups.reserve(groups_by_name.size());
  for (auto& [name, group] : groups_by_name) groups.push_back(std::move(group));
  return groups;
}

}  // namespace canopy
